# Two different descriptions of one resource were accepted, and the last won

Status: fixed

**Found by** the tester of the clients.

**How it showed.** A narrow and an open security group had one name, and a patch lay between them, or the name's accent was encoded in two ways. The
open one was saved.

**Cause.** A description was compared only with the latest operation, under the name as it was written.

**Fix.** Patches do not hide a description, and names are compared as the cluster reads them.

**Test.** `OperationFilesTest.aPatchBetweenTwoDescriptionsHidesNeither` and `twoSpellingsOfANameAreOneResource`. Both fail without the fix.
