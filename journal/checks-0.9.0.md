# What has tried the fixes of 0.9.0

## What they cost

`./tern bench --duration 15s --seed 9101`, and the same with `--scenario kill`, in turn with 0.8.0 on a fresh 32-core virtual machine. The checker passed in all twelve runs.
**Every turn waited over 100 s for its host, so these mostly time the host.** They show no gross loss, and no more than that. The candidate was slower in most pairs, so time it again on a quiet machine.

| | 0.8.0 | `3307060b` |
| --- | --- | --- |
| Waited for the host, s, in both scenarios | 291, 127, 119 | 109, 213, 146 |
| Calm: install p50, ms | 7.3, 10.6, 13.1 | 9.8, 13.8, 13.9 |
| The same: p99 | 30, 33, 65 | 31, 76, 58 |
| The same: controllers' cores | 10.1, 11.3, 11.1 | 10.0, 11.5, 11.6 |
| `kill`: p99, ms | 125, 182, 162 | 89, 374, 225 |
| `kill`: the slowest change, ms | 234, 267, 248 | 190, 633, 327 |

## The testers' scripts

At `72c329fc`, the scripts of the 30 worst bugs ran, and those of the large pings and the cached flow three times. Two were replaced, each by a copy that someone who had not written it checked. The other 28 and both copies passed.

| Script | Why it was replaced |
| --- | --- |
| The switch that was away in an upgrade | It waited for level 9, which an upgrade now passes over. The copy waits for 9 or more |
| The released agent | Once the agent lived, the script asked for a name from a guest that had no route to the service. The copy adds the route, and still fails on 0.8.0 |
| The way back to OVN, which is not among the 30 | The manual has a new step, which the copy takes |

Of the other 43, 34 passed once at that commit, and six of Neutron's on the driver of an hour before. [The UDP flow](bugs/provider-flow-dies-with-unrelated-rule.md) and [the flood in fragments](bugs/senders-groups-drop-a-fragmented-flood.md) still show their bugs.
[The group between VLANs](bugs/default-group-fails-between-vlans.md) is open too, and its script was not run. `LargeFramesTest` passed on the kernel datapath.

## Testers of the fixes

Six testers tried the first fixes on real clusters, and made 24 further finds, many of them brought by those fixes. The worst let IGMP cross tenants, and let a rollout skip its waves.

No tester has yet tried:

- the fixes of those finds, above all in rollouts and reverts;
- the past's new kind of block, the withdrawal of tickets, the lost gateways, the jump by receipts, and the ending of migrations.

The tests of those later fixes were mostly not seen to fail without them. `ProviderModelTest` and `FloodModelTest` have not played rules 9, and `tern bench --guests` has not run at full size.

## Fault tests that changed

A second reader compared every changed fault test with 0.8.0's, and found five that had become looser, and one guarantee.
The guarantee was put back, with [its bug](bugs/revocation-is-late-beside-many-connections.md). The tests of saved rules run after a kill again, as well as after an exit. `RevertPlanTest` and `WavesTest` are as strict as they were.

The record's judge of reverts now lets a port become stricter only if that port was deleted or has another interface, and excuses what a revert names only beside a lock or for a tenant.
**One excuse is still too wide.** If such a revert's answer was lost, the judge does not check what it restored. It should excuse only the locked or staying ports, and what depends on them.
The two hypervisor stories of restarts now end the switch only by an exit, and have not run since.
