# What became of the faults known in 0.4.0

When 0.4.0 was released, 125 faults, gaps and loosened tests were on record. They were numbered K1 to K125, and some files in [bugs/](bugs/README.md) use those numbers.
Each is fixed, no bug, or open. A limit is open by design, and [open-faults](open-faults.md#limits) or the manual gives its reason.

| number | fault | now |
| --- | --- | --- |
| K1, K122 | Old copies of most disks went unnoticed | [Fixed](bugs/old-disks-say-installed.md) where any evidence is left; [open](bugs/old-copies-leave-no-evidence.md) where none is |
| K2 | Old cluster files dropped new members | [Fixed](bugs/old-files-drop-new-members.md) |
| K3 | The audit trail omitted tokens, and is each member's own | [Fixed](bugs/audit-omits-tokens.md); the rest is a limit |
| K4, K54 | A recovery repeated numbers | Fixed, for [a slow clock](bugs/clock-behind-repeats-history.md) and [low levels](bugs/recovery-below-level-4-repeats-numbers.md). A cluster that is founded anew still counts from 1, under another id |
| K5, K47, K89 | `trust-disk` after lost disks, or a reboot while another member is down | Limits: nothing else remembers more |
| K6, K7 | Running guests were cut off without `--force` | Fixed, for [the race](bugs/spare-running-misses-port-coming-up.md) and [a named port](bugs/running-port-deleted-without-force.md) |
| K8 | `trace` says `delivered` for a port that is not up | No bug: the verdict is the rules', and `not_up` stands beside it |
| K9 | A stale write revived a resource | [Fixed](bugs/stale-write-revives-deleted-port.md) |
| K10 | A wrong `Retry-After` | [Fixed](bugs/full-answers-say-retry-in-a-second.md) |
| K11, K49, K50, K118 | `up` was true for a port that got nothing | Fixed, for [internal devices](bugs/internal-device-reads-as-up.md), [an unheard shard](bugs/port-stays-up-while-no-chassis-is-heard.md) and [a muted port](bugs/muted-port-reads-as-up.md). A blocked tunnel is a limit |
| K12 | `tern check` failed after a recovery | [Fixed](bugs/check-fails-after-forced-recovery.md) |
| K13, K39, K55, K105, K117 | A guest got another port's traffic | The tests are strict again. [One window is closed](bugs/saved-rules-pass-packets.md); [two](bugs/namesake-gets-old-labels-traffic.md) are [open](bugs/replaced-tap-keeps-its-number.md) |
| K14 | `ovs-ctl restart` put back older rules | [Open](bugs/saved-flows-go-back.md), but they pass no packet if the agent saw newer ones |
| K15, K70 | Two names with one hash | Fixed, for [interfaces](bugs/interface-ids-with-one-mark.md) and [tenants and switches](bugs/names-with-one-hash-stop-a-member.md) |
| K16 | A recovery in mid-upgrade revived tokens | [Fixed](bugs/recovery-in-mid-upgrade-revives-token.md) |
| K17 | `null` widened a rule | [Fixed](bugs/null-in-rule-allows-everyone.md) |
| K18 | A guest filled the connection table | [Fixed](bugs/full-connection-table-stays-full.md) |
| K19 | A floating IP with no way out let packets in | [Fixed](bugs/floating-ip-without-a-way-out.md) |
| K20 | A standby port got a shared address's packets | [Fixed](bugs/standby-forgotten-at-agents-restart.md); [open](bugs/unheard-announcement-is-not-followed.md) if two guests both keep the address |
| K21, K83 | A leader with a narrow link held up all changes | [Fixed](bugs/narrow-leader-holds-up-changes.md) |
| K22, K52, K123 | A node of the wrong release starts; the history of events is short after a restart | No bugs: the status names the node, and a cursor gets 410, not a wrong answer. Cursors now [outlast a rolling restart](bugs/restart-forgets-port-events.md) |
| K23, K30, K31, K68, K72, K73, K84, K91, K92, K125 | Stalls and slow starts, mostly at ten times the size | Open as [misses of speed](open-faults.md#speed), and not measured again |
| K24, K26, K37, K77, K78, K85, K109, K112 to K114 | The 10 s, and the time of refusals, under overload | [Fixed](bugs/overload-with-three-kills.md), as are [late refusals](bugs/overload-refusals-come-late.md) and [the checker's excuses](bugs/checker-excuses-any-refusal.md). [bound](bound.md) has the runs |
| K25, K80, K81, K124 | The 10 s broke on starved cores | Open: no limit on time holds without CPU. See [bound](bound.md) |
| K27 | A sudden slowdown at capacity | [Open](bugs/sudden-slowdown-passes-the-bound.md), but narrower |
| K28, K29, K115 | Small changes were not counted against a switch, whose speed nobody had measured | [Fixed](bugs/small-changes-outrun-one-switch.md), and [measured](bound.md#what-open-vswitch-writes) |
| K32, K82 | A switch that suddenly slows, or has not been timed, is given too much | Open, and not reproduced. The guarantee asks for switches that are well |
| K33 | The lower layers missed a new input controller | [Fixed](bugs/lower-layers-miss-new-input.md) |
| K34 | A gateway with a dead uplink stayed | [Fixed](bugs/gateway-with-dead-uplink-is-not-replaced.md). A fault beyond a live link [is not noticed](bugs/fault-beyond-an-uplink-causes-no-failover.md) |
| K35 | Large packets vanished between networks | [Fixed](bugs/large-packets-vanish-between-networks.md) |
| K36 | A late sender lost packets after a migration | [Fixed](bugs/relay-ends-while-sender-lags.md) |
| K38, K88, K116 | A migration lost packets when its tap was made | The test is strict again. [Open](bugs/device-change-drops-tunnel-traffic.md) on the user-space datapath |
| K40, K41, K43 | `ForwardingTest` lost count | [Fixed](bugs/forwarding-test-loses-count.md) |
| K42, K101 to K104, K110, K111 | Tests that did not run, or not in CI | Partly open: see [never tried](open-faults.md#never-tried) |
| K44, K67 | Weak hashes, and exceptions in the state machine | Fixed: [hashes](bugs/one-request-holds-up-every-member.md), [exceptions](bugs/any-exception-stops-every-member.md) |
| K45 | A zeroed end of the log | [Fixed](bugs/zeroed-log-end-loses-saved-changes.md), also for [its last 0.1 s](bugs/last-moment-of-log-is-lost-unseen.md) |
| K46 | Two processes of one name; a machine that is rolled back | [Fixed](bugs/second-process-votes-away-change.md); [open](bugs/rolled-back-machine-votes-away-change.md) |
| K48 | 404s in an overload without retries | No bug. Two overloaded runs without retries, at 40 and 80 switches, had 17,869 of them. A script that shares no code with Tern found each resource absent during its call: 17,815 were never made, since their put had got a 429 or 503, and 54 had been deleted. `tern check` passed both. The run with no 429 was not repeated |
| K51 | Changes were told as installed twice | [Fixed](bugs/scattered-late-changes-told-twice.md) |
| K53 | The status may be behind | No bug: it works without a majority, and says `at_least` |
| K56 | Tunnels are open to whoever reaches them | [Fixed](bugs/way-out-reaches-tunnels.md) for tenants; encryption is a limit |
| K57 | A removed member kept its say | [Fixed](bugs/removed-member-keeps-its-say.md); [open](bugs/removed-member-is-heard-without-a-majority.md) at a member with no majority |
| K58 | A changed `fail_mode` joined tenants | [Fixed](bugs/lost-fail-mode-joins-tenants.md) |
| K59 to K61, K65, K71, K79, K90 | Forgotten switches, ports bound by number, keys after a restore, the cluster file's token, a failed write, a whole shard down, a switch that restarts in an outage | Limits |
| K62, K120 | A flood on the kernel datapath | [Open](bugs/flood-stops-other-tenants-new-flows.md) |
| K63, K64, K76, K96, K97, K119, K121 | Fragments, cached verdicts, a stopped database, lying lengths | [Limits of Open vSwitch](forwarding-tests.md#limits-of-open-vswitch) |
| K66 | A tenant sees group numbers | No bug: they name nobody |
| K69 | A member on a slow link never caught up | [Fixed](bugs/slow-link-never-catches-up.md) |
| K74 | A very old change waited for a stranger's switch | [Not a fault](bugs/old-change-waits-for-strangers-switch.md) |
| K75, K87 | Stray rules outlived the repair | Fixed, [in the version's table](bugs/stray-in-version-table-blocks-changes.md) and [elsewhere](bugs/untagged-rule-outlives-repair.md). Open vSwitch before 3.0 still has only routine audits |
| K86, K93, K98 | A large failover, a subnet's move and ports known only by number cost guests time | Limits in the manual. The move's 40 s [now hold](bugs/subnet-move-outlasts-40-seconds.md) |
| K94, K95, K106 | Connections stall when their trackers forget | Open, [at a failover](bugs/failover-forgets-source-nat.md) and [at both ends](bugs/connection-stalls-when-both-ends-forget.md) |
| K99 | `apply` stopped halfway | [It can be repeated](bugs/in-parts-repeat-applies-twice.md) with its key |
| K100 | A stale picture, and figures with no checker | The picture is redrawn. The figures on real switches still have no checker, and say so |
| K107, K108 | Loosened simulations | [The gate's](restart-gate.md) is strict again, and [a cluster with no budget](bugs/first-changes-meet-no-budget.md) is tried. [`BusyTwinsTest`](bound.md#tests-that-were-changed) is still looser |
