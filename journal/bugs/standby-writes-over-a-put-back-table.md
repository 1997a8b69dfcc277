# A standby that is behind can write an older group over a table that was put back by hand, when its twin dies

Status: open

**Found by** the author of [the fix for nodes that have just loaded](put-back-table-without-a-leader.md), in simulation.

**How it shows.** The driver writes group 6, while the standby's logical controller is held at group 5. The driver dies, and the table of group 4 is put back before the standby has read it. The standby writes group 5.
The switch moves forward from what was put back, and is current as soon as the standby is.

**Cause.** Only a node that has just loaded asks for the commit point. A standby goes by the table's version, and here that no longer shows what the switch has held.

**Not fixed.** All of these are reasoned, and none was built.

| Idea | Why not |
| --- | --- |
| Wait for the twin's last reported group | The twin writes before it reports, so this only narrows the window |
| Ask for the commit point if the version is older than the twin has confirmed | It misses a table that was put back to just the standby's group |
| Ask for it at every takeover, before the first write | This would close it. But each failover would wait for the leader, and one twin's death would end all repairs while there is none |

**Test.** `InstallTest.aStandbyThatIsBehindWritesNoOlderGroupOverATableThatWasPutBack`.
