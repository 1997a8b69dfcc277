# Only one guest of a router reaches an outside host by GRE or ESP

Status: fixed

**Found by** the developer of the rules, from a lead, and the tester of clients and connectors.

**How it showed.** Two guests with no floating IP sent GRE, ESP or SCTP to one outside host, on the user-space datapath. Only the first one's packets left, and it got
all that the host sent, also with the second's key, index or port. The second reached any other host. It can take over once the first flow has been silent both ways for the tracker's timeout.

**Cause.** The two flows would have the same addresses outside, and the tracker knows no ports for them. `nat_get_unique_tuple` in Open vSwitch's `lib/conntrack.c` then makes
no entry. Open vSwitch reads SCTP's ports from 3.2 on (commit `501f665a5`), which was not tried.

**Fix.** It is [a stated limit](../../docs/packets.md): GRE and ESP need a floating IP, and in user space one guest at a time reaches a host by SCTP.

No cure was tried for SCTP or for GRE with keys. None exists for plain GRE and ESP. Plain GRE has nothing that tells two flows apart. The index in an ESP reply differs from the request's, and the two ends agree on it under encryption.
So if the second guest's packets left, the first would get its replies, which no group of either allows. The [cure for pings](same-ping-id-shut-out-by-source-nat.md) needs a field that the far end echoes.
A floating IP avoids it, and so does ESP in UDP, which IPsec chooses behind NAT.

**Test.** `GatewayTest.onlyAFloatingIpCarriesAProtocolWithNoPorts`. What the host sent for the second guest was [another bug](portless-answers-reach-another-guest.md).
