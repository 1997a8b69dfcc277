# Under Neutron, a VLAN network's frames left a plain uplink untagged

Status: fixed

**Found by** a trial under real Nova.

**How it showed.** An external network on VLAN 88, with a NIC as its uplink, sent untagged frames. A trunk would put them on its native VLAN.

**Cause.** The driver ignored the segment's number, and Tern adds no tags. Only the manual said to use a VLAN device.

**Fix.** The agent says of each uplink whether it is plain, in the cookie of the rule that names it. Chassis controllers report that, and `/v1/datapaths` lists it.
The driver asks every 2 s and keeps the answer. Only gateways with a tagging uplink serve the network. With none, its routers have no way out, and it is in `ERROR`.
Refusing every VLAN network was simpler, but would have ended those on VLAN devices. Only setting `ERROR` would have left the frames on the wrong VLAN.

**Limits.** The device's number is not compared with the network's. A tagging uplink that is replaced by a plain one is used until the driver hears of it. An agent or a controller of 0.7.0 calls no uplink plain.

**Test.** `test_uplinks`: `test_a_vlan_is_served_only_by_an_uplink_that_tags`. Its kernel had no VLAN devices, so only `InterfaceTest` covers how one is recognised.
