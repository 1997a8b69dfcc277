# After a region loses power, almost nothing is saved for 28 s

Status: open

**Found by** the runs of [the region](../region.md).

**How it showed.** All controllers were ready again, and the `installs` thread of the input controllers was full. Earlier code did better.

**Cause.** Not known. The limit on snapshots (`47d7ef88`) is a suspect.

**Fix.** Not tried. It has not been reproduced on one machine.

**Test.** None. It has shown only on 87 machines.
