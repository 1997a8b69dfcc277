# An edited export was refused halfway, for what its own first part had changed

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** In an export of 20,100 ports, a subnet got a `cidr6`, and one of its ports a description. The second part got a 412.

**Cause.** The first part gave the port an address, and so a new revision.

**Fix.** Before its first part, `apply` reads what it writes back, and notes the file's edits. If one of its own parts was the last to revise such a resource, it makes those edits to what that has become. Just raising the revision was not chosen: that would undo a stranger's edit from just before the part.
The first version still overwrote a stranger's edit of a field that the file edits too, as the tester of this fix showed. That is a 412 again.
A command that goes on after a failure did not know what its earlier parts revised, and [still got the 412](resumed-export-fails-on-its-own-parts.md).

**Cost.** An export that goes in parts reads its resources once more for each part, and once at the start.

**Test.** `OwnRevisionsTest`.
