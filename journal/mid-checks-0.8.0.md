# The check in the middle of 0.8.0

Someone who wrote none of the code brought [the list of promises](promises.md) up to date, and held records of clients' requests against it.
The machine had 90 to 200 threads waiting for its 32 cores. So only the audit's times count, which had eight cores of their own.

## What broke

| Promise | What happened | Outcome |
| --- | --- | --- |
| C7, C20 | After a restart of everything on starved cores, switches were written to a group older than one that they had held. Each had just had an old table put back by hand, with its version. The chassis controllers had loaded a past group, and wrote while the log was still replayed | [Mended](bugs/put-back-table-gets-a-replayed-group.md), and tried again. The fix waits only 5 s for a leader, and a longer wait was not tried |
| R3 | Delete, revert, lock, delete, and revert to the same moment: the port came back enabled and unlocked, the quota was gone, and the answer did not say so | [Mended](bugs/second-revert-lifts-a-lock.md), and tried again |
| A9, L5 | [The key that the command printed](bugs/printed-key-is-not-the-key.md) was a new one to the API | Mended, and tried again |
| O11 | With two disks lost and clocks five minutes behind, the empty members ignored the last disk, and `trust-disk` could not end that. The manual's advice for that log line is to empty that disk. 0.7.0 recovers | [Mended](bugs/slow-clocks-shut-out-the-last-disk.md), and tried again |
| C30 | [A user's JVM option](bugs/small-cluster-refuses-the-optimizing-compiler.md) kept a small cluster from starting | Mended |

## The runs

Each record had 12 switches, and all but one a random deck of faults.

| At | `testing/record` with | Seeds | Result |
| --- | --- | --- | --- |
| `8e6c6517` | many outages; `--rollout`, twice; a tight admission, with 3,948 429s | 31101, 31102, 31111, 31109 | passed |
| | `--old-disks`, with three and five members; `--full-disks` | 31104, 31113, 31106 | passed |
| | `--upgrade-from` 0.7.0, with faults and without | 31105, 31112 | passed |
| `6545bd44`, with reverts | full disks; old disks; the upgrade | 31114 to 31116 | passed |
| `e432f038` | old disks, also with their notes; the upgrade; CI's own | 31117, 31118, 1 | passed |
| | `--restored --swaps --resizes 2` | 31119 | **failed** only "a lost node is replaced". The resizes had left two nodes a layer, so none could take over |
| just before provider networks landed | `--heirs segment router` | 31121 | passed |
| `4c4d659b`, with the new admission, the sums and provider networks | a tight admission with many outages; the upgrade | 31123, 31124 | passed |

| At | `testing/audit` | Seed | Result |
| --- | --- | --- | --- |
| `8e6c6517` | 200 switches, 12 faults of the deck, with overload and bullies | 31107 | passed |
| | 200 switches: restarts of whole layers, lost zones, unseen edits | 31110 | nothing broke |
| just before [the sums](sums.md) landed, with them | 80 switches on starved cores: restarts and edits | 31120 | **failed** forward only |
| `8e6c6517` | the same size: ten restarts of everything | 31122 | **failed** forward only, 23 times |
| the fix, just before it landed as `dc46f8e2` | the same, with 14 restarts | 31122 | nothing broke |

`testing/manual` passed all 17 of its procedures, the upgrade from 0.7.0 among them, with the archive of `6545bd44`. It ran without `--kill`.
The record's judge noticed every corruption of CI's run.

A first form of the check on heirs failed 4 of 17 times. It assumed that the chosen gateway held the address, but in both cases that were traced the traffic had just deleted that switch.
It now reads the switches' rules. With their logs made 1.5 s late, it fails 12 of those 17.

## Verdicts

| Promises | Verdict | By |
| --- | --- | --- |
| Saved, whole, fresh, and safe return: B1, B6, C3, C8, C11 to C13 | held | record, audit |
| Delivered, prefix, forward only, never flushed, and repairs: B2 to B5, B7, B11, B12, C4 to C7, C9, C17 | held, but for the table that was put back | record, audit |
| 10 s: B8, C10, Z1 | held with 200 switches. The slowest took 3.6 s | audit |
| `installed`, `reached` and their waits: C14, C15, C33, A5, A6, A54 | held, but ports' `up` was not judged | record, audit |
| Writing before reading: C20, C36, C38 | nothing was called installed early, with edits made during the outage. C20 broke as above | audit |
| Receipts: C34, C41, O23, O24 | held. Old copies of most disks answered nobody, with or without their notes, and nothing was lost | record |
| Full disks: C27, C40 | nothing was lost, and all resumed. That reads and revocations go on meanwhile was not required | record |
| Retries, errors and conditions: A3, A7, A9 to A11, A13, A14, A17, A19 to A31, A69, A71 | held, but for the printed key | record, audit |
| Admission: A16, A50, A51, A53 | held. No 429 applied anything. The slowest came after 4.43 s, and the promise of 1 s was not judged | record, audit |
| Events and cursors: A37 to A39, A41, A43 to A45, C42, F16 | held, also across the upgrade | record, audit |
| Addresses that wait: A34, G20 | held | record |
| Base rules by first use: H29 | held. IPv6's came and went, and each table that was read at a bundle's own group was that bundle's | record |
| Tokens and tenants: S3 to S10, S21 | held | record, audit |
| Healing and failover: Z5, Z6, G8, LB9 | held on simulated switches | record |
| The status and the audit trail: M2, M3, M10, M12 | held | record, audit |
| The upgrade and waves: F7 to F10, F18 to F20 | held. No wave went back by itself | record, manual |
| The past and reverts: R1, R2, R4 | held, also with full and old disks | record |
| Provider networks: W2, W3 | held, also against a tenant's revert. An address passed between ports and routers only after its switch had let go | record, and by hand |
| The operator's procedures: O1, O2, O10, O11, O13, O14, O16, O17, O20, O21 | held, but for the clocks | manual |

**Not checked,** beyond what the testers' scripts touch: every other row. That is all packets (H, G, V, LB, D, T), the command line (L), OpenStack (N), the figures (P, C31, C32), the limits of size and memory,
the rest of monitoring, and A70, A72, F21, R5, W1, W4 and W5. Nothing ran at full size, on separate machines or on the kernel datapath.

## The testers' scripts

At `8e6c6517`, 88 of 94 for the bugs of 0.6.0 passed, and 126 of 142 for those of 0.4.0. `limited_port_stops_others_names` boots a virtual machine, and was not run.
Those that need an older release were given 0.7.0. Of the other 22, eight are [as in 0.7.0](final-checks-0.7.0.md#scripts-that-no-longer-judge), counting the open `options_behind_fragment_header_are_lost`. The rest:

| Script | Why | Then | The project's test |
| --- | --- | --- | --- |
| Three that exhaust a heap | The JVM option above | passed, with two compiler threads | |
| `retry_refused_as_running` | The printed key | passed after the fix | |
| `slow_link_never_catches_up` | It **failed** on starved cores, as in 0.7.0 | passed on four of its own | |
| `status_misses_expiring_certificates` | `faketime` was missing | passed | |
| `passing_refusal_fails_boot` | The stand-in for Nova has another signature | a copy passed | `test_a_refusal_that_passes_ends_no_boot` |
| `recovery_drops_running_nodes`, `check_fails_after_forced_recovery`, `recovery_in_mid_upgrade_revives_token` | Lost disks now need `trust-disk` | copies that run it passed | `PlacerTest.anOldDisksMapTakesInTheFilesNodesThatRun`, `LocalProceduresTest.aLoadAndTheCheckGoOnAfterTwoRecoveriesThatLostNothing`, `HistoryOpeningTest.atEveryLevelTokensEndAndNumbersSkip` |
| `clock_behind_repeats_history` | The same | a copy found the fault above | `HistoryOpeningTest.withAnyClockItClearsWhatMayBeLostAndWhatWasSeen` |
| `recovery_below_level_4_repeats_numbers` | It needs 0.3.0 | no verdict | `HistoryOpeningTest.atEveryLevelTokensEndAndNumbersSkip` |
| `reboot_while_agent_restarts_stays_dark`, which **fails** | A device that returns under an old label now gets nothing, unless it is libvirt's or Nova's | | `AgentMemoryTest.aGuestThatRebootsWhileTheAgentIsAwayWorksAgain` |
| `crashed_client_cannot_reconnect_from_its_port` | The same | a copy that plugs it in again passed | `SwitchCachesTest.aCrashedClientsSynFromTheSamePortIsJudgedLikeAnyOther` |

## Weaker than 0.7.0, with no line in the changelog

| Promise | 0.7.0 | Now |
| --- | --- | --- |
| C1 | A machine that is put back in time was a limit of two guarantees, and three known issues | It is an assumption of all guarantees, and no known issue. The changelog lists it only as mended |
| C21, C10 | A crashed leader is replaced at once | An election can wait 10 s for a member that hangs. That is a new known issue |
| S1, O26 | A gateway that serves its old tenant after a restore was a known issue | What is left of it is a limit of the guarantee. The changelog has only `adopt`'s refusal |
| C7 | Older rules after `ovs-ctl restart` were a known issue | Only the guarantee's limit is left, and the behaviour is the same |
| A51 | A change that keeps returning can pass others after 2 s | No time is given |
| H27, G13, LB14 | | New known issues lose allowed packets. `peers-forget-when-a-pairs-holders-change` was in the manual as a limit before; `stale-pin-refuses-the-next-member`, `unproven-echo-reply-contests-a-ping` and the two of appliances in a migration or failover were not |

A50's second for a 429 had been narrowed too, and was restored during the check.

These promises had left the manual. They have since been put back, `forget`'s in the OpenAPI document:

- S16, S20: the agent ends the bridge's connections when an authority is retired, and talks only to the local Open vSwitch.
- H8, H17: an interface keeps its number and label, and the agent never lowers the kernel's table sizes.
- G17: after a restore, a gateway yields an IPv4 address even with no agent. With TLS, it believes only signed claims. No limit but seats stops a failover.
- G21, G12: which rule a former floating IP's answers need, and 15 earlier sources.
- V9: a guest's IPv6 address and route outlast the agent by two hours.
- D11, D13: the services' device leads nowhere else, and a flooding neighbour costs a guest no request.
- L20, M6: `drain` moves each switch's ports in one change, and `forget` leaves a present datapath alone.
- Z7, Z10: the longest wait of a node that returns, and when the shards double.

The manual no longer said that a new history's numbers come from the leader's clock (O12).
It also contradicted itself once: by guests.md a pair's connection "never" passed to a later port, and by the known issues it does for one heir in 65,535 (G22). Both are mended.
