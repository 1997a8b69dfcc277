# A guest with systemd-networkd that stalls for over 5 s stops renewing its lease

Status: open

**How it showed.** Within minutes, half of all such guests had fallen silent. They lost their leases, and did not follow a subnet's move.

**Cause.** Leases asked for renewal after 15 s and for rebinding after 16. systemd-networkd 252 shifts each timer by up to a second. If both come due together, it sends nothing until the lease ends.

**Fix.** Renewal after 10 s, and rebinding after 17. Of 30 guests none fell silent in 150 s, and all followed a move. Four guests each of systemd-networkd, dhclient and udhcpc kept their addresses for 680 s.

**What is left.** A stall that covers both timers does the same. With dnsmasq as the server, 12 guests were paused for 15 s:

| Renewal, rebinding | Still asking afterwards |
| --- | --- |
| 15 s, 18 s | 0 |
| 15 s, 525 s | 12 |

So the gap is as wide as the 40 s for a subnet's move allow: dhclient may first broadcast 22 s after the rebinding time. A late rebinding time would need the former gateway to go on answering ARP, which nothing remembers.

**Cost.** Guests renew half as often again.

**Test.** `DhcpServerTest.aGuestThatStallsForFiveSecondsStillRenewsBeforeItRebinds`, which fails without the fix. The longer stall has no test, and no further fix was tried.
