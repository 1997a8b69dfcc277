# The advised rerun of a large export got 412

Status: fixed

**Found by** the tester of the clients.

**How it showed.** The first part made an empty stand-in for a security group of the second. The second failed on a quota, and the rerun said that the
group had changed since it was read.

**Cause.** What a part held depended on what was saved already.

**Fix.** There are no stand-ins. `Parts` puts each group after those that it names, and keeps groups that name each other in one part. Marking
stand-ins was considered; a repeated part would still have differed from the first, under the same key.

**Test.** `ApplyCommandTest.noPartNamesASecurityGroupThatALaterOneMakes` holds the order. The tester's export of 5 MB now goes as one change, so it
was run again at twice the size.

**Cost.** Groups that name each other in a circle of over 8 MiB are refused before anything is sent.
