# A rule that was added by hand for untagged frames was never removed, and never reported

Status: fixed

**Found by** the tester of the logical and chassis layers.

**How it showed.** `dl_vlan=0xffff,actions=normal` stayed above all of Tern's rules, while the log claimed a repair at each audit. A match on `ct_tp_src` alone was known to do the same.

**Cause.** OpenFlow 1.5 cannot spell such a match, so the strict deletion that was made from the dump missed it. The commit alone counted as a repair.

**Fix.** A resync that deletes anything, or an audit that finds a difference, reads the table back. Each table that still differs is emptied and written anew in one more bundle.

**Test.** `WrongSwitchTest.aRuleThatNoDumpCanSpellGoesWithItsTable`, which failed without the fix.

**Cost.** One more dump after such a resync, as when a new release takes a switch over. Ordinary changes are not touched.
