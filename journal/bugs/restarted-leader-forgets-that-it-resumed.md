# A leader that resumed from an image, took changes, and was then restarted could undo a change that a member in reach had

Status: fixed

**Found by** a reader of [the fix for rolled-back machines](reachable-member-is-outvoted-by-a-rollback.md).

**How it showed.** No witness with the receipt was in reach. The leader was rolled back with its memory, and appended two entries where a follower had one from the forgotten time. Its process was restarted before that follower linked.
Its log was then the longer in the same term, and won. When played, it lost the change with and without a reboot, so the advice to reboot helped only before the controller had run.

**Cause.** Both ends can see that their logs fork, but only the member that led the term knows which of them has gone back. It kept that in memory.

**Fix.** `log/end` ends with the last term in which the member wrote as leader.

| Where to keep it | Outcome |
| --- | --- |
| Infer it from a vote for oneself | Not built. The loser of a split vote has one too, and a failed election moves it on |
| The vote file, or one of its own | Not built. Two more syncs in each election |
| The boot note | Not built. A reboot would forget it |
| **`log/end`** | It is synced with every append anyway. 0.7.0 ignores the added bytes, so a member can still go back, and then forgets the term |

Three things had to change with it:

- **After a restart, only a fork counts.** A leader sends entries before it has saved them, so a peer's longer log is then no sign of a rollback. A member that gave way to it for good could block all elections.
- **A hello gives its last entry's mark,** where it gave a digest. Marks also cover a change of members and a snapshot's last entry.
- **A new era ends the objection.** After a loss of power every gate asks for the longest log, whose holder now does not stand. Its status says to move its folder away, which keeps the change. `trust-disk` at another member gives the change up.

The term is saved with the term's first batch. A log whose mark is damaged, or was never written for that batch, is judged as before.

**Tests.** In `ForkedLogTest`: `norOnceItHasBeenRestarted`, `afterALossOfPowerItWaitsForAnOperator` and `aRestartedLeaderStillStandsIfALongerLogCannotWin`. `tools/mutants 1 saving-the-term-led`. No test images a process's memory.
