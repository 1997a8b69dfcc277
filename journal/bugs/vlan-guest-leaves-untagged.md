# Under Neutron, a VLAN guest's frames could leave untagged

Status: fixed

**Found by** a tester of the Neutron driver, in 0.8.0.

**How it showed.** A plain interface of a gateway got the label `uplink/ID` of an external VLAN network. The driver said that it was not used, but a guest there exchanged pings with the untagged segment.

**Cause.** The network left the shared uplinks for any uplink with its id, and Tern then adds no tag. Only routers were kept from a plain one. A guest's host was judged once, when the port was bound.

**Fix.** A VLAN with guests does not leave the shared uplinks for plain ones alone. If it does use its own, the driver asks about its guests' hosts as it does about gateways, and disables a guest whose host's uplink is plain.
It asks every 2 s, so a label that an operator gets wrong still passes frames for that long, and for as long as the driver cannot reach Tern. Only a field that tells Tern that the uplink must tag would close that.

**Test.** Two of `test_providers`: the plain uplink with the network's id, and the guest that is disabled.
