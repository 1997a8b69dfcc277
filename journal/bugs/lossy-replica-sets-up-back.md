# A chassis controller on a lossy line can set a port's `up` back for a moment

Status: fixed

**Found by** the tester of the core.

**How it showed.** One chassis controller lost 20% of its packets. Its twin and the switches were well. A port that `wait=up` had just called up read down for up to a second, and `spare_running` then let its MAC change. A port that had read down after its device went was called up again. It showed in 42 of 1,124 pluggings. It did not with no loss, with 5%, or with a delay of 200 ms, and never for a port that had long been up.

**Cause.** Each replica hears of a switch's interfaces on its own connection, and the lossy one hears late. The switch changes hands often, and for a moment both drive it. The input controllers believe the driver that spoke last. Their echo proves that its word is new, but not its view.

**A fix that failed.** A new driver spoke as one only after three round trips to the switch. Beside the unchanged code, two runs of 120 s had 3 wrong answers against 40, and 15 against 26. The old driver's late news still wins.

**Fix.** Before a word on seats is recorded, its replica is asked to look at that switch again. It answers after a read that it began after the question, so its view is newer than the record that it would replace. The question is for one switch, so a late one holds up no other. A replica of 0.7.0 still gets the echo.
The answer does not wait for the replica to have the newest group, since a stalled logical shard would then freeze every `up`. A replica that lacks a new port's group was not seen to take that port down, and that is no proof.

Eight guests were plugged in and out on two real switches, on busy cores, while one of two chassis controllers lost 20% of its packets. `up` was read for a second after each change.

| Pluggings | Before: went back | After |
| --- | --- | --- |
| of new ports, 70 s and 120 s | 7 of 305, and 9 of 474 | 0 of 305, and 0 of 466 |
| of the same ports, 50 s and 120 s | 4 of 207, and 10 of 505 | 0 of 199, and 1 of 481 |

The median time until `up` was 97, 149, 49 and 92 ms before, and 101, 169, 62 and 94 ms after.
A further run of 200 s was made for what is left. There the port [really was out for a moment](late-replica-strikes-out-a-replugged-port.md).

**Test.** `SeatReportsTest.aDriverThatHearsItsSwitchLateUndoesNoNewerRecord` and `MapWatchTest.aReadThatWasUnderWayIsNoNewLook`.
