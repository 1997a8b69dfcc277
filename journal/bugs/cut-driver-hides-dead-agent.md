# An input controller that did not hear a switch's driver showed none of that switch's trouble

Status: fixed

**Found by** the tester of the logical and chassis layers.

**How it showed.** With the driver cut off from the input layer, the agent was killed, and the status listed nothing. An edited or refusing switch was hidden alike, and counted as installed.

**Cause.** Only the driver sees the table and the bridge. Its standby was heard and said nothing, which was taken for health.

**Fix.** A standby repeats its twin's finding. The first version also sent that echo back to the twin, which slowed an overloaded one; it now goes to input controllers only. That work showed that `BusyTwinsTest.aBusySurvivorReadsFewTablesAndStarvesNoSwitch` read an overloaded node's status half a second before it was published, and failed on 3 of 12 seeds with no change at all. It now looks after one more second of the same load, on twice the seeds. A first form waited with no load, which a reader found looser.

**Test.** `WhoseWordCountsTest.aStandbyRepeatsWhatItsUnheardTwinHasFound`, which failed without the fix.

**Cost.** One more small report for each switch in trouble.
