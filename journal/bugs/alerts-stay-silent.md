# Two alerts stay silent in the trouble that they are for

Status: fixed

**Found by** the tester of the operator's tools, by reading.

**How it showed.** In `promtool`, `TernNotSaving` never fired while the input controllers were down and not ready by turns. `TernLeaderUnstable` never fired beside one member that was cut off.

**Cause.** The first had two halves with different labels, so each turn began its 30 s anew. The second took the least count of all members.

**Fix.** The first is one expression. The second takes the median.

**Test.** `packaging/alerts/alerts-test.yml`, which `ObservationTest` runs.
