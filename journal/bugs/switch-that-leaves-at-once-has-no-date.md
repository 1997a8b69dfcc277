# A switch that went away just after it became known had no date

Status: fixed

**Found by** two runs of `StatusPageTruthTest`, in which the case before had restarted the chassis layer. No release had it.

**Cause.** The date needs a look at which the switch was sound, and the controller looked once a second. The page could show a switch as sound between two looks.

**Fix.** Each status that is shown counts as a look.

**Test.** `StatusPageTruthTest.aQuietClusterTellsItsLastInstallTimeAndWhenASwitchWentAway`.
