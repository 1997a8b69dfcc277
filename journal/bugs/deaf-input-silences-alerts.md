# One input controller that heard no chassis controller silenced the alerts on switches

Status: fixed

**Found by** a tester of the operator's tools, with a real Prometheus.

**How it showed.** A switch had been dead for 140 s, and two members said so. `TernSwitchesLagging` was not even pending.

**Cause.** The rule takes the least count of the ready members, and the deaf one is ready and counts none. So it was with `TernAgentsInTrouble`, and with the backlog's age in `TernNotInstalling`.

**Fix.** The rules leave out a member that misses a chassis shard, unless all do.

**Test.** The last case of `alerts-test.yml`, which failed without the fix.
