# keepalived with `use_vmac` had two masters

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** Both guests held the address for good, though their groups allowed all and their pairs listed the virtual MAC.

**Cause.** An advertisement finds its ports by their MACs, and arrived so. Linux gave it to the interface, and keepalived listens on a device of its own.

**Fix.** One base rule puts the multicast MAC back on delivery. With `auth_type AH`, which RFC 3768 removed, advertisements are not VRRP to a switch, and do not pass.

**Test.** `GuestsTest.vrrpArrivesAsAMulticast`, which fails without the fix.
