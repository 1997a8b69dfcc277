# In an upgrade from 0.7.0, a restarted input controller denied a halted rollout

Status: fixed

**Found by** `testing/record --seed 14413 --upgrade-from` 0.7.0, in [the last check of 0.8.0](../final-checks-0.8.0.md#the-records).

**How it showed.** A member that was killed or wiped answered `GET /v1/rollout` with `none`, while another said `halted`. If it then led, it began the waves again. So did the cluster, if all members and the new chassis controllers restarted at once.

**Cause.** Below level 9 the order was only in memory. A chassis node passed it on once, when they linked, and that came before anything at the member listened.

**Fix.** The member keeps what a chassis node says, and has [the order in a file](../rollout-orders.md). It answers 503 and takes no step until a majority agrees with it. If every copy is lost, a rollout that finds switches with the new rules stops before its first wave.

**Test.** `RolloutSimulationTest`, by "No order is forgotten". `PilotTest.aRolloutThatNobodyRemembersWaitsForAnOperatorAndThenGoesOnFromWhatTheSwitchesHold`. On real processes beside 0.7.0, a halt outlasted a restart of each member, one of them wiped, and then of all controllers at once.
