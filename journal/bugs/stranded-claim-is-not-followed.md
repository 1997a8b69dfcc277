# A shared address forgets its owner if no agent can repeat the claim

Status: open

**Found by** the tester of the fixes for packets. The builds before [the first announcements were noted](shared-address-misses-migrated-holder.md) have it too.

**How it showed.** The owner was its tenant's last port on a switch, and migrated while that switch's agent was down. From 5 s on, the standby got copies of the packets too, until the next announcement (six runs of six).
The same happened when an agent of 0.4.0 was replaced in the upgrade. The holder loses nothing, and nothing crosses tenants.

**Cause.** Only the owner's agent has the claim, and sends it after the port by the tenant's rules. The source loses those with the tenant's last port. An agent of 0.4.0 leaves no claim for the next one.
Guests are asked only about a claim that is heard.

**Fix.** None was built, for lack of time. A standby whose claim falls silent could have all the guests asked. But it cannot tell this from an owner that has left, after which all ports must get the packets.
A guest that merely answers would then become the owner, and one that later took the address in silence would be dark. The destination would have to learn the claim from the standby, and only for the same port.

**Test.** `AgentMemoryTest.anAddressFollowsItsTenantsLastPortFromASwitchWhoseAgentIsAway` is expected to fail. The upgrade's case has no test, and no longer arises: a cluster upgrades only from 0.5.0.
