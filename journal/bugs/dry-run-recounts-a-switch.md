# A dry run that deleted a switch and put it again counted all its base rules twice

Status: fixed

**Found by** the tester who kept the record.

**How it showed.** It said that 665 rules would be added and as many removed, on two switches.

**Cause.** The count went by switches' keys, and the new switch has another.

**Fix.** Base rules are counted by datapath. Rules of ports that the same change unbinds and binds again still count for each registration.

**Test.** `RuleImpactTest.aDatapathThatIsRegisteredAgainKeepsItsRules`, which fails without the fix.
