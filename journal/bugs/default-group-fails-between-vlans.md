# Members of one group cannot reach each other across a physical router

Status: open

**Found by** a tester of the Neutron driver.

**How it showed.** Two guests in a project's default group were on two VLAN networks, with a physical router between. They did not reach each other. With a rule for the sender's address they did.

**Cause.** What comes from an uplink is the outside, and in no group. In Neutron a remote group is its members' addresses.

**Fix.** None was built. The rules look an address up on one network, and a tenant's provider networks may have the same range, so a rule would be needed for each pair of them.
It would also let any machine of the segment into the group by forging a member's source, which Tern promises that nobody can. Name the other subnet's range in a rule, or join the networks by a router of Tern's.

**Test.** `ProviderNetworkTest.aMemberOnAnotherSegmentIsInItsGroup`, which is expected to fail.
