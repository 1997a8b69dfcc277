# A SYN against a half-open entry was judged as if it went the other way

Status: fixed

**Found by** the packet model.

**How it showed.** On the user-space datapath, in two ways. Both took a switch that had forgotten a connection, and had then seen only the server's segments. The client then sent a SYN from the same port, as after a crash.

- The client's switch dropped it, though the groups allowed it.
- The server's switch let it in, though they did not. An ingress rule there named the server's own subnet, and the client was not in that.

**Cause.** Such an entry has seen only one side. The user-space tracker calls a SYN from its other side new, and not a reply: see `CT_UPDATE_VALID_NEW` in `conn_update_state`, in `lib/conntrack.c`.
The rules then read the entry's first packet as this one: they took the port's own address for the remote one, and the wrong port for the service.

**Fix.** For a new SYN, the rules compare its source with that of the entry's first packet, and so find its side themselves.

**Test.** `ForwardingTest.aSynAgainstAHalfOpenEntryIsJudgedByItsOwnHeaders`, which failed in both ways without the fix.
