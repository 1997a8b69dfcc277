# On the kernel datapath, a GRE or ESP flow through a router's address stays dead after its guest gets another address

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** After a patch of the port's `ip`, or a subnet's move, nothing of the tunnel left for as long as its peer kept sending. It was back 40 s after the peer fell silent, or at once with a new `external_ip`.

**Cause.** The old address's entry holds [the only outside tuple](portless-flows-share-no-outside-address.md). Each of the peer's packets renews it, though it is then dropped: `other_conn_update` in Open vSwitch's `lib/conntrack-other.c` always does.

**Tried and undone.** The gateway ended the entry when a reply found its port gone, with `ct(commit,force)`, the only action that removes one. The test still failed. `process_one` in
`lib/conntrack.c` then makes an entry for the reply itself, which takes up the same tuple.

**Rejected.** A new zone for the router would cut all of its tenant's connections at each change of an address.

**Fix, for the user-space datapath.** A reply with no ports that finds its port gone goes to the agent, four a second at most. The agent has the switch flush the flow. That ends nothing in the kernel's tracker: `nl_ct_put_tuple_proto` in `lib/netlink-conntrack.c` refuses these protocols.

**Fix, for the kernel.** The agent sends two forced commits in a row. The entry that the first makes is translated to 127.0.0.1, and a copy from there ends that one too. What remains takes up no outside tuple.
That needs no netlink. It was tried in the rules for both datapaths, and ended nothing in user space.

**Test.** `GatewayTest.aGuestSendsEspFromItsNewAddress` failed on the kernel datapath. ESP [no longer passes there](portless-answers-reach-another-guest.md), so it became `AssociationsTest.aGuestSendsSctpFromItsNewAddress`, in user space.
The kernel's part now serves only the rules of 0.7.0, and kernels whose tracker lacks one of those protocols.
