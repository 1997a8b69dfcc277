# A loss of power in the middle of a replacement stopped the cluster, though all four machines returned

Status: fixed

**Found by** the tester of the log's fixes. 0.4.0 has it too.

**How it showed.** The power failed between the step that added input-3 and the one that removed input-2. Each of the two then waited to hear from the other, and the other two were no majority of four.

**Cause.** By the manual, each is missing from the other's cluster file, so neither dials. The gate needs everyone whom a disk names.

**Fix.** A roster gives the addresses of the peers that its speaker hears. A member that lacks proof dials those that its own disk names and its file lacks. To the gate that is one more link, so its proofs are as they were.
Members of older releases neither tell nor dial. There, restart the newcomer with a file that names all four.

**Test.** `ReplacementTest.aLossOfPowerInTheMiddleOfAReplacementIsOutlasted` (`tools/mutants 1 seeking-the-unlisted`).
