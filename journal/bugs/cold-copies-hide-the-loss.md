# Old copies of disks that run on before a witness is in reach can hide their loss for good

Status: open

**Found by** the tester of [the fix for snapshots](snapshot-hides-the-loss.md).

**How it showed.** The input controllers were stopped, copied and started. Later they went back to the copies, and saved changes until a snapshot before the lower layers started. A saved tenant was a 404 and a revoked token wrote, with every witness in reach and nothing reported.

**Cause.** The copies elect the very term of the lost entries. Below a snapshot, a receipt is checked only by its term and index.

**Fix.** Not tried.

**Test.** None yet.
