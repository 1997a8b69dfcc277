# Simulations, fault tests and searches

What they do, and how to run them for longer. [The manual](../docs/testing.md) has the everyday commands.

`PipelineSimulationTest` runs the three layers on a seeded clock and network, among random faults. `HealingSimulationTest` also moves shards: by stale and
senseless maps, and by the real planner while zones fail and nodes die at each step of a move.

Most forwarding tests use the network namespaces of `tools/rack`, and are skipped without root.
They take an attempt for refused only once later packets have passed between all switches, or all switches have come to rest.
Their user-space switches run with `--disable-system-route`, as [the manual advises](../docs/switches.md#limits-of-open-vswitch). One test in `SwitchCachesTest` shows what is lost without it.

The long fault tests take about 20 minutes, and need root for cuts. `-Dtern.faults.seeds=N` and `-Dtern.faults.seed=S` choose the random faults.

```sh
tools/mvn -pl testing/system-tests -am test -Dtern.faults.scale=0.02 \
  -Dtest='SplitGroupTest,ControllerFaultTest,ControllerRejoinTest,SwitchFaultTest,MajorityAndRetryTest,OverloadTest,MayhemTest'
```

`CostSearchTest` looks for changes that write more rules than [they count for](../docs/resources.md#large-changes). For a longer search:

```sh
tools/mvn -pl controllers/input -am test -Dtest=CostSearchTest -Dsurefire.failIfNoSpecifiedTests=false \
  -Dtern.search.seed=100 -Dtern.search.seeds=80 -Dtern.search.ports=15000
```

A killed process loses no written data, so `PowerLossTest` looks for a missing `fsync` on a copy of a loop device, which needs root.
Other entries have [a run with real power cuts](figures-0.2.0.md#thirty-minutes-of-faults), and [the tests in full](inside-the-layers.md#the-load-in-full).

`testing/record` plays every kind of request. Each gateway, member or node that Tern gives up needs a fault. A lost switch or node must be replaced in time, also while the leader's disk hangs.
`PromisedLossesTest` does under half cuts what `upgrade_losses.py` does, and `BadReleaseTest` plays `--test-rules broken` with real guests.

`testing/manual/run` has a stand-in for `systemctl`. `testing/generated-clients/run` uses OpenAPI Generator and Hey API, whose clients must make every call, read every answer, and patch only what they name.
`testing/cloud-guest/run` checks the guest's key, user data and names, and SSH over IPv4 and IPv6. It builds its image once, and then takes about 3 minutes.
