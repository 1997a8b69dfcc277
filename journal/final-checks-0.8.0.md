# The final checks of 0.8.0

## The independent check

Someone who wrote none of the code brought [the list of promises](promises.md) up to date, and read the last changes for a loss, a leak or a wrong answer.
[The check in mid-round](mid-checks-0.8.0.md) came before.

### What the reading found

It covers `e1bf37e4` to `415e990b`. The later fixes are [below](#on-the-releases-code).

| Change | Finding |
| --- | --- |
| [The stored term led](bugs/restarted-leader-forgets-that-it-resumed.md), and [relayed receipts](bugs/rebooted-member-without-a-witness-is-outvoted.md) | None |
| [Voters that wait for the winner](bugs/slow-disks-and-a-pause-cost-many-elections.md) | None. It only refuses pre-votes, for one timeout at most |
| [The chassis layer's floor](bugs/put-back-table-without-a-leader.md) | No write passes it. Its proof claimed too much: the two runs are alike only if neither a disk nor the agent has noted the newest group. The text now says so |
| [A full disk during a snapshot's copy](bugs/full-disk-stops-a-copying-member.md) | Nothing is lost. A file that cannot be made still stops the member, as that page says |
| [A tap that is set up again](bugs/user-space-switch-sets-a-new-tap-down.md) | None. News that overflows the agent's socket is lost, as if the agent were away |
| [Turns by age](bugs/modest-payer-starves-after-ten-seconds.md) | No wrong answer. The median is of the payers that wait, so floods that are over half of those keep their turns by age |
| [Floods](floods.md), against the nine findings of their review | Seven are mended. DHCP is [only half mended](bugs/guarded-port-can-serve-dhcp.md). The mending of shared addresses with no router [made a new bug](bugs/routerless-subnet-asks-as-its-gateway.md). `77cd3532` has since mended both |

With broadcast, a pair's range may also claim another's virtual IP, or an unbound or disabled port's address. In 0.7.0 Neutron's driver gave a range only its own project's reserved addresses. The manual called all these free, and now names them.

### Tests that were changed

| Test | Verdict |
| --- | --- |
| `InstallTest.withoutALeaderANodeThatHasJustLoadedStillRepairs`, replaced by three | **Weaker in one point:** they ask for a report within 2 s where it asked for a repair. That is what C6 promises, and the changelog lists the loss. They are stricter on C7, and still ask a running twin for the repair |
| `WitnessedTest`, `ForkedLogTest`, `QuickRefusalsTest`, `FullDiskTest` | As strict. The old cases keep their steps and assertions |
| `UnreadOutputTest` | As strict. The output is still a full pipe that nobody reads |
| `ProviderNetworkTest` | As strict on Tern. Its tagging bridge no longer learns addresses, but the one between the hosts does, and no ping may be lost |
| `OpenersTest`'s call through a migrating appliance | It is an expected failure, and now runs only in user space. No test holds the kernel to that case |
| Tempest with no filtering | One scenario that could pass by chance has made way for another, and each must now fail in a ping |
| The packet model | No verdict changes without floods. With them it excuses the very bytes that an open neighbour has sent, which is sound. It also excuses any ARP or solicitation from a MAC of the network, so it cannot notice a false claim |

No seed of the model with floods had played to its end by then. [One has since](floods.md#the-packet-model), and seed 3 has played past its stray solicitation.

### The runs

| At | Run | Result |
| --- | --- | --- |
| floods, just before they landed | The tracer, with an open port's DHCP request and a filtered port's answer | The answer arrived, which showed the bug above |
| the same | `testing/record --seed 14400 --control --seconds 25 --writers 6`, in a trial that also opened ports | **Failed** only the 10 s: 2 of 37 probes took 11.6 s. Other work filled its six cores at a higher priority, and it saved only 152 changes. It was not repeated |

The reading judges no packet on a real switch, and no time.

### On the release's code

A second checker, who also wrote none of the code, took `a23d1c54` after its full CI had passed. Two changes to the product had followed `415e990b`:

| Change | Finding, by reading only |
| --- | --- |
| [The own port of a connection picked up from fragments](bugs/errors-miss-a-connection-picked-up-from-fragments.md) | None. The answer writes the same field of the tracker as an ordinary contest does. Until then the note's protocol is 0, so no rule for TCP lets an error in |
| `RuleEstimate` counts 7 shared rules for a provider subnet, where it counted 5 | None. That count decides refusals in a replay, but no earlier release has provider subnets |

#### The audit at full size

`python3 testing/audit --seed 14401 --whole-deck` ran once at `a23d1c54`, on 26 cores, with 4,000 switches and 2,000 changes a second. Other checks ran on the machine's other six cores.
It **passed** in 828 s. It played all 39 faults, all 27 verdicts held, `tern check` agreed, and the judge caught 59 of 59 corruptions.

| What | Result |
| --- | --- |
| Judged | 32.8 million bundles; 53,114 acknowledged changes of the audit's own, and 1,224,281 of the load's, which were all saved |
| The audit's slowest change | 3.61 s during a fault; 2.30 s from the end of a larger outage |
| Over 10 s from the first sending | 30,434 of the load's, by up to 4.1 s. All fell in larger outages, or while a lost zone's switches were away. They were called installed at most 3.0 s after that ended. Outside outages and stalls the slowest took 2.46 s |
| Edits by hand | The slowest repair outside an outage took 3.37 s, in a takeover. Three edits came when there was no status to ask; all others were repaired or reported in 2 s |
| Bullies | They saved 153, 156 and 160 changes. The modest tenants got no 429 |

Its switches are simulated, so it judges no packet, no port's `up` and no agent. It tries no broadcast, no forced recovery under load and no upgrade.

#### The records

`python3 testing/record` ran once for each seed at `a23d1c54`, side by side on eight cores each, in `tools/sandbox`.

| Options | Judged | Result |
| --- | --- | --- |
| `--seed 14411 --old-disks --floods` | 1,962 changes, 19 faults | passed |
| `--seed 14412 --full-disks` | 3,809 changes, 29 faults | passed |
| `--seed 14413 --upgrade-from` 0.7.0 | 3,023 changes, 10 faults | **failed** "an upgrade ends, and the level rises". Every other verdict held |

The failure is the product's. A switch that the record had told to refuse rules rightly halted the rollout.
The next `tern upgrade` ran beside a `tern chaos`, which [overwrote its list of nodes](bugs/two-local-commands-lose-an-update.md), and no later attempt recovered. The seed was not run again.
So **this check saw no upgrade end** on the release's code. That attempt also did not resume the halted rollout, most likely since [a restarted member denies it](bugs/restarted-member-knows-no-rollout.md).
That is a wrong answer, which no verdict of the record covers. Both bugs were then reproduced on small clusters. Both are open, and neither has a test.

The records have 12 simulated switches. They judge no packet, so `--floods` tries only the API and the tables. They try no overload, restore, change of members or zones, and their judge was not tried on corrupted evidence.

#### A shorter second audit

`python3 testing/audit --seed 14402 --duration 210` ran once at `a23d1c54`, at the same size and on the same cores. It **passed** in 341 s, but there was time for only 11 of the 39 faults.
All 27 verdicts held, `tern check` agreed, and the judge caught 59 of 59 corruptions. It judged 10.8 million bundles, and the load's 452,605 changes were all saved.
The audit's slowest change during a fault took 2.63 s. In the two `lose_data` faults, 6,030 of the load's took over 10 s, up to 14.5 s.
It left out lost zones, restarts of whole layers, failures while shards move, and every `each_layer`.

## The release, on its own code

All ran at `a23d1c54`, beside the audit.

| Check | Result |
| --- | --- |
| The README on a fresh clone, and in the unpacked archive, on two cores | The demo, the cluster and the first guest passed in both |
| `stories.py upgrade` and `upgrade_balanced`, from 0.7.0 | passed: none of 45,662 and 47,827 datagrams lost |
| Folders and backups of formats 1 to 9 | passed, in the full run. `format-9` is the fixture of 0.8.0 |
| The lifecycle under real Nova, with Neutron 29 | passed. A live migration's longest gap was 0.13 s |
| Tempest and its plugin there | **One scenario [failed](bugs/open-port-with-a-new-mac-gets-no-answers.md).** The others passed, were skipped, or were refused as expected |
| On the kernel datapath: six cases of `EthernetTest`, three of `IcmpTest` and one of `OpenersTest` | passed |

## An hour of load

`tools/soak.py --minutes 60 --scale 0.1 --seed 14501` ran at `77cd3532`, so at **a tenth of the size**, with TLS and beside the full test runs. One controller of each layer was paused for 20 s every three minutes.
The checker passed. All 728,931 changes were saved, with no 429. Installs had a p99 of 101 ms, and the slowest took 1.6 s. Each cell has the least and the most of a layer's three nodes.

| minutes | 1 to 5 | 6 to 10 | 11 to 15 | 16 to 20 | 21 to 25 | 26 to 30 | 31 to 35 | 36 to 40 | 41 to 45 | 46 to 50 | 51 to 55 | 56 to 60 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| input: live heap MB | 43 to 77 | 78 to 112 | 64 to 118 | 81 to 132 | 68 to 148 | 64 to 156 | 76 to 170 | 104 to 182 | 120 to 186 | 65 to 206 | 72 to 209 | 70 to 118 |
| input: resident MB | 303 to 371 | 352 to 426 | 355 to 441 | 379 to 476 | 375 to 509 | 394 to 516 | 420 to 550 | 431 to 565 | 452 to 589 | 437 to 605 | 437 to 605 | 396 to 473 |
| input: disk MB | 50 to 58 | 60 to 68 | 69 to 74 | 75 to 81 | 81 to 86 | 87 to 92 | 92 to 97 | 98 to 104 | 102 to 109 | 108 to 116 | 115 to 124 | 121 to 133 |
| logical: live heap MB | 27 to 78 | 80 to 96 | 91 to 96 | 90 to 95 | 91 to 97 | 91 to 97 | 90 to 97 | 92 to 96 | 87 to 97 | 90 to 97 | 89 to 97 | 92 to 97 |
| logical: resident MB | 230 to 308 | 286 to 327 | 311 to 349 | 345 to 365 | 344 to 365 | 345 to 366 | 348 to 375 | 347 to 375 | 349 to 382 | 348 to 376 | 348 to 373 | 350 to 369 |
| chassis: live heap MB | 33 to 37 | 32 to 41 | 32 to 38 | 31 to 40 | 32 to 39 | 31 to 38 | 33 to 37 | 32 to 39 | 31 to 38 | 34 to 38 | 32 to 39 | 32 to 38 |
| chassis: resident MB | 260 to 274 | 265 to 285 | 266 to 290 | 265 to 288 | 262 to 290 | 259 to 297 | 262 to 285 | 265 to 297 | 266 to 292 | 266 to 300 | 266 to 288 | 267 to 293 |

The lower layers' heaps are level. **The input controllers' are not shown to be:** the highest rose for 55 minutes. The lowest kept falling back to about 70 MB, and all three were under 120 at the end.
The likely cause is the history of groups, which may take 128 MB, and which a member drops when it loads a snapshot. No heap was examined.

## The release, on earlier code

All on six shared cores, at a load average of 65 to 120. `OLD` is a built checkout of 0.7.0.

| Check | Commit | Result |
| --- | --- | --- |
| The README on a fresh clone, without `./tern test` | `1f0c7838` | passed: build 52 s, demo 27 s, cluster 9 s, first guest 19 s |
| The README in the unpacked archive | `1f0c7838` | **failed**: it had no `./tern`. Mended in `328e4cdd` |
| The same, and `tools/release-test` | `f6e97dfc` with that fix | passed, in 69 s and 55 s |
| `stories.py --start OLD/target/tern upgrade` | `1f0c7838` | passed in 81 s: none of 32,289 datagrams lost, no connection cut |
| `upgrade_killed` | `1f0c7838`, `f6e97dfc` | passed twice: none of 31,400 and 33,503 lost |
| `upgrade_balanced` (new) | `f6e97dfc` | passed once. Two runs of edited copies then **failed** while opening connections, before any upgrade. One showed an IPv6 address that the guest could not use yet; the other, a timeout, was not traced. With a wait for those addresses it passed: none of 39,729 lost. It fails as it should if the members are removed for a second |
| `tools/upgrade-test OLD/tern` | `1f0c7838` | passed in 118 s |
| `upgrade_losses.py OLD/tern` | `1f0c7838` | passed in 111 s, but two of its three stages promised no loss, and so judged nothing |
| `testing/manual/run`, all 15 procedures besides the upgrade, without `--kill` | `1f0c7838` | passed in 1,273 s |
| `testing/manual/run --from` 0.7.0's archive, `begin_upgrade upgrade` | `f6e97dfc` | passed in 370 s |
| The other stories, `testing/generated-clients/run`, `testing/cloud-guest/run` | | not run |

## OpenStack, on earlier code

| Check | Commit | Result |
| --- | --- | --- |
| `integrations/neutron/test --on bookworm nova` (Neutron 21) | `e1bf37e4` | lifecycle and VLAN passed; the plugin's tempest **failed** on the tap race; stopped there |
| `test --on sid tests.nova.test_lifecycle tests.nova.test_providers` (29) | `e1bf37e4` with the tap's fix | passed |
| `test --on sid tests.nova.test_tempest` (29) | `cddf7de1` | plugin passed; two tests **failed** (Neutron's 403 after a restart; a scenario that cannot notice unfiltered ports) |
| `test --on bookworm tests.nova.test_tempest` (21) | `cddf7de1` with the tests of `9974ae3a` | passed: 44 scenarios, 14 refused as expected, 3 skipped |
| `test --on trixie ovn` (26) | the same | passed; gaps up to 7.2 s in, 1.7 s back |
| `test --on sid`, tempest's own scenarios and the check with nothing filtered (29) | the same | the check passed; **failed**: `test_network_basic_ops` got no ping in 30 s, most likely a slow boot on overloaded cores |
| Tempest's own three port-security scenarios on Neutron 21 | `1547ed3d` | two passed (test_port_security_disable_security_group test_boot_into_disabled_port_security_network_without_secgroup); the third was stopped unfinished |
| The plugin's port-security scenario and the lifecycle on `17d7a30d` or later; tempest and the lifecycle on Neutron 26 | | not run |

## Packets, on earlier code

The journal has [the whole suite on the kernel datapath](open-faults.md#the-suite-on-the-kernel-datapath), of which **4 of 492 failed**, [the packet model's seeds](open-faults.md#the-packet-models-runs), of which **12401 fails**, and [those with floods](floods.md#the-packet-model).

## The testers' scripts

Two thirds of the scripts ran at `e1bf37e4`, and the rest at `f6e97dfc`. **Both are older than the final code,** which has since gained broadcast and other changes.
Four or five ran at once on six cores, each in `tools/sandbox`, and the stress scripts about time two at once. Those that need an older release were given 0.7.0. All were run.

| Check | Result |
| --- | --- |
| The testers' 95 scripts for the bugs of 0.6.0 | 92 passed, with the one that boots a virtual machine. One [is open](bugs/options-behind-fragment-header-are-lost.md) and **fails**, and two cannot judge |
| Their 142 for the bugs of 0.4.0 | 129 passed. Two **fail** by design, and eleven cannot judge |
| Their 8 for the bugs of 0.7.0 | All passed. The page's faults in `status-page.md` have no script, and were not checked |
| The 6 of the OpenStack study, with real Nova, at `e1bf37e4` | They give no verdict, but print what they got. One printed all that it expects. The others are [below](#the-openstack-study) |
| The 12 worst of those about packets, again at `24509f47` | All passed |

Four of those that passed needed a second run:

| Script | First run | Second run |
| --- | --- | --- |
| `slow_disks_delay_the_election` | No verdict on starved cores: a change took 31.1 s before any crash. **That is [a bug](bugs/slow-disks-and-a-pause-cost-many-elections.md), which 0.7.0 has too.** It is mended | passed, with 5.6 to 6.5 s. A copy that keeps its logs passed three times, two of them on one starved core. On that core 0.7.0 gave no verdict in 200 s |
| `slow_link_never_catches_up` | **failed** on starved cores, as in 0.7.0. Its clocks run four times as fast, and the snapshot was loaded too late | passed beside one other script, in 402 s of the 540 that it allows |
| `status_misses_expiring_certificates` | `faketime` was missing | passed |
| `isolated_ports_are_not_isolated` | It needs Neutron 29 | an unchanged copy passed under `tools/debian-root sid` |

### Scripts that no longer judge

A copy has only its set-up changed. Each test that is named was read, but not run here.

| Script | Why | A copy | The project's test |
| --- | --- | --- | --- |
| `recovery_drops_running_nodes` | Lost disks now need `trust-disk` | passed | `PlacerTest.anOldDisksMapTakesInTheFilesNodesThatRun` |
| `check_fails_after_forced_recovery` | The same | passed | `LocalProceduresTest.aLoadAndTheCheckGoOnAfterTwoRecoveriesThatLostNothing` |
| `clock_behind_repeats_history` | The same | passed | `HistoryOpeningTest.withAnyClockItClearsWhatMayBeLostAndWhatWasSeen` |
| `recovery_in_mid_upgrade_revives_token` | The same | passed, from 0.7.0 | `HistoryOpeningTest.atEveryLevelTokensEndAndNumbersSkip` |
| `recovery_below_level_4_repeats_numbers` | The same, and a rebooted member now waits for a lower layer. It does not need 0.3.0, as the middle check said | The first gave the logical controller the wrong file, and no verdict. The second passed, but the level before its recovery was not read | The same |
| `retry_after_upgrade_is_key_reused`, `retry_across_upgrade_is_refused` | They need a live upgrade from 0.3.0, and wait for level 5 | passed from 0.7.0 to level 9, which lacks the first trigger | `SubmitterTest.aRetryAfterTheLevelHasRisenGetsTheFirstAnswer` |
| `passing_refusal_fails_boot` | The stand-in for Nova has another signature | passed | `test_a_refusal_that_passes_ends_no_boot` |
| `crashed_client_cannot_reconnect_from_its_port` | A device that returns under an old label now gets nothing, unless it is libvirt's or Nova's | passed, plugging it in again | `SwitchCachesTest.aCrashedClientsSynFromTheSamePortIsJudgedLikeAnyOther` |
| `reboot_while_agent_restarts_stays_dark`, which **fails** | The same. The port rightly reads as down | none | `AgentMemoryTest.aGuestThatRebootsWhileTheAgentIsAwayWorksAgain` |
| `old_files_drop_new_members` | Its growth is refused, which is the fix | none | `ReplacementTest.theClusterDoesNotGrowBehindAMembersBack` |
| `export_rerun_is_refused` | Its export is one part now | none | `ApplyCommandTest.theKeyInTheMessageGoesOnAfterALostAnswerAndAfterARefusal` |
| `full_tenant_cannot_delete_by_file` | Its answers no longer fill the room | none | `IdempotencyTest.aTenantWithNoRoomLeftCanStillTakePermissionsAway` |
| `stress/deaf_leader_keeps_dead_gateway`, which **fails** | As in 0.7.0, its last change [waits for the dead gateway](bugs/revocation-skips-left-switch.md). The failover took 1.4 s | none | `DutiesTest.followersReplaceADeadGatewayWhileTheLeaderHearsNoChassisController` |
| `floating_connection_dies_after_failover_and_migration` | The same wait | none | `GatewayMemoryTest.aConnectionFromOutsideSurvivesAFailoverAndThenAMigration` |

`old_file_brings_old_tier_back` and `limit_removed_by_tc_stays_off` are not in `run all`, and were not run.

### The OpenStack study

Unchanged copies ran under `tools/debian-root bookworm`. **Broadcast and port security off landed later,** so rows 4 to 6 may differ on the final code.

| Script | What it printed | The project's test |
| --- | --- | --- |
| 1, the first boot | `ACTIVE`, with the setting that the manual now gives | |
| 2, a VLAN's id | `DOWN` with no uplink, as expected. No frame was printed, where it expects a tagged one: a plain uplink under the network's id is now left unused | `test_a_vlan_is_served_only_by_an_uplink_that_tags` |
| 3, the old gateway's MAC | **A gap of 50 s, as before.** It sets the old MAC by hand, and sends none of the announcements that the move from OVN now has | `test_there_and_back`, which allows 10 s |
| 4, the advice on pairs | **As before,** the announced address, the broadcast and the multicast got nothing. The refusal then said so | |
| 5, unusable networks | Port security off was refused with its reason. The other two networks were in `ERROR`; the lab has no uplink for the VLAN. Nova still says only that its retries ran out | `test_a_network_is_in_error_while_it_has_only_ipv6` |
| 6, the 17th node | **16 of 17, as before.** The changelog stated that limit | `test_a_seventeenth_port_with_a_pair_from_outside_its_subnet` |
