# A router that was detached during another change stayed in Tern, with its outside address

Status: fixed

**Found by** a developer, and then the tester of the driver's fixes.

**How it showed.** Another project that got the address had its router in `ERROR`.

**Cause.** [A fix](guarded-comparison-deletes.md) judged strays by marks that it had read before its snapshot.

**Fix.** It reads them in that snapshot.

**Test.** `test_operator`: `test_a_repair_that_meets_a_newer_change_deletes_what_that_has_dropped`.
