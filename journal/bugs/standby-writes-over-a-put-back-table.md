# A standby that is behind can write an older group over a table that was put back by hand, when its twin dies

Status: open

**Found by** the author of [the fix for nodes that have just loaded](put-back-table-without-a-leader.md), in simulation.

**How it shows.** The driver writes group 6, while the standby's logical controller is held at group 5. The driver dies, and the table of group 4 is put back before the standby has read it. The standby writes group 5.
The switch moves forward from what was put back, and is current as soon as the standby is.

**Cause.** Only a node that has just loaded asks for the commit point. A standby goes by the table's version, and here that no longer shows what the switch has held.

**Mended in part.** A replica that takes over now writes nothing below the last group that its twin reported. If the table is older than the switch has confirmed, it asks for the commit point first. That ends the story above.

**What is left.** The twin writes a group that it never reports, as when its machine dies. The standby lacks at least two of that switch's updates. And the table is put back, before the standby reads it, to a version that the standby takes for the present one.

**The whole fix was built, and lost** ([the patch](../../experiments/ask-at-takeover.patch)). It asks for the commit point at every takeover, and writes nothing older. All three tests pass with it.
But a standby is as far behind the log as the logical layer is, and then waits that long again. The slowest install, in simulation, when one chassis controller dies:

| The logical layer trails by | Before, and now | With the question |
| --- | --- | --- |
| nothing | 3 ms | 3 ms |
| 1 s | 1.0 s | 2.0 s |
| 3 s | 3.0 s | 6.0 s |
| 6 s, which admission allows | 6.0 s | 11.0 s |
| nothing, with no leader | 3 ms | none in 20 s |

So it breaks the bound of 10 s under load and one fault. Not built: a note of the newest group at the agent, and a monitor of the version rule at the standby, which costs each bundle two more messages.

**Tests.** In `InstallTest`: `aStandbyThatIsBehindWritesNoOlderGroupOverATableThatWasPutBack` and `norOneThatIsOlderThanItsTwinHasReported` pass. `norOneThatIsOlderThanItsTwinHadYetToReport` is expected to fail.
