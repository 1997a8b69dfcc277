# Guests were back 53 s after a subnet's move, not 40

Status: fixed

**Found by** the tester of packets.

**How it showed.** Idle guests with dhclient took 43 to 53 s.

**Cause.** A renewal goes to the old gateway, for which nobody answers. dhclient broadcasts only at its first retry after the rebinding time, up to 22
s later.

**Fix.** The lease asks for renewal after 15 s and for rebinding after 16, where it had 30 and 40. Six guests were then back in 17 to 22 s.

**Test.** `DhcpServerTest`, which failed without the fix.

**Cost.** Guests renew twice as often.
