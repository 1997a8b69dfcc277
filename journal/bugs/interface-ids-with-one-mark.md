# Two ports could have interface ids that rules cannot tell apart

Status: fixed

**Found by** the list of known bugs, by reasoning.

**How it showed** Rules name an interface by 63 bits of its id's SHA-256. A search on two cores found two such ids in about three minutes,
and both were accepted.

**Cause** Only the ids themselves were kept unique.

**Fix** From feature level 6, `InterfaceMarks` holds the marks of the ids that callers choose, and a second id with the same mark is a 409. Claiming
the mark in place of the id would change how old logs replay. Ids from before the level rose are not in it.

**Test** `IdentityTest.twoIdsThatRulesCannotTellApartAreNotBothGiven`, with those two ids. It fails without the fix.

**Cost** A section in the snapshot, with 16 bytes for each chosen id, and two SHA-256 sums when one is given.
