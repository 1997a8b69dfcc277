# The status counted on controllers whose links were cut

Status: fixed

**Found by** the tester of faults, who tried the losses that the status said the cluster would survive.

**How it showed.** After `tern chaos cut-switches chassis-0`, its twin drove every switch, and `survives` said "It would survive the loss of any one
controller, host or zone". With the twin killed, no change was installed. No alert and no line of the status told of the cut.
It said the same with two followers cut from each other. With the leader killed, every change then got a 503.

**Cause.** A replica counted if its node was ready. Readiness says nothing of switches, and must not: they may all be dead. And a follower is ready if it hears the leader.

**Fix.** A replica counts only if it is connected to as many switches as its ready twin. Both already reported that number.
Two replicas that each missed equally many switches, but other ones, still both counted. So each now also reports how many only its twin reaches. Twins that are cut from each other too can only be compared by their counts. An input controller now reports the voters that it is in touch with,
and a majority must be in touch with one of those that are left. One of 0.5.0 is taken to hear all.

**Test.** `SurvivalForecastTest.aChassisReplicaThatMissesSwitchesDoesNotStandInForItsTwin` and `inputControllersThatDoNotHearEachOtherAreNoMajority`, which failed without the fix.
