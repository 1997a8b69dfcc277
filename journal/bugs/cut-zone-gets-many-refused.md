# In a region, a zone that is cut off costs 7 s and many 429s

Status: fixed

**Found by** the runs of [the region](../region.md).

**How it showed.** A cut zone took 7.3 s, with 29,452 answers of 429, where earlier code took 2.8 s. A member that was cut off took 9 s to refuse, which is [a bug of its own](cut-off-member-holds-a-wait-too-long.md), and fixed.

**Cause.** Later runs took up to 5.2 s. The members' inquiry queued behind thousands of new connections, and a starved chassis controller counted a switch's silence too slowly. [Both are told here](../away-switches.md#two-delays-that-only-the-region-showed).
Admission also excused too few changes after a stall. That these explain the first run too is likely, but it was not profiled.

**Tried.** `tern bench --scenario zone --fault cut --scale 0.05 --hold 12s` ran on four cores, at 200 changes a second, and at 500 with `--wait-reachable`. After the warm-up neither drew a 429, and the slowest change took 0.6 and 2.0 s.
One run at 800 a second had three cores, which it nearly filled. Of 23,894 changes, 67 sendings got a 429, and 99.9% were installed within 2.4 s. The slowest, a subnet's move, took 5.9 s.
The rate of saving held through the cut, where the region's backlog hardly drained. So there was nothing to bisect.

**Fix.** All three were changed together. Three cuts of the region then took 2.2 to 2.9 s, with no 429.

**Test.** `AwaySwitchesTest.aControllerThatIsShortOfTimeGivesASwitchUpJustAsSoon` and `ChassisInquiryTest.aMemberWhoseApiIsCrowdedCountsByANoteFromAfterTheQuestionIfItIsReady`, which fail without their fixes, and `PatienceTest.soItDoesInARegionThatLosesOrRegainsAZone`.
