# A TCP server that first spoke in fragments was taken for the opener

Status: fixed

**Found by** the packet model.

**How it showed.** Two guests allow each other's TCP. Both switches forgot a connection, and its server spoke first, in fragments. It then lost its ingress rule, and the connection went on.
A whole segment would have been [told by its ports](revocation-goes-by-a-guess.md).

**Cause.** Only a first fragment shows its ports, and the user-space tracker commits a datagram by the actions of its last.

**Fix.** The client's switch makes the entry as before. It then commits copies of the later fragments with a mark that turns the entry round, and adds a copy of the first only if that is like a server's,
and allowed as a reply at both ends. The tracker acts only on a complete datagram. This takes six base rules, and no further visit for the packet itself.

The copies expire if the first's never comes. That happens only for the one datagram of TCP fragments that makes an entry, so no stream fills the room for incomplete datagrams.

| Rejected, without being built | Why |
| --- | --- |
| Drop such a datagram | An allowed connection would stall until its client sends |
| Learn nothing from TCP fragments | The next whole packets would contest the connection, which ends only one direction of it |
| Read the ports of the entry for each later packet | It would turn round a known client with a low port |

**Test.** `OpenersTest.aTcpServerThatBothEndsHaveForgottenIsToldByItsPort` fails in fragments without the fix.
