# A dry run that deleted a switch and put it again counted all its base rules twice

Status: fixed

**Found by** the tester who kept the record.

**How it showed.** It said that 665 rules would be added and as many removed, on two switches.

**Cause.** The count went by switches' keys, and the new switch has another.

**Fix.** Rules are counted by datapath. At first only the base rules were, and those of a port that the change unbound and bound again still counted twice.

**Test.** `RuleImpactTest.aDatapathThatIsRegisteredAgainKeepsItsRules` and `alsoThoseOfPortsThatAreBoundAgain`, which fail without the fix.
