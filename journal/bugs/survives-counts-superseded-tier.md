# In mid-upgrade the status counts the old tier as spare

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** The new tier had the switches, and had lost one of two chassis controllers. The status said that any controller might be lost.

**Cause.** Only the map's nodes are asked, and those were the old tier.

**Fix.** While a tier that is not in the map has the switches, the status promises nothing and says why, and the gauge has no value.

**Test.** `RollCallTest.theMapsTierIsSupersededOnceOnlyNodesOutsideItHaveTheNewestRules`.
