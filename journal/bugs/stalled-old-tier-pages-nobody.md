# In a rollout, no alert fired when the old tier installed nothing

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** In the first wave the old tier lost its logical layer. Five of six switches lacked a change for 70 s, and every gauge behind `TernNotInstalling` stayed 0.

**Cause.** The gauges and the status went by the better tier, and looked only at the newer one apart.

**Fix.** `TiersInUse` takes the worse of the releases that are to have switches. The gauges, `installing` and the advice all go by it.

**Test.** `RolloutStatusTest`.
