# A rule in the version's table that no dump can spell kept its switch from getting changes

Status: fixed

**Found by** the tester of the fixes to `installed`.

**How it showed.** `table=250,dl_vlan=0xffff` was added by hand. The switch was listed as refusing bundles, for good.

**Cause.** The strict deletion missed it, and a swap fails while anything else is in that table. So the repair never committed, and was never read back.

**Fix.** A resync that finds anything but versions there empties that table, after the swap has checked the version.

**Test.** `WrongSwitchTest.aRuleThatNoDumpCanSpellGoesWithItsTable`, which failed without the fix.
