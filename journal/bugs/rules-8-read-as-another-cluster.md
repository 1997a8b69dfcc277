# Rules 8 read as another cluster's rules 4

Status: fixed

**Found by** every test with a switch, once the rules version was raised to 8. No release had it.

**Cause.** The version rule held the rules version as it is, and every release since 0.5.0 reads a multiple of 4 there as rules 4, for the sake of a fault of 0.4.0. Only a comment forbade such versions.

**Fix.** The rule holds a code that skips those multiples, so any rules version works. Reading 8 as 8 would not do: during an upgrade, 0.7.0 must see newer rules of its own cluster, and not another cluster's.

**Test.** `VersionTest.theStampedRuleIsTheRuleSpelledOutAndReadsBack` tries 20 versions.
