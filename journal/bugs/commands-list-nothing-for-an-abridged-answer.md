# `apply` and `drain` list no resources if the answer has none

Status: fixed

**Found by** a trial in which the room for kept answers was full twice over.

**How it showed** `tern drain hv-1 --to hv-2 --wait` moved every port, and printed a table with only its headings, and then "Saved in group 678 and installed". `apply` did the same. Neither said why.
The exit codes and the waits were right, `--wait-up` too.

**Cause** Such a change is answered with an empty `resources`, from which both commands make their tables. They could list the operations that they sent, or read the resources.

**Fix** They list the operations that they sent, and say so. With `--output json` those are in `unlisted_ops`. Reading the resources back could fail after the change was saved.

**Test** `DoubtfulAnswersTest` and `PartialWorkTest`, which fail without the fix.
