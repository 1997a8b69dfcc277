# A forgotten `-` between two `<<` lines saved one mixed rule

Status: fixed

**Found by** the tester of the clients.

**How it showed.** Any other repeated key is refused. This one was merged.

**Cause.** The YAML library merges before Tern sees the keys.

**Fix.** `MergeKeys` looks at the parser's events first.

**Test.** `OperationFilesTest.aRepeatedMergeKeyIsRefusedLikeAnyOther`, which fails without the fix.
