# On an older user-space switch, a revocation is late beside many connections

Status: open

**Found by** a tester of [exact flows](../exact-flows.md), on Open vSwitch 3.1.0. No release has it.

**How it shows.** One guest made 2,000 or 6,000 new UDP calls a second. Another tenant's revoked frames still arrived up to 0.37 and 0.55 s after `installed`, in six tries each. With wide flows none did.

**Cause.** A cached verdict ends when the revalidators come to its flow, and they now have one for each connection of the last 10 s.

**Fix.** None was built. Wide flows would bring back a revocation that never acts. A lower `max-idle` or `flow-limit` would shorten it, and was not tried.
The guarantee was first reworded to allow this, and a second reader had that undone.

**Test.** `RevokedFlowsTest.aRevocationActsWithinMillisecondsBesideManyConnections`, which is expected to fail sometimes.
