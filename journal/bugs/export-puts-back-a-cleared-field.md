# A large export put back what somebody else had just removed

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** An export gave a subnet a `cidr6`. Between the command's first read and its first part, somebody took a port's pair `0.0.0.0/0` away. `tern apply` exited with 0, and the port had the pair again.

**Cause.** New with [the fix for exports that revise themselves](export-fails-on-its-own-parts.md). It laid the port's present fields over the file's. A read leaves out a field that is cleared, so the file's old value stayed.

**Fix.** It starts from the present port, and adds only the fields that the file edits.

**Test.** `OwnRevisionsTest.norIsAFieldPutBackThatAStrangerCleared`.
