# Servers were not told that their answers were too large

Status: fixed

**Found by** the tester of the packet fixes, in two of them.

**How it showed.** A server's large answers vanished, though its groups were open: through a floating IP, which had worked in 0.4.0, and towards a narrower network of its tenant.

**Cause.** A gateway's error kept the claim of the packet that it quoted, and [the new rule between two addresses](revoked-flow-between-floating-ips-resumes.md) dropped it as a reply to a server.
The error [between networks](large-packets-vanish-between-networks.md) met the server's filter, which [cannot read its connection](errors-miss-servers-with-narrow-rules.md). Both fixes had been tested only with clients.

**Fix.** The first claims nothing. The second is made on the server's own switch, about a packet that the groups have just allowed, so it need only belong to a tracked connection.

**A mistake on the way.** At first that held for any port of the switch, so an appliance that posed as a closed port got errors through to it. The same tester found that.
Only the port that sent the large packet is spared now: see `SwitchCachesTest.anErrorThatAnApplianceCausesMeetsItsReceiversGroups`.

**Test.** `IcmpTest.aServerThatAnswersWithTooMuchForTheExternalNetworkIsTold` and `SwitchCachesTest.aServerThatAnswersWithTooMuchForAnotherNetworkIsTold`.
