# A gone switch held up older changes for good, if it had been registered again

Status: fixed

**Found by** the tester of the core.

**How it showed.** A dead switch was deleted and put again, and then got the datapath id of the machine that replaced it. A change from before stayed pending, though no switch was listed.

**Cause.** Older changes waited for the second registration to be confirmed, and that was now a tombstone whose address had another datapath.

**Fix.** A gone switch holds up nothing, as an heir too.

**Test.** `InstallsTest.anHeirThatIsGoneHoldsUpNothing`, which failed without the fix.
