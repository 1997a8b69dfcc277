# `apply --in-parts` deleted a tenant and the ports that its file put, and exited with 0

Status: fixed

**Found by** the tester of the clients.

**How it showed.** A file of 5 MB deleted a tenant with cascade, and put it again with 15,000 ports. Afterwards all of it was gone.

**Cause.** Splitting moved every delete behind every other operation, and began at 4 MiB, though a change may have 8.

**Fix.** What fits in one change goes as one. Otherwise `Parts` keeps each name's operations together and in order, and moves nothing across a delete
with cascade.

**Test.** `ApplyCommandTest.whatFitsInOneChangeGoesAsOne` and `partsKeepEachNamesOrderAndPassNoCascade`, with a file of 10 MB. Both fail without the
fix.
