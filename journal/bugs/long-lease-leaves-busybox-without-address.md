# A long lease leaves BusyBox's client with no address

Status: fixed

**Found by** the tester who followed public reports.

**How it showed.** With 20 routes and long names, the offer had 662 bytes, and udhcpc ignored it.

**Cause.** The server never read the client's longest message, option 57.

**Fix.** Names are left out if they do not fit that. A client that gives none gets what fits the `mtu`, as before.

**Cost.** None.

**Test.** `DhcpServerTest.anAnswerIsNoLongerThanTheClientSaysThatItTakes`.
