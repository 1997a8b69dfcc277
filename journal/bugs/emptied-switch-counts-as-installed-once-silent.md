# A switch that was known to be empty counted as installed again once it fell silent

Status: fixed

**Found by** the tester of the logical and chassis layers.

**How it showed.** A switch restarted, and `installed` rightly turned false. It was paused before its fill committed, and 0.3 s later a waiting client got `installed: true`.

**Cause.** A replica reported a wrong table only while the switch answered it, and an input controller believed it only while that report stood.

**Fix.** A replica reports a wrong table for as long as it knows of one, and its standby repeats that. `SpoiledTables`, in the input controller, keeps the finding until a replica with a say has found the table right, so it also outlives a restart of both replicas. The word of a replica that no longer drives the switch yields to one that vouches for it. Having the standby take the finding into its own `TableVerification` was considered and dropped: two replicas could then keep each other's finding alive.

**Test.** `WhoseWordCountsTest.aSwitchThatIsKnownToBeEmptyStaysSoWhileItIsSilent`, which failed without the fix.

**Cost.** A switch that dies while it is wrong now holds up its tenants' old changes too, until it is back or forgotten. The finding is in memory: it is lost if the input controller and both replicas all restart while the switch is away, and the switch is then listed as not connected.
