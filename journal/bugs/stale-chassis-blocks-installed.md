# A chassis replica that was cut off from the log blocked `installed` for good

Status: fixed

**Found by** the tester of the logical and chassis layers.

**How it showed.** With one chassis controller cut off from the logical layer and its twin, a switch restarted and the twin filled it. No change on that switch was called installed again. The old tier of a resize did the same once its logical controllers were stopped.

**Cause.** The stale replica had seen the empty table, and could not check it again, as the switch was now ahead of it. Any replica's word that a table was wrong was a veto.

**Fix.** One rule, `Tiers.outranked`: a replica that lacks what was saved a second ago has no say on a switch to which a current one attends. Waits, settling, the status, gateway failover and `up` all go by it. It is in the input controller, so it also covers an older release's tier.

**Test.** `WhoseWordCountsTest.aReplicaThatIsCutOffFromTheLogVetoesNothing`, which failed without the fix.
