# A standby that woke alone confirmed changes on a table that had been edited

Status: fixed

**Found by** a tester of the edges of the core.

**How it showed.** One chassis controller was paused, its twin died, and a rule was deleted by hand. The first woke 6 s later, and called 13 of 24 waiting changes installed while the rule was missing.

**Cause.** A standby trusts a table on its twin's word. On waking it reads the twin's last frames as if they were new.

**Fix.** A driver notes when it has stood still for a second. If it takes over from an absent twin within 3 s of that, it writes at once but confirms nothing until it has read the table, as after a start.

**Test.** `InstallTest.aStandbyThatWakesAloneConfirmsNothingOnATableThatWasEditedMeanwhile`.
