# A guest with systemd-networkd that stalls for over 5 s stops renewing its lease

Status: open

**How it showed.** Within minutes, half of all such guests had fallen silent. They lost their leases, and did not follow a subnet's move.

**Cause.** Leases asked for renewal after 15 s and for rebinding after 16. systemd-networkd 252 shifts each timer by up to a second. If both come due together, it sends nothing until the lease ends.

**Fix.** Renewal after 10 s, and rebinding after 17. Of 30 guests none fell silent in 150 s, and all followed a move. Four guests each of systemd-networkd, dhclient and udhcpc kept their addresses for 680 s.

A stall that covers both timers does the same. With dnsmasq as the server, 12 guests were paused for 15 s:

| Renewal, rebinding | Still asking afterwards |
| --- | --- |
| 15 s, 18 s | 0 |
| 15 s, 525 s | 12 |

So the gap is as wide as the 40 s for a subnet's move allow: dhclient may first broadcast 22 s after the rebinding time.

**A late rebinding time** is given to systemd-networkd alone, which the agent knows by its default client id, and only once a renewal has come straight to a router's address.
Such a guest must find a moved subnet by renewing, when nobody answers ARP for the former gateway. So each answer comes with an ARP reply, which keeps that MAC trusted until the next renewal.
In the first build none of six guests followed a move, since networkd hears no broadcast while it renews. Its refusal now goes to its old address.

It is still tripped in its first 10 s, on a subnet with no router, or with `ClientIdentifier=mac`. With no router a renewal reaches nobody, so only the rebinding time finds a move.

**Cost.** Guests renew half as often again. A guest with the late time whose subnet moves while it stalls, or while its agent is down, can take 9 minutes to follow.

**Test.** `DhcpServerTest.aGuestThatStallsForFiveSecondsStillRenewsBeforeItRebinds` and `networkdOutlastsAStallOfMinutesOnceItHasRenewed`. `networkdOutlastsAStallOfAMinuteInASubnetWithNoRouter` is expected to fail.
