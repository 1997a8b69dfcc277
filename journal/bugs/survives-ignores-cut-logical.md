# The status counts a logical replica that no chassis controller hears

Status: fixed

**Found by** the tester of healing and placement.

**How it showed.** One logical twin was cut from the chassis layer. The status said that the other might be lost. It was, and installs stopped.

**Cause.** A logical node's word covered only its links upwards.

**Fix.** Each chassis controller names the logical ones that it dials in vain, and a loss is judged by the links that are left.

**Test.** `SurvivalForecastTest.aLogicalReplicaIsNoSpareForChassisControllersThatDoNotHearIt`. `PromisedLossesTest` causes the losses that the status allows.
