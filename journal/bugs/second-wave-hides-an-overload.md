# From the second wave of an upgrade from 0.7.0, admission did not see the old tier

Status: fixed

**Found by** a tester of the edges of the core.

**How it showed.** Halted in wave 2 beside a slow old logical controller, 3 to 10 of a quiet tenant's 19 accepted changes took over 10 s.

**Cause.** The measure that 0.7.0 reports stands still once it has lost most switches, so it was dropped after the first wave.

**Fix.** That tier is measured by what its own switches have confirmed.

**Test.** `admissionSeesTheOldTier` in `RolloutSimulationTest`.
