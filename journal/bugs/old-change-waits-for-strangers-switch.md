# A wait for an old change was thought to hang on a dead switch that never carried its tenant

Status: fixed

**Found by** a review of the faults known in 0.4.0 (K74), by reading.

**How it showed.** Only in a unit test of the chassis controller. It keeps 512 ended stays of tenants for each switch, and merges older ones into one that names every tenant. After a restart it names every tenant too.

**Cause.** A wrong reading. An input controller narrows such an entry to the tenants that the log shows to have left the switch unconfirmed (`Departures`), and did so in 0.4.0.

**Fix.** None was needed. On a running cluster, a stranger's old change is installed after 600 tenants have left a dead switch, and again after both chassis controllers have restarted. A tenant that has left it still waits.

**Test.** `StrangersSwitchTest` replaces the unit test, which demanded of the chassis controller what the input controller does.
