# The last checks of 0.7.0

## On the last code

The controllers, the agent, the command line and the driver are as in `ae63ebc4`.

| Check | Result |
| --- | --- |
| The audit at full size with its whole deck, seed 8402, on a quiet machine | passed. It had [failed before](bugs/edit-in-a-handover-goes-unreported.md). No other seed was run |
| `testing/record`, seeds 9601 and 9602 | passed |
| `stories.py upgrade` from 0.6.0 and from 0.5.0 | passed, with no packet lost |
| 70 of the testers' scripts for the bugs of 0.6.0: the worst, the answers and the guests | 67 passed. One [is open](bugs/options-behind-fragment-header-are-lost.md). `outside_ignores_static_ipv6_route` failed and `limit_removed_by_tc_stays_off` could not judge, as [below](#scripts-that-no-longer-judge) |
| `./tern bench --duration 30s`, three times in turn with `d21c359d` | Install p50 was 4.8, 4.1 and 4.5 ms, against 4.6, 5.1 and 4.4. The p99 was 13.8, 11.9 and 12.8 ms, against 15.0, 15.3 and 12.6. The checker always passed |

## On earlier code

These were not repeated after `dfecbb66`. Unless a row says otherwise, it ran on that code, beside other work that overloaded the machine.
[The packet model's runs and the kernel's](open-faults.md#the-packet-models-runs) have failures too, and so has [the benchmark at the highest rate](figures-0.7.0.md#a-backlog-and-the-highest-rate).

| Check | Result |
| --- | --- |
| The audit at full size with its whole deck, on a quiet machine | Seed 7401 passed at `85d5e061`, and 8401 at `c56abb2f`. **Seed 8402 failed**: [three edits of one switch went unreported](bugs/edit-in-a-handover-goes-unreported.md). Its other promises held |
| `testing/record`, seeds 9501, 9502 and 9503, run by someone who wrote none of the code | passed. It judges no packets, overload, restores, rolled-back disks, changes of members, TLS or zones |
| `upgrade_losses.py` from 0.6.0 | passed, but two of its three stages promised no loss, and so judged nothing |
| `stories.py upgrade` from 0.6.0 and from 0.5.0 | passed: no packet lost, and no connection cut. So did `upgrade_killed`, at `be57a478` |
| The README on a fresh clone, at `be57a478` | The demo, the cluster and the first guest passed |
| The Neutron driver's long tests, with tempest, at `5e6e77ef` | passed |
| The testers' 97 scripts for the bugs of 0.6.0 | 94 passed. One [fails](bugs/options-behind-fragment-header-are-lost.md), and two cannot judge |
| Their 142 for the bugs of 0.4.0 | 135 passed. One fails, and six cannot judge |
| 29 of theirs for the gaps of 0.5.0 | 27 passed. One cannot judge, and one needs Open vSwitch 3.3 |

Sixteen of those that passed needed a second run. For eleven, a port was taken. On starved cores three could not set their case up, and two **failed** for time: the slow link's copy, and the cold start. On free cores that start took 7.2 s.
The scripts that boot a virtual machine were not run, nor were the region, `testing/cloud-guest` and `testing/manual`.

## Scripts that no longer judge

Someone who wrote neither read each of these. A copy with only its set-up changed passes, unless the row says otherwise.

| Script | Why | The project's test |
| --- | --- | --- |
| `old_file_brings_old_tier_back` | It waits for retired nodes to be ready | See [the bug](bugs/old-file-brings-old-tier-back.md) |
| `limit_removed_by_tc_stays_off` | User space keeps no such limit now. There is no copy | `NoisyNeighbourTest.limitsFollowTheirPortAndAreMendedWithNoController`, on the kernel |
| `outside_ignores_static_ipv6_route` | It fails now and then, since the outside may still be probing for its own address | `Ipv6Test` |
| `old_files_drop_new_members` | Its growth is refused, which is the fix | `ReplacementTest.theClusterDoesNotGrowBehindAMembersBack` |
| `retry_after_upgrade_is_key_reused`, `retry_across_upgrade_is_refused` | They need a live upgrade from 0.3.0. A copy from 0.5.0 lacks the trigger | `SubmitterTest.aRetryAfterTheLevelHasRisenGetsTheFirstAnswer` |
| `export_rerun_is_refused` | Its export is one part now | `ApplyCommandTest.theKeyInTheMessageGoesOnAfterALostAnswerAndAfterARefusal` |
| `full_tenant_cannot_delete_by_file` | Its answers no longer fill the room | `IdempotencyTest.aTenantWithNoRoomLeftCanStillTakePermissionsAway` |
| `deaf_leader_keeps_dead_gateway`, which **fails** | Its last change takes access away, and so [waits for the dead gateway](bugs/revocation-skips-left-switch.md) | `DutiesTest.followersReplaceADeadGatewayWhileTheLeaderHearsNoChassisController` |
| `floating_connection_dies_after_failover_and_migration` | The same | `GatewayMemoryTest.aConnectionFromOutsideSurvivesAFailoverAndThenAMigration` |
| `dead_hypervisor_stops_all_outside_addresses` | It needs 0.4.0, and an old simulated switch refuses today's rules | `HeldRangesTest.aHypervisorThatDiedUnderRelease040HoldsNothing` |

## Leads that showed no bug

| Lead | On the real programs |
| --- | --- |
| A restored backup of 0.5.0 might stay at level 6 beside a dead node | It had level 8, and two replicas of each shard, after 57 s |
| The status might call a restarted input controller unreachable | It did not in ten restarts |
| A balancer's member that goes down makes `delete -f` of an export fail | It does, with a 412, since `down_members` has changed. The manual says so |
| A port with no `project_id` gets no metadata from Nova | Nova's own handler, with a stand-in for its database, answered 400 and named the header. With the right id it answered 200, and with another 404 |
| Advertisements ignore Neutron's modes | They do. A guest draws no other address than Neutron's in any mode (`tests.quick.test_services`) |

## Two tests that failed once in CI

The full CI passed at `4860432d`. At `42a5e615` it failed these two, and [`OverloadTest`](bugs/overload-test-gets-no-overload.md). Neither left its controllers' logs.

| Test | What is known |
| --- | --- |
| `CutOffShardTest.soTheyAreIfItStillHearsALogicalControllerThatIsCutOffItself` | A change got a 504, since an input controller heard neither of its peers. **The cause is not known.** The tests yield their cores to the audit, so it may have been starved. [A change of the peers' links](bugs/old-machine-brings-another-in.md) came between the two runs, and is not ruled out. The test is unchanged, and passed 34 more runs on busy cores. [The likely cause](bugs/brief-silence-gives-504.md) was found later |
| `UpkeepTest.savedRulesForwardAfterARestartWithNoController` | Guests stayed dark. The guess is that the agent had not yet read the last version, and so [sealed the rules](bugs/unwitnessed-restart-undoes-revocation.md). The test now waits for that, as `SavedRulesTest` does, in place of the database's restart. Someone else found it as strict, but saw that a kill during any reading of the table seals too. The old form passed 27 more runs, so the guess is unproven |
