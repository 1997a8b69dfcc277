# A gateway that restarted at once and then hung was replaced only after 7 s

Status: fixed

**Found by** a review that set the failover's 3 s beside the 7 s of a dial that hangs.

**How it showed.** For a machine that vanishes the 3 s held. On 0.7.0, with simulated switches, these were the times from the fault until the heir had new rules:

| Fault | Seconds |
| --- | --- |
| All the gateway's packets are dropped | 1.8, 1.8, 2.1 |
| The same, and one chassis controller is paused | 1.9, 2.1, 2.1 |
| Its connections are closed, and dials are dropped | 1.2, 1.2, 1.2 |

The 7 s were left for a switch that closes its connections and hangs, while its machine takes the new ones. The simulation showed that.

**Cause.** A silent connection counts after 1.2 s, and a dial that nobody takes after 1 s. A handshake counted only once it was given up.

**Fix.** A redial counts as failed after 2 s at most, while it goes on. A replica's first dial keeps its 7 s, since it is one of thousands on a cold process. That matters only if both replicas have just been replaced.

**Test.** `AwaySwitchesTest.andOneThatRestartsAtOnceAndHangs`. `soIsOneWhoseMachineVanishes` passed before too.
