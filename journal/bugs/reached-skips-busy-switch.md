# `reached` left out a switch that was only busy

Status: fixed

**Found by** the tester of reach and healing.

**How it showed.** With one replica cut from the switches, a switch that paused for 0.8 s was skipped after 0.15 s. With no fault at all, one that stopped amid a bundle of 150,000 rules was skipped after 1.3 of the 7.2 s that it is allowed.

**Cause.** One contact, `UNSURE`, stood for dialing and for a connection whose answer was late. It counted as a second witness. A standby has no bundle out, so its own time ran out first.

**Fix.** Two more contacts tell of a connection whose time has not run out, the replica's own or its twin's. Either vetoes the verdict, in any tier. Release 0.6.0 reads both as `UNSURE`.

**Cost.** Two more values in a report.

**Test.** `AwaySwitchesTest.aReplicaThatIsCutOffDoesNotShortenItsTwinsPatience`.
