# A SYN against a half-open entry is judged as if it went the other way

Status: open

**Found by** the packet model.

**How it showed.** On the user-space datapath, in two ways. Both took a switch that had forgotten a connection, and had then seen only the server's segments. The client then sent a SYN from the same port, as after a crash.

- The client's switch dropped it, though the groups allowed it.
- The server's switch let it in, though they did not. An ingress rule there named the server's own subnet, and the client was not in that.

**Cause.** Inferred from the entries, and not traced. Such an entry has seen only one side. Open vSwitch's tracker seems to call a SYN from its other side new, and not a reply. The rules then read the entry's first packet
as this one: they take the port's own address for the remote one, and the wrong port for the service.

**Fix.** None yet. It needs an entry that the receiving guest's own packets made, between the very same ports, and it should end with that entry, 30 s after the last packet.

**Test.** `ForwardingTest.aSynAgainstAHalfOpenEntryIsJudgedByItsOwnHeaders`, which is expected to fail in both ways. The model ends a conversation before such a packet: see its `KnownFaults`.
