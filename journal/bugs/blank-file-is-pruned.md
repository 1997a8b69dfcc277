# `--prune` deleted what a blank file had described

Status: fixed

**Found by** the tester of the clients and connectors, by reading.

**How it showed.** A file that a failed template had left empty was refused by itself, but not beside others.

**Cause.** Only all files together had to have a resource.

**Fix.** With `--prune`, each file needs a resource or an empty list.

**Test.** `ApplyCommandTest.aBlankFileBesideOthersIsNoReasonToPrune`.
