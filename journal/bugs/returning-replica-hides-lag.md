# Just after a cut zone returned, the status called a switch almost current that lacked 560 groups

Status: fixed

**Found by** the audit, with the leader's zone cut off.

**How it showed.** For a third of a second, an edited switch of that zone had a `lag` of 1 to 3.

**Cause.** Its own zone's replica listed it as edited, with nothing lacking, since that replica lacked the same groups. The status then took the switch to be as far as the furthest replica of any shard.

**Fix.** Such an entry counts only through the last group of the replica that gave it.

**Test.** `DutiesTest.aReplicaThatIsBehindMakesNoSwitchLookCurrent`, which fails without the fix.
