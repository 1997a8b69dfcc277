# On the user-space datapath, SCTP that a port refuses can stop its allowed associations

Status: open

**Found by** an independent trial of 0.6.0's rules, in [the agent's memory of associations](../associations.md). Release 0.5.0 passes these packets.

**How it showed.** A guest with no ingress rule had SCTP, DCCP and UDP-Lite associations open. A neighbour sent it SCTP that no rule allows, at up to 13,000 packets a second.
None of the guest's answers arrived in a probe during that time, and all did 3 s after it. UDP was not touched.

**Cause.** `Allowances` charges a port for each such packet before the agent has judged it, since only the agent can tell it from a reply. Past 5,000 a second, all are dropped.
By the code, a host outside can do the same to a floating IP or a router's address.

**Fix.** None was tried. A rule could drop a packet that claims to open an association where no ingress rule allows one. A sender whose groups allow both directions makes no such claim, and nor does the outside, so those need an allowance for each sender.

**Test.** None, as it depends on the machine's speed.
