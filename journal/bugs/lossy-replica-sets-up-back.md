# A chassis controller on a lossy line can set a port's `up` back for a moment

Status: open

**Found by** the tester of the core.

**How it showed.** One chassis controller lost 20% of its packets. Its twin and the switches were well. A port that `wait=up` had just called up read down for up to a second, and `spare_running` then let its MAC change. A port that had read down after its device went was called up again. It showed in 42 of 1,124 pluggings. It did not with no loss, with 5%, or with a delay of 200 ms, and never for a port that had long been up.

**Cause.** Each replica hears of a switch's interfaces on its own connection, and the lossy one hears late. The switch changes hands often, and for a moment both drive it. The input controllers believe the driver that spoke last. Their echo proves that its word is new, but not its view.

**Fix.** One was built and run, and undone. A new driver spoke as one only after three round trips to the switch. Beside the unchanged code, two runs of 120 s had 3 wrong answers against 40, and 15 against 26. The old driver's late news still wins.
A sound fix needs an echo that passes through the switch, which the protocol does not have. That was not built.

**Test.** `SeatReportsTest.aDriverThatHearsItsSwitchLateUndoesNoNewerRecord`, which is expected to fail.
