# What became of the faults known in 0.6.0

When 0.6.0 was released, 85 faults, gaps and loosened tests were on record, numbered K1 to K85. These are not [the numbers of 0.4.0](known-in-0.4.0.md).
Where a row has several links, each is one part of the fault. Every open bug is among the [known issues](../docs/known-issues.md). The failures that came once and were never reproduced, in K57, K60 and K61, are not.

| number | fault | now |
| --- | --- | --- |
| K1 | A rolled-back machine undoes a saved change | [Fixed](bugs/restart-erases-receipts.md), [open](bugs/rolled-back-machine-votes-away-change.md) |
| K2, K3 | A 200 preceded its receipt; a resumed leader served its old state | [Fixed](bugs/answer-precedes-its-receipt.md) |
| K4 | The founder's old image leads alone | [Fixed](bugs/growth-leaves-no-receipt.md), [open](bugs/old-founder-leads-alone.md) |
| K5 | Old copies of most disks go unnoticed | [Fixed](bugs/cold-copies-hide-the-loss.md), [open](bugs/old-copies-leave-no-evidence.md) |
| K6 | An unlisted gateway serves its old tenant | [Open](bugs/unlisted-gateway-without-agent-keeps-serving.md) |
| K7, K8 | A tap gets a former tap's traffic | [Fixed](bugs/replaced-tap-keeps-its-number.md), [open](bugs/namesake-gets-old-labels-traffic.md) |
| K9, K10 | Revocations go by a guess | [Open](bugs/revocation-goes-by-a-guess.md). All five conversations of seed 201 were replayed. They were leaks of TCP, and are fixed |
| K11 | A forged claim shut a router | [Fixed](bugs/forged-claim-shuts-a-router.md) |
| K12 | A removed member was heard | [Fixed](bugs/removed-member-is-heard-without-a-majority.md) |
| K13 | Guests share an outside address with no ports | [Fixed](bugs/portless-answers-reach-another-guest.md), [a limit](bugs/portless-flows-share-no-outside-address.md) |
| K14 | Removed certificates, tunnels and forgotten switches | [Fixed](bugs/removed-node-drives-switches.md). The other two are [limits](open-faults.md#limits) |
| K15 | `ovs-ctl restart` puts back older rules | [Open](bugs/saved-flows-go-back.md) |
| K16 | `survives` counted twins that miss different switches | [Fixed](bugs/cut-off-replica-counts-as-spare.md) |
| K17 | Installed changes lost their record | [Fixed](bugs/old-installed-changes-lose-their-record.md) |
| K18 | Fragments were counted twice | [Fixed](bugs/cut-fragments-count-twice.md) |
| K19 | Parts gave away a prefix | [Fixed](bugs/parts-give-away-named-prefix.md) |
| K20 | An older port's MAC collided | [Fixed](bugs/older-ports-mac-meets-a-slot.md) |
| K21 | A region saved nothing for 28 s | [Fixed](bugs/region-saves-nothing-after-power-loss.md). That is the likely cause, and the region was not run again |
| K22 | Stalled nodes were never replaced | [Fixed](bugs/stalled-twins-are-never-replaced.md) |
| K23 | A power loss in a growth awaits the newcomer | [Open](bugs/power-loss-in-a-growth-awaits-the-newcomer.md) |
| K24 | A lower controller missed a new sole input controller | [Fixed](bugs/paused-node-misses-new-sole-input.md), [open](bugs/missed-return-of-a-member-needs-a-restart.md) |
| K25 | Half-cut twins got every tenant refused | [Fixed](bugs/half-cut-shard-gets-all-refused.md) |
| K26 | A rebooted member waits | [Open](bugs/rebooted-member-waits-needlessly.md) |
| K27 | A purge in a flood ends the switch | [Open](bugs/purge-in-a-flood-ends-the-switch.md) |
| K28 | The bound breaks after outages | [Open](bugs/changes-miss-the-bound-after-outages.md) |
| K29, K37 | Giant tables after a restart or a takeover | [Fixed](bugs/missed-change-has-every-table-read.md), [fixed](bugs/giant-tables-stay-unchecked.md), [open](bugs/giant-tables-take-long-to-read.md) |
| K30 | A cold cluster passes the bound | [Open](bugs/cold-cluster-passes-the-bound.md) |
| K31 | A cut zone gets many 429s | [Fixed](bugs/cut-off-member-holds-its-waits.md), [open](bugs/cut-zone-gets-many-refused.md) |
| K32 | A sudden slowdown passes the bound | [Open](bugs/sudden-slowdown-passes-the-bound.md) |
| K33 | Slow switches went unseen in an upgrade | [Fixed](bugs/slow-switches-unseen-in-mid-upgrade.md) |
| K34 | A long change on a narrow line | [Open](bugs/long-change-on-narrow-line-gets-504.md) |
| K35 | Second events waited behind a full cursor | [Fixed](bugs/second-events-wait-past-a-full-cursor.md) |
| K36, K66 | The bound breaks on starved cores | [Open](bugs/starved-cores-pass-the-bound.md). CI's audit still gets free cores, since it fails on busy ones |
| K38 | A balancer's pin is drawn again | [Open](bugs/lost-pin-is-drawn-again.md) |
| K39 | A failover forgets source NAT | [Open](bugs/failover-forgets-source-nat.md) |
| K40 | Both ends forget a connection | [Open](bugs/connection-stalls-when-both-ends-forget.md) |
| K41 | A request in mid-migration stalls at a failover | [Open](bugs/request-in-mid-migration-stalls-at-failover.md) |
| K42 | A SYN against a turned entry was lost | [Fixed](bugs/syn-against-a-turned-entry-is-lost.md) |
| K43 | A flow with no ports outlived its address | [Fixed](bugs/portless-flow-outlives-its-address.md) |
| K44 | Filtering stalls TCP that had fragments | [Open](bugs/filtering-stalls-tcp-that-had-fragments.md) |
| K45 | A health check cuts off the gateway's address | [Open](bugs/health-check-cuts-off-the-gateways-address.md) |
| K46, K47 | Claims of a shared address are not followed | [Fixed](bugs/stranded-claim-is-not-followed.md), [open](bugs/unheard-announcement-is-not-followed.md) |
| K48 | A revoked reverse blocks a flow | [Open](bugs/allowed-flow-blocked-by-revoked-reverse.md) |
| K49, K50 | Fragments teach and correct nothing | [Open](bugs/openers-fragments-teach-no-gateway.md), [open](bugs/unfiltered-fragments-correct-no-guess.md) |
| K51 | A device's change drops tunnel traffic | [Open](bugs/device-change-drops-tunnel-traffic.md) |
| K52 | systemd-networkd stops renewing | [Open](bugs/networkd-stops-renewing.md) |
| K53, K54 | Floods from outside; a dark prefix | [Fixed](bugs/outside-flood-shares-one-allowance.md), [fixed](bugs/prefix-is-dark-after-a-restore.md), [open](bugs/forged-flood-holds-up-its-targets-strangers.md) |
| K55 | Virtio, faults beyond an uplink, and a reused port | [Fixed](bugs/reused-port-waits-at-a-balancer.md), [open](bugs/virtio-gets-no-tcp-in-user-space.md), [open](bugs/fault-beyond-an-uplink-causes-no-failover.md) |
| K56 | A stale replica reopened saved rules | [Fixed](bugs/stale-replica-reopens-saved-rules.md) |
| K57, K69 | The kernel loses UDP-Lite | [Open](bugs/kernel-loses-udp-lite.md). The model sends it between guests again. The lost first ping was not reproduced |
| K58 | A hung reader of the log blocked the exit | [Fixed](bugs/full-log-pipe-blocks-exit.md) |
| K59 | A loading leader handed over | [Fixed](bugs/loading-leader-hands-over.md) |
| K60 | Shared register bits were not proved harmless | [Fixed](bugs/shared-register-bits-are-unproved.md). That is an argument, and no proof. The three switches that once hung are unexplained |
| K61 | Three failures that came once | [Fixed](bugs/restarted-table-differed-once.md), [open](bugs/protocol-58-in-ipv4-passes-no-group.md). The failure of `UpheavalsTest` is unexplained |
| K62 | A test could kill a process of the host | [Fixed](bugs/kernel-test-kills-a-process-of-the-host.md) |
| K63, K64, K70, K71 | The packet model misses leaks, and excuses packets | See [its runs](open-faults.md#the-packet-models-runs) and [what it finds](packet-model.md#bugs-that-it-finds-again). `KnownFaults` names the open bug behind each of its excuses |
| K65 | Gaps in CI | CI fails without root, and each open bug but [the cut zone's](bugs/cut-zone-gets-many-refused.md) has an expected failure. Its audit still plays no lost zone and no move, and it still omits the kernel datapath |
| K67, K68, K73 | Tests that were changed after a failure | Unchanged. The first two still judge all that they did. The record's model still accepts the refusals that it had wrongly called wrong |
| K72 | The region's runs allowed three minutes | Not run again |
| K74 | The flood test purged no cache | [Open](bugs/emptied-cache-loses-a-ping-in-a-flood.md). Its closing check is back |
| K75 | A restart with no agent needs a controller | [Open](bugs/unwitnessed-restart-needs-a-controller.md). The former demand is back, as an expected failure |
| K76 | Retried 503s; Neutron's quick tests | A 503 needs an election now. The quick tests keep their one input controller and long timeout, and the long run has neither |
| K77 | Six smaller changes of tests | The expiry of bundles is compared again. The smaller segments, the start's ten minutes and three waits remain |
| K78 | Fewer zone stories; a checker with excuses | The stories are back. `--away` excuses only waits that need those switches |
| K79 to K85 | False documents | Corrected. One contradiction stands: no promise of safety relies on a clock, yet [a new history's jump](../docs/recovery.md#a-new-history) does |
