# The manual's recovery leaves out a node that was removed and added again

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** The best disk was from between `tern node remove` and `tern node add` of one name. The manual said that the file's nodes join again, and this one did not.

**Cause.** The old map lists the name as removed, and a cluster file that names it may just as well be an old one.

**Fix.** The manual lacked a step: repeat that `tern node add`, as the node's own status says. Tern is unchanged, since joining by the file would bring back nodes that are to stay out.

**Test.** None in the suite. With that step, the node joined a running cluster in one run of one.
