# An uplink drops frames that have only a priority tag

Status: fixed

**Found by** a tester who compared Tern with the standards.

**How it showed.** On a flat provider network, a machine's frames with the VLAN id 0 reached no guest.

**Cause.** The id 0 made a mark that no network has.

**Fix.** One more rule of the agent's turns that mark into the uplink's own, if no tag is left. To pop the tag and enter anew would have let a second tag choose a VLAN.

**Test.** `ProviderNetworkTest.aTagWithOnlyAPriorityNamesNoVlan`.
