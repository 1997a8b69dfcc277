# The status called a dead old tier replaced, and its advice spread halted rules

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** In a halted upgrade both old chassis controllers died. The status advised restarting the input controllers with the new cluster file. That gave every switch the halted rules, and raised the level.

**Cause.** Any other loaded tier counted as the heir, as was true before waves. And the pilot ended even a stopped rollout once the map had the new tier.

**Fix.** The advice comes only when the rollout is done. Only an operator ends a stop. The map keeps the old tier, and the level waits, while switches are to have its rules.

**Test.** `RolloutStatusTest`, `PilotTest.aHaltOutlastsTheOldTierAndItsMap` and `PlacerTest.norDoesAnyWhileSwitchesAreToHaveAnotherReleasesRules`.
