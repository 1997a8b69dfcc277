# A working uplink in another namespace counted as having no link

Status: fixed

**Found by** the story of an upgrade from 0.4.0, in the fix that fails a gateway over when its uplink loses its link.

**How it showed.** The uplink was a tap of Open vSwitch's own, moved into the namespace that played the outside, as in `examples/first-guest.sh`. It carried packets,
but the status listed its switch, and `tern upgrade` waited two minutes for that and failed.

**Cause.** Open vSwitch calls a device's link down when it [cannot see the device](internal-device-reads-as-up.md).

**Fix.** The link of such a device counts only while the switch finds its index.

**Test.** `InterfaceTest`, and the story `upgrade`.
