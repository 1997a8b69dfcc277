# On a local cluster's switches, a peer reached all of a guest's SCTP ports

Status: fixed

**Found by** the trial of IPv6, with guests on `tern up --ovs`.

**How it showed.** A guest with no ingress rule sent SCTP to a host. That host could then send to any of the guest's SCTP ports, in either family.

**Cause.** These switches run the user-space datapath under the kernel's name, `system`. The agent went by that name, saw that the machine's kernel tracks SCTP,
and so left [the ports](sctp-ports-pass-as-one-flow.md) to a tracker that does not read them. A bridge of the type `netdev` was not affected.

**Fix.** The agent also reads the bridge's `datapath_version`, which is `<built-in>` in user space.

**Test.** `DatabaseMirrorTest`, which failed without the fix.
