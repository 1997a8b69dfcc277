# A shared address forgets its owner if no agent can repeat the claim

Status: fixed

**Found by** the tester of the fixes for packets. The builds before [the first announcements were noted](shared-address-misses-migrated-holder.md) have it too.

**How it showed.** The owner was its tenant's last port on a switch, and migrated while that switch's agent was down. From 5 s on, the standby got copies of the packets too, until the next announcement (six runs of six).
The same happened when an agent of 0.4.0 was replaced in the upgrade. The holder loses nothing, and nothing crosses tenants.

**Cause.** Only the owner's agent has the claim, and sends it after the port by the tenant's rules. The source loses those with the tenant's last port. An agent of 0.4.0 leaves no claim for the next one.
Guests are asked only about a claim that is heard.

**Fix.** A standby that hears no claim for 2 s sends the owner's check itself, to all slots. The agent that finds that very port repeats the claim. If the port is gone nobody does, and all ports get the packets as before.
A standby that heard only the guest's announcement knows no port, just a MAC, which a later port may have. So that check counts only once the guest there answers for the address.
The first build lacked this second case, which is the one that the tester found.

**Cost.** One frame a second from each standby, and an ARP probe to its guest once claims return, for up to five minutes after its owner fell silent.

**Test.** `AgentMemoryTest.anAddressFollowsItsTenantsLastPortFromASwitchWhoseAgentIsAway`, which failed without the fix, and `SharersTest.aClaimFollowsItsPortThoughTheAgentThatItLeftSaysNothing`.
