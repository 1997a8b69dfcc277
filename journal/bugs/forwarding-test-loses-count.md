# The forwarding test lost count of its frames, and failed with more seeds

Status: fixed

**Found by** the continuous integration, and the audit of 0.4.0.

**How it showed.** `nothingCrossesTenantsWhileASwitchIsHeldBack` once waited in vain for its frames to be counted. With three of its first six seeds
it could not name a receiver.

**Cause.** Both were the harness's. Open vSwitch grants a number that is taken only at its next reconfiguration, and then makes both interfaces again,
with their counters at zero. Without the wait for that, a reconfiguration forced in the middle of a count gives the very failure; with the wait it
does not. Devices coming and going on the host did not set it off in two tries. The second failure came from looking a port up by its label alone: one
that had moved off the held switch was believed to be in two places.

**Fix.** Every plugging now waits until numbers have settled, and until the agent has mapped the interfaces that got new ones. A receiver is looked up
among the ports of its own switch. No assertion changed.

**Test.** The same test, which passes with six seeds, and with the forced reconfiguration.
