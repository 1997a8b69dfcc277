# Bugs

One file for each bug that was found in 0.4.0, or in a fix since: who found it, how it showed, its cause, the fix and its test.
Each open one has a test that is [expected to fail](../../docs/testing.md#expected-failures), unless its file says otherwise. [open-faults](../open-faults.md) also lists limits and gaps.

## Open

- [allowed-flow-blocked-by-revoked-reverse](allowed-flow-blocked-by-revoked-reverse.md): An allowed flow stays blocked after its reverse was revoked
- [answers-need-a-rule-on-an-unforeseen-network](answers-need-a-rule-on-an-unforeseen-network.md): Answers for an address behind an appliance need a rule on a network that the request did not foresee
- [appliance-is-nudged-for-a-contested-call](appliance-is-nudged-for-a-contested-call.md): After a failover, an appliance that has got its caller's address is nudged about a contested connection
- [atomic-fragment-is-lost-at-a-balancer](atomic-fragment-is-lost-at-a-balancer.md): On the user-space datapath, a whole IPv6 datagram with a fragment header is lost at a balancer
- [call-through-a-migrating-appliance-is-contested](call-through-a-migrating-appliance-is-contested.md): A TCP connection that is opened through a migrating appliance needs the rules of both directions
- [changes-miss-the-bound-after-outages](changes-miss-the-bound-after-outages.md): After outages of whole layers, some changes miss the bound of 10 s
- [cold-cluster-passes-the-bound](cold-cluster-passes-the-bound.md): A fresh cluster that is offered 20,000 changes a second can refuse some for over 10 s
- [connection-stalls-when-both-ends-forget](connection-stalls-when-both-ends-forget.md): A connection that both switches have forgotten waits for its opener
- [default-group-fails-between-vlans](default-group-fails-between-vlans.md): Members of one group cannot reach each other across a physical router
- [deferred-change-is-refused-late](deferred-change-is-refused-late.md): In an overload, a few refusals take up to 4.5 s
- [device-change-drops-tunnel-traffic](device-change-drops-tunnel-traffic.md): A user-space switch drops tunnel traffic when a device of its host changes
- [emptied-cache-loses-a-ping-in-a-flood](emptied-cache-loses-a-ping-in-a-flood.md): On the kernel datapath, a flood can cost another tenant a packet if the cache is emptied by hand
- [failover-forgets-source-nat](failover-forgets-source-nat.md): After a failover, replies to a router's address are dropped until the guest sends again
- [fault-beyond-an-uplink-causes-no-failover](fault-beyond-an-uplink-causes-no-failover.md): A gateway is not replaced for a fault beyond its uplink's live link
- [filtering-stalls-tcp-that-had-fragments](filtering-stalls-tcp-that-had-fragments.md): On the kernel datapath, a TCP connection stalls when its port becomes filtered, if its handshake ended in fragments
- [forged-flood-holds-up-its-targets-strangers](forged-flood-holds-up-its-targets-strangers.md): A flood from forged addresses holds up its target's new associations and IPv6 errors
- [giant-tables-take-long-to-read](giant-tables-take-long-to-read.md): After all chassis controllers restart, a very large tenant's own changes can pass 10 s
- [health-check-cuts-off-the-gateways-address](health-check-cuts-off-the-gateways-address.md): A guest with its subnet's `gateway_ip` cannot call a member's checked port
- [heir-can-have-its-forerunners-identity](heir-can-have-its-forerunners-identity.md): An heir of an address pair can have an earlier holder's identity
- [hung-member-delays-an-election](hung-member-delays-an-election.md): An election waits up to 10 s for a member with the longest log that hangs
- [kernel-loses-udp-lite](kernel-loses-udp-lite.md): On the kernel datapath, UDP-Lite passes no gateway
- [later-router-strands-dhclient](later-router-strands-dhclient.md): A running dhclient guest never gets a router or a route that is added later
- [long-change-on-narrow-line-gets-504](long-change-on-narrow-line-gets-504.md): A change of megabytes that must cross a very narrow line gets 504s, and can pass 10 s
- [lost-pin-is-drawn-again](lost-pin-is-drawn-again.md): A balanced connection can lose its member with its pin
- [measured-fragments-teach-no-unfiltered-server](measured-fragments-teach-no-unfiltered-server.md): An unfiltered server's answers wait, if fragments picked its connection up on the way to a narrower network
- [missed-return-of-a-member-needs-a-restart](missed-return-of-a-member-needs-a-restart.md): A lower controller that missed a member's return needs a restart to follow it
- [namesake-gets-old-labels-traffic](namesake-gets-old-labels-traffic.md): A device that is set up under a vanished one's name can get that port's traffic until it is labelled
- [neighbour-discovery-names-another-mac](neighbour-discovery-names-another-mac.md): A provider guest's neighbour discovery can name another MAC
- [networkd-stops-renewing](networkd-stops-renewing.md): A guest with systemd-networkd that stalls for over 5 s stops renewing its lease
- [networkmanager-loses-ipv6-at-each-advertisement](networkmanager-loses-ipv6-at-each-advertisement.md): A guest with NetworkManager loses IPv6 for a second or two each minute
- [old-agent-keeps-exact-flows](old-agent-keeps-exact-flows.md): After going back to an older agent, IGMP outlives a revocation
- [open-port-with-a-new-mac-gets-no-answers](open-port-with-a-new-mac-gets-no-answers.md): An open port whose guest changes its MAC gets no answers at its own address
- [openers-fragments-teach-no-gateway](openers-fragments-teach-no-gateway.md): A gateway learns no opener from the fragments of a switch that has forgotten too
- [options-behind-fragment-header-are-lost](options-behind-fragment-header-are-lost.md): On the user-space datapath, a filtered port loses IPv6 datagrams that have destination options behind their fragment header
- [peers-forget-when-a-pairs-holders-change](peers-forget-when-a-pairs-holders-change.md): When a pair's holders change, its idle flows do not survive a migration
- [power-loss-in-a-growth-awaits-the-newcomer](power-loss-in-a-growth-awaits-the-newcomer.md): After a loss of power in a growth, the members wait for a newcomer that never voted
- [protocol-58-in-ipv4-passes-no-group](protocol-58-in-ipv4-passes-no-group.md): IPv4 packets of protocol 58 pass no gateway, and their fragments no group
- [provider-flow-dies-with-unrelated-rule](provider-flow-dies-with-unrelated-rule.md): A provider guest's own UDP flow dies with an unrelated ingress rule
- [purge-in-a-flood-ends-the-switch](purge-in-a-flood-ends-the-switch.md): Purging the kernel's cache by hand in a flood can end Open vSwitch 3.1
- [racing-revocations-give-back](racing-revocations-give-back.md): With full disks, the later of two racing revocations can give access back
- [range-claims-another-projects-virtual-ip](range-claims-another-projects-virtual-ip.md): A pair's range can claim another project's virtual IP
- [rebooted-member-waits-needlessly](rebooted-member-waits-needlessly.md): A rebooted member waits while another is down, and can ask for `trust-disk` though nothing was lost
- [request-in-mid-migration-stalls-at-failover](request-in-mid-migration-stalls-at-failover.md): The answer to a request from the middle of a migration waits for its client after a failover
- [resolved-loses-its-tenants-names](resolved-loses-its-tenants-names.md): A guest with systemd-resolved loses its tenant's names if its subnet has `dns_servers`
- [revocation-goes-by-a-guess](revocation-goes-by-a-guess.md): Where neither end knows who opened a flow, a revocation goes by a guess
- [revocation-is-late-beside-many-connections](revocation-is-late-beside-many-connections.md): On an older user-space switch, a revocation is late beside many connections
- [second-network-takes-the-metadata-route](second-network-takes-the-metadata-route.md): A guest on two subnets with one `service_ip` can miss a service that only one of them offers
- [senders-groups-drop-a-fragmented-flood](senders-groups-drop-a-fragmented-flood.md): A sender's groups make a fragmented flood vanish on every switch
- [server-waits-after-failover-and-migration](server-waits-after-failover-and-migration.md): After a failover and then a migration, a TCP server's data waits until its client outside sends again
- [slow-disks-delay-the-election](slow-disks-delay-the-election.md): With a very slow disk, the first change after a leader's crash can miss the 10 s
- [stale-pin-refuses-the-next-member](stale-pin-refuses-the-next-member.md): A removed member's pin refuses the next member's answer, if that one's switch has forgotten the flow
- [standby-writes-over-a-put-back-table](standby-writes-over-a-put-back-table.md): A standby that is behind can write an older group over a table that was put back by hand, when its twin dies
- [starved-cores-pass-the-bound](starved-cores-pass-the-bound.md): On cores that other work fills, a change can take over 10 s
- [sudden-slowdown-passes-the-bound](sudden-slowdown-passes-the-bound.md): A cluster at its capacity that suddenly slows to under a seventh can pass 10 s for what it has accepted
- [unfiltered-fragments-correct-no-guess](unfiltered-fragments-correct-no-guess.md): After a server's migration, its fragmented answers stay dark if the questions are fragments from an unfiltered appliance
- [unfiltered-member-loses-largest-udp](unfiltered-member-loses-largest-udp.md): On the user-space datapath, an unfiltered member of a balancer loses its own datagrams of over 32 fragments
- [unheard-announcement-is-not-followed](unheard-announcement-is-not-followed.md): A missed announcement is not followed if both guests keep the shared address
- [unwitnessed-restart-needs-a-controller](unwitnessed-restart-needs-a-controller.md): After an `ovs-ctl restart` that no agent saw, guests wait for a controller
- [virtio-gets-no-tcp-in-user-space](virtio-gets-no-tcp-in-user-space.md): On the user-space datapath, a virtio NIC with its default offloads gets no TCP
- [virtual-ip-in-a-crowded-range-is-dark](virtual-ip-in-a-crowded-range-is-dark.md): Under Neutron, a virtual IP in a pair's range can still get no packets

## Limits

No system could do better. The [guarantees](../../docs/guarantees.md) state each as an assumption.

- [old-copies-leave-no-evidence](old-copies-leave-no-evidence.md): Old copies of most disks go unnoticed if nothing else remembers the lost changes
- [rolled-back-machine-votes-away-change](rolled-back-machine-votes-away-change.md): A machine that is rolled back with its memory can help to undo a saved change that no lower controller has a receipt for

## Fixed

- [a-rule-never-reads-back](a-rule-never-reads-back.md): A base rule read back as another, so every real switch's table was repaired at each audit
- [abandoned-tries-block-large-changes](abandoned-tries-block-large-changes.md): Abandoned tries kept every large change out of an idle cluster
- [abridged-answer-fills-the-room](abridged-answer-fills-the-room.md): After one answer that was too long to keep, a tenant's keyed changes got 429s
- [absent-shard-fills-heap](absent-shard-fills-heap.md): With both chassis controllers of a shard down, released numbers filled the input controllers' heaps
- [absent-shard-holds-everyones-waits](absent-shard-holds-everyones-waits.md): While one chassis shard had no controller, every tenant's wait ran to its timeout
- [absent-token-file-unbinds-guest](absent-token-file-unbinds-guest.md): A binding failed for good while the token's file was being replaced
- [added-node-is-no-witness](added-node-is-no-witness.md): Old disks ignore the receipts of a node that was added since
- [added-nodes-take-a-shard-dark](added-nodes-take-a-shard-dark.md): Both places of a shard went to new nodes that reached no switch
- [adopt-fails-on-older-backup](adopt-fails-on-older-backup.md): After the restore of an older release's backup, `tern adopt --all` failed with a 404
- [adopt-from-passes-over-third-cluster](adopt-from-passes-over-third-cluster.md): `adopt --all --from` exited with 0 though a switch held a third cluster's rules
- [adopt-from-skips-deleted-switch](adopt-from-skips-deleted-switch.md): `tern adopt --all --from` skipped deleted switches, and a dry run did not count them
- [adopting-one-gateway-takes-the-others-tenants](adopting-one-gateway-takes-the-others-tenants.md): After a restore, adopting one gateway took the other's tenants
- [agent-deprecates-a-guests-own-ipv6](agent-deprecates-a-guests-own-ipv6.md): The agent deprecates a guest's only IPv6 address
- [agent-restart-leaves-random-address](agent-restart-leaves-random-address.md): A restart of the agent ends a dhcpcd guest's IPv6
- [agentless-gateway-keeps-dead-uplink](agentless-gateway-keeps-dead-uplink.md): A gateway whose uplink fails while its agent is down keeps its tenants
- [alerts-stay-silent](alerts-stay-silent.md): Two alerts stay silent in the trouble that they are for
- [allocated-ofport-refused-after-restore](allocated-ofport-refused-after-restore.md): After a restore, a port that asked for no ofport got a 503 for the one that Tern chose
- [answer-precedes-its-receipt](answer-precedes-its-receipt.md): A 200 precedes its receipt, and a resumed machine answers from its old state
- [any-404-counts-as-gone](any-404-counts-as-gone.md): `tern delete -f` took a proxy's 404 to mean that the resources were gone
- [any-exception-stops-every-member](any-exception-stops-every-member.md): Any exception in the state machine stopped every input controller, and again at each restart
- [appliance-declines-its-own-lease](appliance-declines-its-own-lease.md): An appliance declined every lease
- [appliance-icmp-error-stalls-nat-download](appliance-icmp-error-stalls-nat-download.md): An appliance's ICMP errors stalled a download, and never reached a client
- [archive-lacks-the-readmes-command](archive-lacks-the-readmes-command.md): The release archive lacked the `./tern` of its own README
- [arriving-server-never-learns-its-connections](arriving-server-never-learns-its-connections.md): A failover in the middle of a live migration stalled a server's connections
- [attach-again-cuts-switch-off](attach-again-cuts-switch-off.md): Running `tern-attach` again left a hypervisor with no listener
- [attach-replace-leaves-bridge-unusable](attach-replace-leaves-bridge-unusable.md): `tern-attach --replace` succeeded, and the switch never got a rule
- [audit-gap-hides-missing-changes](audit-gap-hides-missing-changes.md): The audit trail lacked changes outside the gaps that it listed
- [audit-gap-misses-a-wrong-clocks-change](audit-gap-misses-a-wrong-clocks-change.md): A change that the audit trail lacks can lie outside its gaps, if a leader's clock was wrong
- [audit-hides-changes-after-clock-step](audit-hides-changes-after-clock-step.md): After the leader's clock was behind, the audit trail omitted or deleted changes whose times were right
- [audit-omits-tokens](audit-omits-tokens.md): The audit trail did not tell who issued a token, so one operator could act under another's name
- [auto-prefix-ends-all-input-controllers](auto-prefix-ends-all-input-controllers.md): One `cidr6: auto` ended all input controllers, and again at each start
- [backup-carries-adoption](backup-carries-adoption.md): A restored cluster took switches over with no `tern adopt`
- [backup-ends-every-input-controller](backup-ends-every-input-controller.md): One backup ran all three input controllers out of memory
- [backup-never-gives-up](backup-never-gives-up.md): `tern backup` starts again without end if each download is cut
- [blank-file-is-pruned](blank-file-is-pruned.md): `--prune` deleted what a blank file had described
- [blank-tenants-opens-network](blank-tenants-opens-network.md): A blank `tenants:` opened a private external network to every tenant
- [brief-silence-gives-504](brief-silence-gives-504.md): A member that heard no peer for 100 ms gave up its changes
- [broadcast-stalls-all-tenants](broadcast-stalls-all-tenants.md): One tenant with broadcast stopped all installs for up to a minute
- [bulk-lane-outruns-admission](bulk-lane-outruns-admission.md): One tenant's large parts made another's changes take 13 s, with no 429
- [bursts-of-checks-down-sound-members](bursts-of-checks-down-sound-members.md): Near its limit of checks, a hypervisor saves sound members as down
- [busy-replica-reports-old-status](busy-replica-reports-old-status.md): A busy chassis controller went on saying that it served switches that it had handed back
- [busy-switch-settles-no-key](busy-switch-settles-no-key.md): While some switch was always a little behind, no internal key was freed
- [busy-takeover-darkens-guests](busy-takeover-darkens-guests.md): Guests lost packets for a moment when a busy switch was taken over from 0.3.0
- [calling-card-stops-the-upgrade](calling-card-stops-the-upgrade.md): A longer calling card stopped the upgrade from 0.7.0
- [capital-ids-lose-rules](capital-ids-lose-rules.md): A rule that named its group in capitals never reached Tern
- [certs-overwrites-authority-key](certs-overwrites-authority-key.md): `tern certs` overwrote the authority's key if `ca.pem` was missing
- [certs-passes-void-certificate](certs-passes-void-certificate.md): `tern certs` said that a node had its certificate, though that was void
- [change-of-members-hides-the-loss](change-of-members-hides-the-loss.md): A change of members at a lost entry's index hides the loss
- [check-fails-after-forced-recovery](check-fails-after-forced-recovery.md): `tern check` and `tern load` failed after any recovery
- [check-misses-lost-ipv6](check-misses-lost-ipv6.md): The check before the move from OVN missed IPv6 that would end
- [check-misses-unrecorded-history](check-misses-unrecorded-history.md): `tern check` reported broken promises after two recoveries with nothing recorded between them
- [checker-excuses-any-refusal](checker-excuses-any-refusal.md): The checker started a change's 10 s again at any 429 or 503
- [chunked-retry-outlives-its-key](chunked-retry-outlives-its-key.md): A chunked or long retry could outlive its key, and was applied again
- [chunked-uploads-share-one-room](chunked-uploads-share-one-room.md): One tenant's chunked uploads got everyone's chunked changes refused
- [cleared-gateway-cuts-off-router](cleared-gateway-cuts-off-router.md): Clearing one Neutron subnet's gateway cut its whole router off from the outside
- [clock-ahead-erases-audit-trail](clock-ahead-erases-audit-trail.md): A clock that was far ahead for 10 s erased the audit trail
- [clock-behind-repeats-history](clock-behind-repeats-history.md): With the clock five minutes behind, a second recovery repeated the lost history's numbers
- [cold-copies-hide-the-loss](cold-copies-hide-the-loss.md): Old copies of disks that run on before a witness is in reach can hide their loss for good
- [cold-senders-cost-a-second-load](cold-senders-cost-a-second-load.md): A logical replica that started before the input controllers loaded twice
- [command-overrides-its-deadline](command-overrides-its-deadline.md): A command that was frozen saved its change twice
- [command-succeeds-in-vain](command-succeeds-in-vain.md): `tern adopt NAME --from`, and an `apply` that went on, exited with 0 in vain
- [commands-list-nothing-for-an-abridged-answer](commands-list-nothing-for-an-abridged-answer.md): `apply` and `drain` list no resources if the answer has none
- [confirmed-release-waits-for-dead-switch](confirmed-release-waits-for-dead-switch.md): A release that a switch had confirmed waited for good if that switch then died
- [contested-association-believes-a-new-gateway](contested-association-believes-a-new-gateway.md): A revoked SCTP association went on after a migration and a later failover
- [contested-connection-loses-errors](contested-connection-loses-errors.md): A TCP connection that both switches had forgotten lost its ICMP errors
- [contested-flow-passes-revoked-errors](contested-flow-passes-revoked-errors.md): A contested flow passed ICMP errors after its rule was revoked
- [controller-starts-with-wrong-key](controller-starts-with-wrong-key.md): A controller started with a key that was not its certificate's
- [copy-that-grows-hides-the-loss](copy-that-grows-hides-the-loss.md): An old copy whose members are changed before a witness is in reach can hide its loss
- [crash-loop-is-never-replaced](crash-loop-is-never-replaced.md): A node that crashes in a loop keeps its shards
- [crashed-client-cannot-reconnect-from-its-port](crashed-client-cannot-reconnect-from-its-port.md): A crashed client could not connect again from the same port
- [crashing-tier-halts-no-upgrade](crashing-tier-halts-no-upgrade.md): Beside 0.7.0, a new tier that died did not halt the waves
- [crossed-announcements-leave-no-owner](crossed-announcements-leave-no-owner.md): Two announcements at once left a shared address with no owner
- [cut-driver-hides-dead-agent](cut-driver-hides-dead-agent.md): An input controller that did not hear a switch's driver showed none of that switch's trouble
- [cut-fragments-count-twice](cut-fragments-count-twice.md): A fragment that was cut for an unfiltered port was counted whole and in pieces
- [cut-off-gateway-darkens-provider-guests](cut-off-gateway-darkens-provider-guests.md): A cut-off gateway hides the addresses that it lost from its provider guests
- [cut-off-gateway-serves-a-lost-prefix](cut-off-gateway-serves-a-lost-prefix.md): After a restore, a cut-off gateway went on serving an IPv6 prefix that another tenant had
- [cut-off-gateway-serves-moved-addresses](cut-off-gateway-serves-moved-addresses.md): A gateway that was cut off from the controllers went on serving addresses that had moved
- [cut-off-leader-skips-all-waves](cut-off-leader-skips-all-waves.md): One cut line gave every switch the new rules at once
- [cut-off-member-holds-a-wait-too-long](cut-off-member-holds-a-wait-too-long.md): A member that was cut off held a wait for 9 s, and not for 5
- [cut-off-member-holds-its-waits](cut-off-member-holds-its-waits.md): An input controller that is cut off holds its waiting clients until their timeout
- [cut-off-member-says-port-is-down](cut-off-member-says-port-is-down.md): A cut-off or paused member ended `wait=up` with `up: false`, also for a revoked token
- [cut-off-replica-counts-as-spare](cut-off-replica-counts-as-spare.md): The status counted on controllers whose links were cut
- [cut-off-shard-gets-all-refused](cut-off-shard-gets-all-refused.md): A chassis shard that had lost only the logical layer got every tenant refused
- [cut-zone-gets-many-refused](cut-zone-gets-many-refused.md): In a region, a zone that is cut off costs 7 s and many 429s
- [damage-in-mid-offer-stops-the-leader](damage-in-mid-offer-stops-the-leader.md): Damage to a snapshot's list in the middle of an offer stops the leader
- [damaged-audit-file-shows-no-gap](damaged-audit-file-shows-no-gap.md): A damaged audit file ends the trail, and no gap is listed
- [damaged-part-is-linked-into-later-snapshots](damaged-part-is-linked-into-later-snapshots.md): A damaged part of a snapshot is linked into later snapshots
- [damaged-sole-member-goes-back](damaged-sole-member-goes-back.md): A sole member serves a log that was cut at damage
- [database-reset-stops-delivery](database-reset-stops-delivery.md): After a reset of the database's machine, no change reached Tern
- [dead-forwarding-is-not-in-error](dead-forwarding-is-not-in-error.md): Under Neutron, some dead port forwardings were not in ERROR
- [dead-gateway-never-replaced](dead-gateway-never-replaced.md): A dead gateway was never replaced if its tenants were large
- [dead-hypervisor-stops-outside-addresses](dead-hypervisor-stops-outside-addresses.md): After an upgrade from 0.4.0, one dead hypervisor stopped every allocation of an outside address
- [dead-members-step-comes-back](dead-members-step-comes-back.md): A step that a member had filed as it died undid a later halt, or the end of the rollout
- [dead-names-delay-a-sound-switch](dead-names-delay-a-sound-switch.md): Dead switches' names kept a sound switch empty
- [dead-new-logical-layer-reads-as-installing](dead-new-logical-layer-reads-as-installing.md): In mid-upgrade, the status missed a dead new logical layer until a change was late
- [dead-new-tier-pages-nobody](dead-new-tier-pages-nobody.md): In the middle of an upgrade, a dead shard of the new tier paged nobody
- [dead-switch-moves-shards](dead-switch-moves-shards.md): A dead switch makes a sound chassis node count as stalled
- [deaf-input-admits-everything](deaf-input-admits-everything.md): An input controller that heard no chassis controller admitted changes without limit
- [deaf-input-silences-alerts](deaf-input-silences-alerts.md): One input controller that heard no chassis controller silenced the alerts on switches
- [deaf-leader-keeps-dead-gateway](deaf-leader-keeps-dead-gateway.md): A dead gateway was never replaced while the leader heard no chassis controller
- [deaf-member-speaks-of-installs](deaf-member-speaks-of-installs.md): A member that heard no chassis controller called a lost change installed, and withheld second events
- [deaf-tier-gets-every-switch](deaf-tier-gets-every-switch.md): A new tier that could install nothing passed every wave
- [death-in-a-replacement-stops-elections](death-in-a-replacement-stops-elections.md): The leader's death in the middle of a replacement stops all changes
- [decomposed-name-is-not-found](decomposed-name-is-not-found.md): A name was written, and not found at the same URL
- [deferred-change-misses-its-verdict](deferred-change-misses-its-verdict.md): At a controller that was behind, deferred changes got no turn, and were refused after 4.1 s
- [delete-by-file-ignores-revision](delete-by-file-ignores-revision.md): `tern delete -f` deleted what had changed since its `revision`
- [delete-ignores-revision](delete-ignores-revision.md): A delete ignored a stale `revision`
- [deleted-address-groups-rule-stays](deleted-address-groups-rule-stays.md): A rule that went with its address group stayed in Tern
- [deleted-floating-ip-keeps-forwarding](deleted-floating-ip-keeps-forwarding.md): A deleted floating IP went on forwarding, and took the next project's callers
- [deleted-router-keeps-its-address](deleted-router-keeps-its-address.md): Under Neutron, a deleted router could keep its outside address
- [deleted-switch-blocks-adopt](deleted-switch-blocks-adopt.md): A deleted switch in a backup made `tern adopt --all` adopt nothing, and was never emptied
- [detached-subnet-stays-routed](detached-subnet-stays-routed.md): With a full quota of routers, a detached subnet stayed on its router
- [diff-hides-icmp-type](diff-hides-icmp-type.md): `--diff` hid that an ICMP rule was widened
- [diff-hides-replaced-tenant](diff-hides-replaced-tenant.md): `--diff` hid that a tenant would be deleted and made again
- [diff-hides-rule-family](diff-hides-rule-family.md): `--diff` and `get` printed an IPv6 rule as the IPv4 one
- [diff-refuses-large-export](diff-refuses-large-export.md): `apply --diff` refused a large export that `apply` then saved
- [disabled-external-network-keeps-forwarding](disabled-external-network-keeps-forwarding.md): An external network or a floating IP's port kept forwarding with `admin_state_up=false`
- [disabled-vlan-network-is-still-routed](disabled-vlan-network-is-still-routed.md): Under Neutron, a disabled VLAN network was still routed
- [disabling-file-drops-sparing](disabling-file-drops-sparing.md): A file that disabled one running port could cut off others with no `--force`
- [distant-probe-never-redials](distant-probe-never-redials.md): With TLS and distant zones, a short cut ended healing for good
- [dns-answers-are-lost-or-wrong](dns-answers-are-lost-or-wrong.md): Three kinds of DNS answer are lost or wrong
- [dotted-ipv6-gets-500](dotted-ipv6-gets-500.md): An IPv6 address with a dotted end got a 500
- [drain-ends-migration-early](drain-ends-migration-early.md): `drain` cut off a migrating guest, with no `--force`
- [drain-leaves-only-a-cut-replica](drain-leaves-only-a-cut-replica.md): A drain leaves a shard to a replica that reaches no switch
- [drain-prints-a-move-that-is-none](drain-prints-a-move-that-is-none.md): `drain --force` prints a cancelled migration as a move
- [drain-unguarded-in-mid-upgrade](drain-unguarded-in-mid-upgrade.md): In an upgrade, a command cut off a running guest with no `--force`, and `drain` called a busy switch empty
- [drained-switch-still-relays](drained-switch-still-relays.md): `tern drain` called a switch empty that still relayed for a migrated port
- [driver-believes-a-stranger](driver-believes-a-stranger.md): The Neutron driver took a stranger's JSON for Tern's answer
- [dropped-offer-leaves-member-behind](dropped-offer-leaves-member-behind.md): A restarted member stayed behind for good after a failed copy of a snapshot
- [dry-run-recounts-a-switch](dry-run-recounts-a-switch.md): A dry run that deleted a switch and put it again counted all its base rules twice
- [dry-run-shows-balancers-to-compute-token](dry-run-shows-balancers-to-compute-token.md): A compute token could read any tenant's balancers
- [dual-stack-balancer-is-undercounted](dual-stack-balancer-is-undercounted.md): The limits counted too few rules for a balancer with IPv6
- [duties-fail-in-silence](duties-fail-in-silence.md): A duty that failed said nothing, and one that hung stopped for good
- [early-adopt-reports-success](early-adopt-reports-success.md): `adopt --all --wait` exited with 0, having adopted nothing
- [early-end-of-migration-needs-no-force](early-end-of-migration-needs-no-force.md): Ending a migration too early cut off a running guest, with no `--force`
- [edit-deletes-a-spared-port](edit-deletes-a-spared-port.md): After a restore of Neutron, an operator's edit deleted a port that the comparison had spared
- [edit-in-a-handover-goes-unreported](edit-in-a-handover-goes-unreported.md): After a handover, a chassis replica could be deaf to edits by hand on one switch
- [edit-in-takeover-goes-unreported](edit-in-takeover-goes-unreported.md): An edit by hand during a takeover went unreported for 8.7 s
- [edit-under-load-raises-no-alert](edit-under-load-raises-no-alert.md): Edits by hand were repaired with no alert and no line in the log
- [either-tier-calls-a-change-installed](either-tier-calls-a-change-installed.md): In a rollout, the release that had nothing to write called a change installed
- [emptied-switch-counts-as-installed-once-silent](emptied-switch-counts-as-installed-once-silent.md): A switch that was known to be empty counted as installed again once it fell silent
- [empty-event-says-all-installed](empty-event-says-all-installed.md): A tenant's event said that everything was installed, while its own change was not
- [ends-of-a-replacement-can-miss-each-other](ends-of-a-replacement-can-miss-each-other.md): A loss of power in a replacement still stopped the cluster if neither end's disk named the other
- [errors-miss-a-connection-picked-up-from-fragments](errors-miss-a-connection-picked-up-from-fragments.md): ICMP errors for a server were judged as for port 0, if its switch picked the connection up from fragments
- [errors-miss-servers-with-narrow-rules](errors-miss-servers-with-narrow-rules.md): ICMP errors did not reach a server whose ingress rule named a protocol or a port
- [evidence-of-old-disks-is-forgotten](evidence-of-old-disks-is-forgotten.md): A restart of the input controllers erased the evidence that their disks were old
- [expired-lower-layers-count-as-installing](expired-lower-layers-count-as-installing.md): With expired certificates in the lower layers, the status said `installing: true`
- [export-cannot-rebuild-tenant](export-cannot-rebuild-tenant.md): An export of a legal state could not make its tenant again
- [export-fails-on-its-own-parts](export-fails-on-its-own-parts.md): An edited export was refused halfway, for what its own first part had changed
- [export-puts-back-a-cleared-field](export-puts-back-a-cleared-field.md): A large export put back what somebody else had just removed
- [export-rerun-is-refused](export-rerun-is-refused.md): The advised rerun of a large export got 412
- [export-with-emoji-crashes-apply](export-with-emoji-crashes-apply.md): `apply` crashed on Tern's own export
- [external-network-deleted-beside-lost-rules](external-network-deleted-beside-lost-rules.md): After a restore, an external network's deletion read as installed while its gateway held lost rules
- [failed-wait-gives-anothers-key](failed-wait-gives-anothers-key.md): After exit 4, `apply --wait` could give a key that was not its change's
- [failing-resolver-is-never-left](failing-resolver-is-never-left.md): A resolver that answers SERVFAIL is never left for a sound one
- [failover-while-agent-is-down-stays-dark](failover-while-agent-is-down-stays-dark.md): A shared address that moved while the agent was away stayed dark
- [feeder-takes-an-index-for-a-name](feeder-takes-an-index-for-a-name.md): A tap called `if9` gets the packets of the guest whose device has the index 9
- [finished-migrations-reviews-only-the-first](finished-migrations-reviews-only-the-first.md): A hundred migrations that waited for a dead switch kept all others from ending for a minute
- [first-boot-finds-no-database](first-boot-finds-no-database.md): With Nova set up by the manual, the first boot failed
- [first-changes-meet-no-budget](first-changes-meet-no-budget.md): A cluster that had just started admitted large changes without limit
- [first-plug-switches-datapath](first-plug-switches-datapath.md): Nova moved a user-space bridge to the kernel's datapath
- [flipped-bit-drops-saved-change](flipped-bit-drops-saved-change.md): One flipped bit in the log's last record passed for an interrupted write
- [flipped-bit-in-snapshot-list](flipped-bit-in-snapshot-list.md): One bit in the leader's list of its snapshot stops all members
- [floating-connection-dies-after-failover-and-migration](floating-connection-dies-after-failover-and-migration.md): A connection through a floating IP died at a migration that followed a failover
- [floating-ip-dark-after-address-change](floating-ip-dark-after-address-change.md): A floating IP's flows died for good when its port's address changed
- [floating-ip-is-active-without-uplink](floating-ip-is-active-without-uplink.md): A floating IP read ACTIVE although no gateway had an uplink
- [floating-ip-without-a-way-out](floating-ip-without-a-way-out.md): A floating IP let packets in after its router had lost its way out
- [floating-ip-without-an-interface](floating-ip-without-an-interface.md): A floating IP was `ACTIVE`, or accepted, though no interface led to its port
- [floating-ips-not-counted](floating-ips-not-counted.md): Floating IPs' rules were never counted against their gateway
- [flood-behind-the-bulk-lane-is-refused-late](flood-behind-the-bulk-lane-is-refused-late.md): In an overload, a controller that had room took 4.5 s to refuse
- [flood-near-capacity-is-refused-late](flood-near-capacity-is-refused-late.md): A flood near the capacity had over 1% of its refusals come late
- [flood-stops-other-tenants-new-flows](flood-stops-other-tenants-new-flows.md): On the kernel datapath, one guest's flood stops other tenants' new flows
- [flow-outlives-its-floating-ip](flow-outlives-its-floating-ip.md): A guest with no egress rule went on through its router's address when its floating IP was deleted
- [flows-of-a-pair-pass-to-its-heir](flows-of-a-pair-pass-to-its-heir.md): Flows from an address pair passed to a port's next instance
- [followers-cover-the-evidence](followers-cover-the-evidence.md): Followers overwrite the receipts that refute their log
- [forced-drain-leaves-arriving-port](forced-drain-leaves-arriving-port.md): `drain --force` left a port that was migrating to the switch, and exited with 0
- [forged-claim-shuts-a-router](forged-claim-shuts-a-router.md): One forged frame on an external network shut a router
- [forged-source-passes-closed-group](forged-source-passes-closed-group.md): A forged source from outside took datagrams through a closed group
- [forgotten-claim-darkens-shared-address](forgotten-claim-darkens-shared-address.md): A port that held a shared address with no claim on record went dark
- [former-cluster-takes-the-lower-layers-back](former-cluster-takes-the-lower-layers-back.md): After a restore onto other machines, the former cluster takes the lower layers back
- [forwarding-test-loses-count](forwarding-test-loses-count.md): The forwarding test lost count of its frames, and failed with more seeds
- [founder-killed-in-its-catch-up-does-not-start](founder-killed-in-its-catch-up-does-not-start.md): A wiped founder that is killed early in its catch-up does not start again
- [fragment-bursts-pass-closed-groups](fragment-bursts-pass-closed-groups.md): Bursts of fragments passed any security group
- [fragmented-replies-turn-floating-flow](fragmented-replies-turn-floating-flow.md): Replies in fragments turned a floating IP's flow round at a failover
- [fragments-hide-a-tcp-servers-port](fragments-hide-a-tcp-servers-port.md): A TCP server that first spoke in fragments was taken for the opener
- [fragments-lost-between-floating-ips](fragments-lost-between-floating-ips.md): Large datagrams between two addresses of one gateway were lost if the external network had the smaller MTU
- [fragments-lost-for-guest-on-gateway](fragments-lost-for-guest-on-gateway.md): A guest on its gateway got no fragmented datagram from outside
- [fragments-open-closed-ports](fragments-open-closed-ports.md): Fragmented UDP passed between two ports that let nothing in
- [fragments-reach-udp-port-68](fragments-reach-udp-port-68.md): A port with anti-spoofing reaches UDP port 68 in fragments
- [free-ports-are-another-clusters](free-ports-are-another-clusters.md): `--base-port 0` chose ports of a running cluster
- [full-answers-say-retry-in-a-second](full-answers-say-retry-in-a-second.md): The 429 for a full room of kept answers said to retry in a second, for ten minutes
- [full-connection-table-stays-full](full-connection-table-stays-full.md): A guest that filled the connection table shut other tenants out for days
- [full-disk-export-succeeds](full-disk-export-succeeds.md): Half an export, or a rotation that lost its new token, exited with 0
- [full-disk-names-no-folder](full-disk-names-no-folder.md): A member that a full disk stops does not always name its folder
- [full-disk-stops-a-copying-member](full-disk-stops-a-copying-member.md): An input controller exited if its disk filled while it copied a snapshot
- [full-disk-stops-an-input-controller](full-disk-stops-an-input-controller.md): An input controller exited on a full disk, and could not start again
- [full-disks-read-as-saving](full-disks-read-as-saving.md): `TernNotSaving` was silent while full disks refused every change
- [full-disks-refuse-revocations](full-disks-refuse-revocations.md): With full disks, most revocations were refused, and some grants passed
- [full-log-pipe-blocks-exit](full-log-pipe-blocks-exit.md): A controller that runs out of memory does not exit while nobody reads its output
- [full-tenant-cannot-delete-by-file](full-tenant-cannot-delete-by-file.md): A tenant whose kept answers were full could not delete by file
- [full-zone-leaves-shards-single](full-zone-leaves-shards-single.md): Shards stay single when one zone has one node left
- [gateway-asks-for-idle-neighbours](gateway-asks-for-idle-neighbours.md): A gateway asked for idle neighbours by ARP for an hour
- [gateway-cuts-fragments-too-small](gateway-cuts-fragments-too-small.md): A gateway cut fragments too small to pass
- [gateway-obeys-its-own-notice](gateway-obeys-its-own-notice.md): A gateway whose agent was down during a restore shut its own router
- [gateway-takes-a-neighbours-reply-for-a-call](gateway-takes-a-neighbours-reply-for-a-call.md): A flow between two floating IPs that is first answered after a failover gets only that answer
- [gateway-that-cannot-serve-a-vlan-is-kept](gateway-that-cannot-serve-a-vlan-is-kept.md): A gateway that cannot serve a VLAN keeps its tenants
- [gateway-with-dead-uplink-is-not-replaced](gateway-with-dead-uplink-is-not-replaced.md): A gateway whose uplink had lost its link kept its tenants
- [gateway-without-agent-takes-tenants-back](gateway-without-agent-takes-tenants-back.md): Tenants were moved back to a gateway that had no agent
- [generated-client-closes-an-open-network](generated-client-closes-an-open-network.md): A generated Java client that writes an open network back closes it
- [generated-patch-changes-other-fields](generated-patch-changes-other-fields.md): A generated client's patch changed fields that its caller had not named
- [get-all-by-label-omits-tenant](get-all-by-label-omits-tenant.md): `get all -l` left out a tenant that had the label
- [giant-tables-stay-unchecked](giant-tables-stay-unchecked.md): After a takeover, an edit to one of many giant tables was repaired late
- [given-up-newcomer-stops-power-on](given-up-newcomer-stops-power-on.md): A newcomer that never joined stopped the cluster at a later loss of power
- [given-up-tier-stays-in-the-file](given-up-tier-stays-in-the-file.md): After a release was given up, `tern certs` acted on the wrong tier
- [gone-heir-holds-up-changes](gone-heir-holds-up-changes.md): A gone switch held up older changes for good, if it had been registered again
- [graceful-restart-seals-saved-rules](graceful-restart-seals-saved-rules.md): After `ovs-ctl restart`, guests always wait for a controller
- [group-is-installed-before-its-repeat](group-is-installed-before-its-repeat.md): A group read as installed while a change in it did not
- [group-is-read-without-barrier](group-is-read-without-barrier.md): A member with no majority told how a group stands from its old state
- [growth-leaves-no-receipt](growth-leaves-no-receipt.md): A change of members leaves no receipt
- [guarded-comparison-deletes](guarded-comparison-deletes.md): A comparison that said it deleted nothing deleted a router and a group
- [guarded-port-can-serve-dhcp](guarded-port-can-serve-dhcp.md): A port with anti-spoofing can answer an open port's DHCP
- [guests-arp-shuts-out-another-router](guests-arp-shuts-out-another-router.md): A guest's ARP replies shut another tenant's router out of the agent
- [guests-benchmark-ends-its-record-early](guests-benchmark-ends-its-record-early.md): `tern bench --guests` failed its own check
- [hairpin-from-service-port-goes-dark](hairpin-from-service-port-goes-dark.md): A member that called its UDP balancer from the service's port went dark
- [half-cut-shard-gets-all-refused](half-cut-shard-gets-all-refused.md): A chassis shard whose only logical controller is cut off gets every tenant refused
- [half-made-feeder-stays](half-made-feeder-stays.md): A feeder that an agent left half made stays for ever if the agent's files are lost
- [halt-is-confirmed-but-waves-go-on](halt-is-confirmed-but-waves-go-on.md): A halt that no other member had heard got a 200
- [healed-partition-darkens-shared-address](healed-partition-darkens-shared-address.md): A shared address went dark when its backup's partition healed
- [heir-at-same-address-blocks-node-add](heir-at-same-address-blocks-node-add.md): An input controller at a removed one's address blocks every new node
- [heir-drops-what-its-switches-missed](heir-drops-what-its-switches-missed.md): An heir that had loaded quickly read tables before it wrote them
- [heir-never-follows-new-map](heir-never-follows-new-map.md): An heir keeps the map of a leader that it no longer hears
- [heirs-fragmented-replies-never-arrive](heirs-fragmented-replies-never-arrive.md): Fragmented replies never arrived after a server's address passed to a new port
- [held-addresses-are-misreported](held-addresses-are-misreported.md): `tern addresses` was wrong about a segment's held addresses
- [hint-names-external-network](hint-names-external-network.md): A refusal told a tenant the name of an external network
- [holder-waits-for-owners-silence](holder-waits-for-owners-silence.md): A guest that alone answered for a shared address stayed dark for 4 s after its switch had been away
- [holder-waits-for-the-next-claim](holder-waits-for-the-next-claim.md): A guest that had answered for a shared address stayed dark until the owner's next claim
- [hopopt-allows-everything](hopopt-allows-everything.md): A rule for `hopopt` allowed every protocol
- [hung-redial-delays-failover](hung-redial-delays-failover.md): A gateway that restarted at once and then hung was replaced only after 7 s
- [hung-switches-stall-others](hung-switches-stall-others.md): When most switches hung, tenants on the healthy ones were refused for 6 s
- [idle-cluster-without-logical-layer-pages-nobody](idle-cluster-without-logical-layer-pages-nobody.md): With every logical controller dead in an idle cluster, `TernNotInstalling` was silent
- [idle-connection-turns-round](idle-connection-turns-round.md): An idle TCP connection was turned round when both switches had forgotten it
- [idle-gateway-goes-dark-with-its-agent](idle-gateway-goes-dark-with-its-agent.md): A gateway that had sent nothing yet went dark when its agent stopped
- [idle-write-beside-addition-undoes-lost-one](idle-write-beside-addition-undoes-lost-one.md): After a restore, a write that undid a lost one read as installed if its change also added something
- [in-parts-deletes-what-it-put](in-parts-deletes-what-it-put.md): `apply --in-parts` deleted a tenant and the ports that its file put, and exited with 0
- [in-parts-gives-away-pinned-address](in-parts-gives-away-pinned-address.md): `apply --in-parts` gave one port the address that a later one named
- [in-parts-repeat-applies-twice](in-parts-repeat-applies-twice.md): The advised repeat of `apply --in-parts` applied every part again
- [installed-is-forgotten-at-chassis-restart](installed-is-forgotten-at-chassis-restart.md): After a restart of the chassis controllers, an installed change read as not installed
- [interface-ids-with-one-mark](interface-ids-with-one-mark.md): Two ports could have interface ids that rules cannot tell apart
- [internal-device-reads-as-up](internal-device-reads-as-up.md): An internal device that was set down read as up
- [ipv6-errors-go-by-their-source](ipv6-errors-go-by-their-source.md): An IPv6 error for a server is not judged exactly as its connection
- [ipv6-flood-depends-on-another-tenant](ipv6-flood-depends-on-another-tenant.md): An open port's IPv6 reaches another switch only if some tenant has IPv6 there
- [ipv6-host-is-called-missing](ipv6-host-is-called-missing.md): Nothing worked on a management network with only IPv6
- [ipv6-misses-failover-after-new-address](ipv6-misses-failover-after-new-address.md): IPv6 misses a failover that follows a router's new address
- [kept-answer-ends-inputs](kept-answer-ends-inputs.md): One tenant's long answer, kept for its key, ends the input controllers
- [kept-answers-outgrow-a-small-heap](kept-answers-outgrow-a-small-heap.md): The room for kept answers did not shrink with the heap
- [kernel-drops-errors-to-the-outside](kernel-drops-errors-to-the-outside.md): On the kernel datapath, ICMP errors about a connection to the outside never left
- [kernel-loses-errors-for-a-remote-cidr](kernel-loses-errors-for-a-remote-cidr.md): On the kernel datapath, an ICMP error did not reach a server that lets an outside client in by `remote_cidr`
- [kernel-test-kills-a-process-of-the-host](kernel-test-kills-a-process-of-the-host.md): A test on the kernel datapath could end an unrelated process of the host
- [kernel-translates-no-reply-that-came-first](kernel-translates-no-reply-that-came-first.md): On the kernel, a server that had forgotten lost its answers through a new gateway
- [labels-have-no-bound](labels-have-no-bound.md): One tenant's labels could fill the heap, and all tenants' could outgrow a snapshot's block
- [lagging-member-shows-status-to-revoked-token](lagging-member-shows-status-to-revoked-token.md): A lagging member showed the status to a revoked token
- [lagging-sender-loses-shared-address-in-migration](lagging-sender-loses-shared-address-in-migration.md): A migration's end lost packets to a shared address
- [lane-flood-refuses-other-large-tenants](lane-flood-refuses-other-large-tenants.md): An operator's burst for one busy tenant can get another tenant refused
- [large-answers-starve-neighbour](large-answers-starve-neighbour.md): A guest's large DNS answers starve another tenant
- [large-gateway-ping-dropped-by-icmp-type](large-gateway-ping-dropped-by-icmp-type.md): A large ping to the gateway failed under a rule with an ICMP type
- [large-group-stops-second-events](large-group-stops-second-events.md): A large group, or outages that overlapped, stopped second events
- [large-packets-vanish-between-networks](large-packets-vanish-between-networks.md): Large packets vanish between a tenant's networks whose MTUs differ
- [large-ping-ends-the-agent](large-ping-ends-the-agent.md): One large ping ends a gateway's agent
- [last-live-node-is-drained](last-live-node-is-drained.md): The last live node gives its shards to a dead one
- [last-moment-of-log-is-lost-unseen](last-moment-of-log-is-lost-unseen.md): A disk that lost the last 0.1 s of its log in a power loss did not count as damaged
- [last-network-takes-quota-along](last-network-takes-quota-along.md): A project shed its quota by deleting its last network
- [last-sharer-gets-nothing](last-sharer-gets-nothing.md): The only port that listed an address got none of its packets
- [late-answer-steals-pin](late-answer-steals-pin.md): A stalled member's late answer took connections from a sound one
- [late-changes-lose-their-second-event](late-changes-lose-their-second-event.md): With many tenants held up, late changes lost their second event, or it waited for a stranger's switch
- [late-fragments-end-an-heirs-flows](late-fragments-end-an-heirs-flows.md): Late fragments for a former port ended its heir's flows through the router's address
- [late-news-hides-switches-behind](late-news-hides-switches-behind.md): An input controller that had just learned of an old change omitted the switches that lacked it
- [late-replica-strikes-out-a-replugged-port](late-replica-strikes-out-a-replugged-port.md): A chassis controller on a lossy line can take a port out for a moment just after it is plugged in again
- [late-sharer-gets-owners-packets](late-sharer-gets-owners-packets.md): A port that joined a shared address got all of the owner's packets
- [late-switch-is-never-upgraded](late-switch-is-never-upgraded.md): A switch that was away during an upgrade from 0.7.0 got no more changes
- [late-try-outlives-its-key](late-try-outlives-its-key.md): A try that arrives after its key has expired saves its change again
- [leader-cannot-be-replaced](leader-cannot-be-replaced.md): The manual's replacement of an input controller failed if that one led
- [leader-with-hung-disk-goes-on-leading](leader-with-hung-disk-goes-on-leading.md): A leader whose disk hangs goes on leading a quiet cluster
- [leaver-blocks-elections](leaver-blocks-elections.md): One crash in the removal of a member can end elections for good
- [left-over-fragments-join-a-shared-address](left-over-fragments-join-a-shared-address.md): In user space, any tenant's fragments could reach a port that shares an address
- [level-waits-for-replacement](level-waits-for-replacement.md): After an input controller was replaced in mid-upgrade, the feature level never rose
- [limit-of-rules-leaves-out-a-switchs-own](limit-of-rules-leaves-out-a-switchs-own.md): The limit of a tenant's rules on a switch left out that switch's own, and another limit stopped migrations
- [limit-removed-by-tc-stays-off](limit-removed-by-tc-stays-off.md): A limit that is removed with tc stays off
- [limited-port-stalls-its-hypervisor](limited-port-stalls-its-hypervisor.md): In user space, one port's limit drops other tenants' packets
- [limited-port-stops-others-names](limited-port-stops-others-names.md): One port's limit stops other tenants' DNS
- [listener-is-lost-at-boot](listener-is-lost-at-boot.md): A hypervisor whose address came after Open vSwitch stayed empty
- [living-switch-is-called-deleted](living-switch-is-called-deleted.md): After its datapath id was corrected, the status called a living switch deleted
- [loading-leader-hands-over](loading-leader-hands-over.md): A leader that is loading a large snapshot can hand over needlessly
- [local-switch-taken-for-the-kernels](local-switch-taken-for-the-kernels.md): On a local cluster's switches, a peer reached all of a guest's SCTP ports
- [local-upgrade-empties-switches](local-upgrade-empties-switches.md): `tern upgrade` emptied every switch of a local cluster
- [logical-heir-dials-replaced-inputs](logical-heir-dials-replaced-inputs.md): After the input controllers were replaced, no logical shard can move or heal
- [logical-histories-keep-more-than-they-count](logical-histories-keep-more-than-they-count.md): A tenant could run both logical replicas out of memory
- [long-answers-end-an-input-controller](long-answers-end-an-input-controller.md): One dry run could run an input controller out of memory
- [long-changes-kept-answer-precedes-its-receipt](long-changes-kept-answer-precedes-its-receipt.md): A long change's kept answer can precede its receipt
- [long-labels-block-a-revert](long-labels-block-a-revert.md): A revert of 8,000 ports with long labels was too large, though its dry run passed
- [long-lease-leaves-busybox-without-address](long-lease-leaves-busybox-without-address.md): A long lease leaves BusyBox's client with no address
- [long-names-kill-inputs](long-names-kill-inputs.md): One change to a tenant with very long names ends the input controllers
- [long-pause-applies-change-again](long-pause-applies-change-again.md): A member that was paused for 11 minutes applied a retried change again
- [long-read-keeps-reverts-out](long-read-keeps-reverts-out.md): One tenant's read of the past kept other tenants' reverts out
- [long-revocation-waits-for-room](long-revocation-waits-for-room.md): A tenant that has filled twice its room for kept answers cannot take a rule from a large group
- [long-switch-name-fits-no-certificate](long-switch-name-fits-no-certificate.md): `tern certs` refused a long name of a switch with a library's words
- [lossy-replica-sets-up-back](lossy-replica-sets-up-back.md): A chassis controller on a lossy line can set a port's `up` back for a moment
- [lost-change-waits-for-adoption](lost-change-waits-for-adoption.md): The steps of a restore did not say that some lost changes must wait for the adoption
- [lost-fail-mode-joins-tenants](lost-fail-mode-joins-tenants.md): Tenants reached each other when a bridge's `fail_mode` was changed
- [lost-gateway-keeps-an-address](lost-gateway-keeps-an-address.md): After a restore, a gateway that the backup did not list kept serving an address that another tenant got
- [lost-outside-address-goes-to-another-tenant](lost-outside-address-goes-to-another-tenant.md): After a restore, a lost floating IP went to another tenant while its gateway still served the first
- [lost-revision-revives-deleted-port](lost-revision-revives-deleted-port.md): After a restore, a write with a lost write's revision made a deleted port again
- [lower-layers-forget-new-inputs](lower-layers-forget-new-inputs.md): The lower layers forgot new input controllers, and did not follow one that had moved
- [lower-layers-miss-new-input](lower-layers-miss-new-input.md): Saved changes were not installed once the logical controllers knew no living input controller
- [mac-spelling-cuts-off-guest](mac-spelling-cuts-off-guest.md): A pair's MAC in another spelling disabled its port
- [made-up-cursor-is-saved](made-up-cursor-is-saved.md): A made-up event cursor had changes recorded as installed, and filled the input controllers' heaps
- [manual-gives-no-name-server](manual-gives-no-name-server.md): With the manual's configuration, guests got no name server
- [many-headers-fill-heap](many-headers-fill-heap.md): 1,500 connections with no token ran an input controller out of memory
- [many-refusals-delay-each-retry](many-refusals-delay-each-retry.md): Beside 200 refused ports, a floating IP was not tried again for 50 s
- [many-uplinks-fail-over-only-in-part](many-uplinks-fail-over-only-in-part.md): Of a gateway's many external networks, only the first failed over
- [member-awaits-a-lost-entry](member-awaits-a-lost-entry.md): After a shorter history began, a member can keep taking itself for behind
- [member-hears-its-own-request](member-hears-its-own-request.md): A member got its own requests back from its balancer
- [member-labels-stall-all-tenants](member-labels-stall-all-tenants.md): A burst of labels held all input controllers for 20 s
- [member-misses-growth-to-four](member-misses-growth-to-four.md): A member that failed just as the cluster grew to four did not know the new one
- [member-takes-anothers-public-prefix](member-takes-anothers-public-prefix.md): Under Neutron, a plain member could get another project's IPv6 traffic
- [member-without-dates-repeats-second-events](member-without-dates-repeats-second-events.md): Past a full cursor, an input controller that has restarted tells second events again
- [members-list-fails-with-own-token](members-list-fails-with-own-token.md): With an operator's own token, `tern members list` showed nobody once one member waited for proof
- [members-set-gives-up-on-restarting-member](members-set-gives-up-on-restarting-member.md): `members set` failed if a member crashed meanwhile
- [members-set-outlives-its-caller](members-set-outlives-its-caller.md): A change of members went on after its token was revoked, or after a later one that changed nothing
- [migrated-guest-gets-old-packets](migrated-guest-gets-old-packets.md): A guest got seconds of old packets again after a live migration
- [migrated-member-loses-udp-client](migrated-member-loses-udp-client.md): A member that spoke first after a migration lost its UDP client
- [migrated-server-stalls-in-fragments](migrated-server-stalls-in-fragments.md): After a migration, a server's large datagrams through a floating IP wait for its client
- [migrating-port-is-called-up](migrating-port-is-called-up.md): `spare_running` refused a change to a migrating port that was plugged in nowhere
- [migrating-port-sends-without-any-group](migrating-port-sends-without-any-group.md): A migrating port with no group got data out
- [migration-darkens-owner-with-a-rival](migration-darkens-owner-with-a-rival.md): After a partition, a migration darkened the holder of a shared address
- [migration-to-gateway-loses-floating-traffic](migration-to-gateway-loses-floating-traffic.md): A migration to the gateway lost other guests' traffic to the floating IP
- [migrations-end-too-slowly](migrations-end-too-slowly.md): The cluster ended at most 200 live migrations a second
- [missed-change-has-every-table-read](missed-change-has-every-table-read.md): After all chassis controllers restarted beside a large tenant, other tenants' changes passed 10 s
- [missed-prefix-stays-preferred](missed-prefix-stays-preferred.md): A prefix that changes while the agent is away stays preferred
- [modest-payer-starves-after-ten-seconds](modest-payer-starves-after-ten-seconds.md): A modest tenant whose retries were 10 s old lost its turns to younger ones
- [moved-gateway-strands-dhclient](moved-gateway-strands-dhclient.md): A new gateway cuts dhclient guests off for good
- [moved-onto-old-address](moved-onto-old-address.md): Logical controllers never dialed a moved input controller whose old address another had used
- [moved-owner-misses-shared-packets](moved-owner-misses-shared-packets.md): The owner of a shared address could miss packets just after it had moved
- [moved-provider-guest-is-dark](moved-provider-guest-is-dark.md): A provider guest that is moved stays dark until it calls out
- [moved-sole-input-is-never-heard](moved-sole-input-is-never-heard.md): After a sole input controller was replaced, saved changes never reached a switch
- [muted-port-reads-as-up](muted-port-reads-as-up.md): A port whose interface was set to `no-forward` by hand read as up
- [muted-uplink-forgotten-at-agent-restart](muted-uplink-forgotten-at-agent-restart.md): Tenants can return to a gateway whose uplink is set to `no-forward`
- [muted-uplink-keeps-its-tenants](muted-uplink-keeps-its-tenants.md): A gateway whose uplink was set to `no-forward` by hand kept its tenants
- [name-outgrows-its-limit](name-outgrows-its-limit.md): A name grew past its limit, and could then not be deleted or finish a migration
- [names-with-one-hash-stop-a-member](names-with-one-hash-stop-a-member.md): Two tenants or switches whose names had one hash stopped an input controller
- [namesake-lifts-restraints](namesake-lifts-restraints.md): A revert brought a guest back without its lock and limits, if a later port had the name
- [narrow-leader-holds-up-changes](narrow-leader-holds-up-changes.md): Behind a long change, a leader with a narrow link held up all changes
- [network-can-have-no-guest](network-can-have-no-guest.md): Neutron accepted networks on which no guest could boot
- [network-status-is-stale](network-status-is-stale.md): A network's `ERROR` for a refused group did not follow its ports
- [networkmanager-is-refused-its-offer](networkmanager-is-refused-its-offer.md): After a new gateway, Tern refused NetworkManager the lease that it had just offered
- [neutron-takes-what-disables-a-guest](neutron-takes-what-disables-a-guest.md): Neutron took two requests that Tern refuses, and the driver then disabled the guest
- [new-agent-forgets-next-hops](new-agent-forgets-next-hops.md): A new agent made its gateway ask for every next hop again
- [new-datapath-id-calls-revocation-installed](new-datapath-id-calls-revocation-installed.md): A revocation was called installed when its switch got a new datapath id
- [new-domain-disables-ports](new-domain-disables-ports.md): A new `dns_domain` in Neutron disabled running ports that had a full `dns_name`
- [new-field-breaks-stored-confirmations](new-field-breaks-stored-confirmations.md): An upgraded input controller ends on 0.6.0's file of confirmations
- [new-history-jumps-by-the-clock](new-history-jumps-by-the-clock.md): A new history's numbers could be below lost ones
- [new-member-retires-the-sound-tier](new-member-retires-the-sound-tier.md): A new input controller retired the tier that a rollout had gone back to
- [new-node-gets-removed-nodes-key](new-node-gets-removed-nodes-key.md): A new node is certified with a lost machine's key
- [new-port-inherits-nat-connections](new-port-inherits-nat-connections.md): A new port got a deleted port's traffic through a closed group
- [new-port-inherits-pairs-connections](new-port-inherits-pairs-connections.md): A new port got a deleted port's replies from outside, if the address was a pair
- [new-prefix-gives-an-address-away](new-prefix-gives-an-address-away.md): A new `cidr6` could give a port's chosen address to another port
- [new-switch-after-restore-is-foreign](new-switch-after-restore-is-foreign.md): After a restore or a recovery, a switch that was registered later got no changes
- [new-syn-is-refused-by-a-contested-entry](new-syn-is-refused-by-a-contested-entry.md): A new SYN can be refused by the contested entry of an older connection
- [new-tenant-reads-former-names](new-tenant-reads-former-names.md): A tenant that is made again in one change reads the former one's names
- [newer-disks-are-doubted](newer-disks-are-doubted.md): Putting the newer disks back stopped the cluster again, which the manual did not say
- [next-hop-frozen-after-ovs-restart](next-hop-frozen-after-ovs-restart.md): After `ovs-ctl restart`, a gateway never followed its next hop's MAC
- [next-hop-without-the-pair-gets-its-flows](next-hop-without-the-pair-gets-its-flows.md): A route's next hop got an appliance's answers though it lacked the pair
- [next-instance-gets-former-metadata](next-instance-gets-former-metadata.md): A port's next instance gets the former one's metadata
- [next-instance-inherits-flows](next-instance-inherits-flows.md): A port that was given to another instance kept the former one's open flows
- [no-failover-while-other-gateway-is-on-probation](no-failover-while-other-gateway-is-on-probation.md): A failover took ten seconds in a rolling restart of the gateways
- [no-gateway-turns-dhcp-off](no-gateway-turns-dhcp-off.md): On a Neutron subnet with no gateway, Nova told guests not to use DHCP
- [no-inodes-stop-the-cluster](no-inodes-stop-the-cluster.md): A disk with no free inode stopped the cluster, with no warning
- [node-list-is-stale](node-list-is-stale.md): The list of nodes misses acknowledged changes
- [node-lost-in-upgrade-stops-healing](node-lost-in-upgrade-stops-healing.md): One dead node holds up an upgrade, the healing and its own removal
- [node-removed-in-mid-replacement-stays-valid](node-removed-in-mid-replacement-stays-valid.md): A node that is removed between `sign` and `retire` keeps a valid certificate
- [nudge-for-a-sharers-call](nudge-for-a-sharers-call.md): After a failover, a guest was nudged about a connection that another had opened
- [null-guard-is-no-guard](null-guard-is-no-guard.md): A guard that was null or blank counted as no guard
- [null-in-rule-allows-everyone](null-in-rule-allows-everyone.md): `remote_cidr: null` in the API opened a port to everyone
- [null-names-a-tenant](null-names-a-tenant.md): `tenant: null` at the top of a file named a tenant called "null"
- [old-agent-darkens-vlans-unseen](old-agent-darkens-vlans-unseen.md): An agent of 0.7.0 darkens its host's VLANs, and nothing says so
- [old-backup-holds-every-outside-address](old-backup-holds-every-outside-address.md): After the restore of a busy 0.4.0 backup, no outside address can be given back before the adoption
- [old-change-waits-for-strangers-switch](old-change-waits-for-strangers-switch.md): A wait for an old change was thought to hang on a dead switch that never carried its tenant
- [old-copies-ignore-later-members](old-copies-ignore-later-members.md): Old copies from before a change of members ignore the receipts of the later members
- [old-copy-of-a-change-is-proposed](old-copy-of-a-change-is-proposed.md): A member that woke from a long pause proposed changes that had been retried elsewhere long before
- [old-disks-say-installed](old-disks-say-installed.md): With old copies of the disks, a disabled port was called installed and still got traffic
- [old-export-with-reserved-mac-is-refused](old-export-with-reserved-mac-is-refused.md): An export of 0.4.0 was refused if a port had a newly reserved MAC
- [old-file-brings-old-tier-back](old-file-brings-old-tier-back.md): A machine that missed a resize brings the old tier back
- [old-files-drop-new-members](old-files-drop-new-members.md): Two lost disks of five lost a saved change, just after the cluster had grown
- [old-founder-leads-alone](old-founder-leads-alone.md): An image of a cluster's first and only member leads alone if no later member or witness is in reach
- [old-founder-stops-the-cluster](old-founder-stops-the-cluster.md): One old disk lost a saved change and stopped the majority, in a cluster that had grown from one member
- [old-founder-takes-lower-layers-away](old-founder-takes-lower-layers-away.md): After an old image of the first member had led alone, nothing was installed any more
- [old-installed-changes-lose-their-record](old-installed-changes-lose-their-record.md): Past 1,024 changes that were held up, a tenant's installed changes lost their record
- [old-machine-brings-another-in](old-machine-brings-another-in.md): One replaced machine got another in, which put out a running member
- [old-restore-makes-dead-switch-hold-all](old-restore-makes-dead-switch-hold-all.md): Long after a restore, one dead switch can hold up every tenant's revocations
- [old-silence-darkens-a-new-holder](old-silence-darkens-a-new-holder.md): A guest's silence before its switch's restart kept it from a shared address that it took meanwhile
- [old-sole-member-cannot-be-recovered](old-sole-member-cannot-be-recovered.md): A sole member's disk from before the others were removed elects nobody
- [old-switch-loses-balanced-fragments](old-switch-loses-balanced-fragments.md): In an upgrade, a client whose switch still had the old rules lost a balancer's answers that came in fragments
- [old-table-hides-tenant-that-left](old-table-hides-tenant-that-left.md): A tenant's leaving counted as installed while its switch was known to have an old table back
- [old-tier-hides-overload](old-tier-hides-overload.md): In the middle of an upgrade, nothing was refused under overload
- [older-backup-carries-adoption](older-backup-carries-adoption.md): A backup of 0.4.0 or earlier carried its adoptions into the restored cluster
- [older-members-400-hides-a-saved-change](older-members-400-hides-a-saved-change.md): In the middle of an upgrade, a command reported a saved change as refused
- [older-nodes-are-called-silent](older-nodes-are-called-silent.md): In an upgrade from 0.5.0, `tern node list` called serving nodes silent
- [older-ports-mac-meets-a-slot](older-ports-mac-meets-a-slot.md): An older port with a reserved MAC could still get colliding rules
- [older-tier-disowns-switch-after-restore](older-tier-disowns-switch-after-restore.md): After a restore in the middle of an upgrade, a new switch got no changes
- [one-cut-link-stops-healing](one-cut-link-stops-healing.md): One cut link at the leader stops the healing
- [one-frame-crashes-the-agent](one-frame-crashes-the-agent.md): One frame from any guest ended its hypervisor's agent
- [one-request-holds-up-every-member](one-request-holds-up-every-member.md): One change within all limits froze every input controller, and again on replay
- [one-resource-blocks-a-revert](one-resource-blocks-a-revert.md): A locked port, a provider network or a floating IP got a whole revert refused
- [one-tenant-erases-everyones-past](one-tenant-erases-everyones-past.md): One tenant's changes ended every tenant's way back
- [one-tenant-fills-a-small-room](one-tenant-fills-a-small-room.md): With a small heap, one tenant got all tenants' keyed changes refused
- [open-connection-outlives-retired-authority](open-connection-outlives-retired-authority.md): An open connection under a retired authority kept the switch
- [orphan-goes-to-stalled-node](orphan-goes-to-stalled-node.md): A shard with no replica goes to a stalled node
- [outside-address-changes-unseen](outside-address-changes-unseen.md): Public addresses and gateways changed with no revision, event, diff or audit entry
- [outside-flood-shares-one-allowance](outside-flood-shares-one-allowance.md): A flood from outside costs every tenant of that gateway new flows
- [outside-fragments-use-a-ports-allowance](outside-fragments-use-a-ports-allowance.md): Fragments from outside used up a port's allowance with the agent
- [outside-heirs-fragmented-replies-never-arrive](outside-heirs-fragmented-replies-never-arrive.md): Fragmented replies never arrived after a server's address passed from a port to the outside
- [outside-ignores-static-ipv6-route](outside-ignores-static-ipv6-route.md): The outside did not reach a public IPv6 range behind an appliance
- [outside-overhears-its-own-bridge](outside-overhears-its-own-bridge.md): A test took its own bridge's IGMP report for a leak
- [overload-bench-stops-while-populating](overload-bench-stops-while-populating.md): The overload benchmark could stop before its load, at a 429
- [overload-refusals-come-late](overload-refusals-come-late.md): In an overload, over one refusal in a hundred took 4.5 s
- [overload-test-gets-no-overload](overload-test-gets-no-overload.md): On a quick machine, the test of overload caused none
- [overload-with-three-kills](overload-with-three-kills.md): Under overload, with a controller of each layer killed, accepted changes took over 10 s
- [own-cuts-count-against-other-nodes](own-cuts-count-against-other-nodes.md): A member's own cuts count as the nodes' absences
- [own-floating-ip-unreachable-on-gateway](own-floating-ip-unreachable-on-gateway.md): A guest on its gateway could not reach its own floating IP
- [owner-keeps-address-its-agent-missed](owner-keeps-address-its-agent-missed.md): An owner that kept a shared address configured never yielded to an announcement that its agent had missed
- [owner-sheds-quarantine](owner-sheds-quarantine.md): A project lifted a quarantine by changing `device_owner`
- [packet-too-big-outlives-a-revocation](packet-too-big-outlives-a-revocation.md): A revoked IPv6 client can still send its server Packet Too Big
- [padded-protocol-gets-500](padded-protocol-gets-500.md): Neutron answered 500 to a rule for protocol `006`
- [pair-passes-to-an-heir-after-many-tenures](pair-passes-to-an-heir-after-many-tenures.md): After 65,519 tenures of a tenant, an heir got a pair's flows again
- [pair-reads-back-unwritable](pair-reads-back-unwritable.md): An address pair read back as a value that was refused
- [pairs-fix-lost-answers](pairs-fix-lost-answers.md): The fix for heirs of a pair lost answers that 0.6.0 had carried
- [parallel-edits-lose-a-node](parallel-edits-lose-a-node.md): Two `tern node` commands at once could lose an edit of the cluster file
- [parts-clash-past-one-change](parts-clash-past-one-change.md): `apply --in-parts` could still give away an outside address or `ofport` that a later part names
- [parts-give-away-a-segments-address](parts-give-away-a-segments-address.md): A part was allocated a segment's address that a later part named
- [parts-give-away-named-prefix](parts-give-away-named-prefix.md): In parts, `cidr6: auto` took prefixes that a later part named
- [parts-give-away-outside-address](parts-give-away-outside-address.md): `apply --in-parts` gave one tenant an outside address that a later part named
- [parts-put-network-before-its-tenants](parts-put-network-before-its-tenants.md): A large export could not be applied if an external network listed `tenants`
- [passing-refusal-fails-boot](passing-refusal-fails-boot.md): A quota that was full for 3 s told Nova that a plug had failed
- [path-of-api-is-dropped](path-of-api-is-dropped.md): The path of `--api` was dropped, so the token went to another service
- [patience-not-kept-by-long-commands](patience-not-kept-by-long-commands.md): `backup` and `members set` outlasted `--patience`
- [patient-change-is-saved-twice](patient-change-is-saved-twice.md): A client that tried for over ten minutes saved its change twice
- [pause-returns-before-it-holds](pause-returns-before-it-holds.md): `tern chaos pause` returned before the node stood still
- [paused-leaders-old-map-wins](paused-leaders-old-map-wins.md): A node goes back to a paused leader's map
- [paused-node-misses-new-sole-input](paused-node-misses-new-sole-input.md): A lower controller that misses the replacement of a sole input controller needs a restart
- [paused-server-blocks-other-projects](paused-server-blocks-other-projects.md): A Neutron server that hung within a request held up other projects' requests
- [paused-switch-stalls-others](paused-switch-stalls-others.md): One paused switch got every other tenant refused for 7 s
- [paused-witness-disowns-returned-member](paused-witness-disowns-returned-member.md): A witness that missed a member's return weakens its receipts
- [ping-payload-is-read-as-openflow](ping-payload-is-read-as-openflow.md): The switch reads a guest's ping as OpenFlow from its agent
- [pipelined-change-outlives-its-key](pipelined-change-outlives-its-key.md): A change that was pipelined behind long polls was applied again after its key had expired
- [pipelined-change-refused-when-idle](pipelined-change-refused-when-idle.md): On an idle cluster, a change that was pipelined behind a wait got 429
- [port-stays-up-while-no-chassis-is-heard](port-stays-up-while-no-chassis-is-heard.md): While no chassis controller of its shard was heard, a dead guest's port read as up
- [port-takes-a-shared-address-mac](port-takes-a-shared-address-mac.md): A port could have a MAC that the rules keep for shared addresses
- [portless-answers-reach-another-guest](portless-answers-reach-another-guest.md): Through a router's address, a guest can get GRE or ESP that is meant for another
- [portless-flow-outlives-its-address](portless-flow-outlives-its-address.md): On the kernel datapath, a GRE or ESP flow through a router's address stays dead after its guest gets another address
- [portless-flows-share-no-outside-address](portless-flows-share-no-outside-address.md): Only one guest of a router reaches an outside host by GRE or ESP
- [power-loss-after-a-catch-up-ends-the-past](power-loss-after-a-catch-up-ends-the-past.md): A loss of power soon after a catch-up ended a member's whole past
- [power-loss-empties-new-keys](power-loss-empties-new-keys.md): A loss of power empties the keys that `tern init` and `tern certs` have just written
- [power-loss-in-a-replacement-stops-the-cluster](power-loss-in-a-replacement-stops-the-cluster.md): A loss of power in the middle of a replacement stopped the cluster, though all four machines returned
- [prefix-is-dark-after-a-restore](prefix-is-dark-after-a-restore.md): After a restore, a prefix that passes to another gateway can be dark for half a minute
- [prefix-waits-for-its-like](prefix-waits-for-its-like.md): A prefix that nobody had waited for the gateway of another external network
- [printed-key-is-not-the-key](printed-key-is-not-the-key.md): The key that a command printed applied its change again when it was sent as a header
- [priority-tagged-frames-are-dropped](priority-tagged-frames-are-dropped.md): An uplink drops frames that have only a priority tag
- [proposal-at-a-stop-gets-no-outcome](proposal-at-a-stop-gets-no-outcome.md): A command that was proposed just as its member stopped got no outcome
- [provider-pair-is-dark-to-own-network](provider-pair-is-dark-to-own-network.md): A provider port's single pair outside the subnet is dark to its own network
- [provider-ports-stall-the-apply-thread](provider-ports-stall-the-apply-thread.md): With a zone down, one change of provider ports held the apply thread for over 10 s
- [provider-routers-answers-are-not-counted](provider-routers-answers-are-not-counted.md): The limits counted two rules too few for a provider network's router
- [proxys-answer-called-not-applied](proxys-answer-called-not-applied.md): A command said that nothing was applied, or that all was, on a proxy's word
- [prune-cannot-repeat-its-key](prune-cannot-repeat-its-key.md): The advised repeat of `--prune` exited with 1, though its change was saved
- [prune-key-reports-unsent-deletes](prune-key-reports-unsent-deletes.md): `apply --prune` under a used key printed deletes that it never sent
- [prune-lists-a-tenant-twice](prune-lists-a-tenant-twice.md): `apply --prune` failed if a tenant's name had a combining accent
- [prune-rerun-never-sees-up](prune-rerun-never-sees-up.md): The repeat of `apply --prune --wait-up` under its key said that a running port was not up
- [prune-skips-emptied-tenant](prune-skips-emptied-tenant.md): `--prune` chose the wrong tenants and files
- [put-back-table-gets-a-replayed-group](put-back-table-gets-a-replayed-group.md): After a restart of everything, a table that was put back by hand was written to a group older than it had held
- [put-back-table-without-a-leader](put-back-table-without-a-leader.md): With no leader for 5 s after a chassis controller's start, a table that was put back by hand got an older group than it had held
- [quarantine-is-overwritten](quarantine-is-overwritten.md): The driver enabled a port that had just been put in quarantine
- [quiet-cluster-keeps-its-answers](quiet-cluster-keeps-its-answers.md): In a quiet cluster a full room for kept answers stayed full for hours
- [racing-ports-overfill-a-virtual-ip](racing-ports-overfill-a-virtual-ip.md): Two Neutron requests at once could put a 17th port on a virtual IP
- [racing-requests-pass-the-refusal](racing-requests-pass-the-refusal.md): Two requests together made what Tern cannot hold
- [range-listers-mark-each-other](range-listers-mark-each-other.md): Under Neutron, many ports with a range as a pair kept the driver busy for ever
- [reachable-drain-waits-for-dead-switch](reachable-drain-waits-for-dead-switch.md): `drain --wait-reachable` waited for dead switches
- [reachable-member-is-outvoted-by-a-rollback](reachable-member-is-outvoted-by-a-rollback.md): A machine that is rolled back with its memory can help to undo a change that a member in reach still has
- [reached-on-a-cut-off-replicas-word](reached-on-a-cut-off-replicas-word.md): An input controller that hears only a cut-off chassis replica says reached too early
- [reached-skips-busy-switch](reached-skips-busy-switch.md): `reached` left out a switch that was only busy
- [read-far-back-takes-minutes](read-far-back-takes-minutes.md): A read far back in a busy cluster took over a minute
- [read-of-the-past-fills-the-heap](read-of-the-past-fills-the-heap.md): One read of the past ran input controllers out of memory
- [read-only-certificate-raises-an-alarm](read-only-certificate-raises-an-alarm.md): A certificate on a read-only mount raised a lasting alarm
- [ready-leader-hides-outage](ready-leader-hides-outage.md): A leader stays ready while hung disks leave no majority that can save
- [rebinding-unbinds-a-running-guest](rebinding-unbinds-a-running-guest.md): Under Neutron, a migration off a host with a dead uplink unbound the guest
- [reboot-while-agent-restarts-stays-dark](reboot-while-agent-restarts-stays-dark.md): A guest that rebooted while the agent was away stayed dark
- [rebooted-member-hides-doubt](rebooted-member-hides-doubt.md): A rebooted member said that it was catching up, while the log was in doubt
- [rebooted-member-without-a-witness-is-outvoted](rebooted-member-without-a-witness-is-outvoted.md): A rebooted member that had a saved change, and reached no witness, was outvoted after 10 s
- [rebooted-members-ask-no-witness](rebooted-members-ask-no-witness.md): After a reboot, the input controllers waited for a witness that they never dialed
- [rebooted-old-machine-ousts-replacement](rebooted-old-machine-ousts-replacement.md): A replaced machine that booted again stopped a cluster that had a majority
- [rebuilt-rules-stall-other-tenants](rebuilt-rules-stall-other-tenants.md): Changes that altered few rules or none held up other tenants for 50 s
- [record-keeps-a-tenants-limits](record-keeps-a-tenants-limits.md): The record's model kept the limits of a port that a tenant put back
- [recovered-cluster-is-stopped-again](recovered-cluster-is-stopped-again.md): After `trust-disk`, the same lost group stopped the cluster again
- [recovery-below-level-4-repeats-numbers](recovery-below-level-4-repeats-numbers.md): A recovery below feature level 4 gave out the lost numbers again
- [recovery-drops-running-nodes](recovery-drops-running-nodes.md): After a recovery the map lacks the nodes that run
- [recovery-from-replaced-members-disk-elects-nobody](recovery-from-replaced-members-disk-elects-nobody.md): A recovery from a removed member's disk elects nobody if its peers were replaced too
- [recovery-in-mid-upgrade-revives-token](recovery-in-mid-upgrade-revives-token.md): A recovery in the middle of an upgrade revived a revoked token
- [recovery-leaves-a-readded-node-out](recovery-leaves-a-readded-node-out.md): The manual's recovery leaves out a node that was removed and added again
- [recovery-misses-a-moved-node](recovery-misses-a-moved-node.md): After a recovery, the chassis layer dialled a moved node at its former address
- [refusal-as-running-overtakes-earlier-try](refusal-as-running-overtakes-earlier-try.md): A command that was refused for a running guest could still be applied by its earlier try
- [refusal-comes-just-after-its-time](refusal-comes-just-after-its-time.md): Under overload, a 429 can come just after the stated time
- [refusal-ends-in-a-reset](refusal-ends-in-a-reset.md): A refusal that closed its connection could end in a reset
- [refused-addresses-are-let-in](refused-addresses-are-let-in.md): Most addresses of a refused `add_addresses` were let in
- [refused-delete-empties-a-group](refused-delete-empties-a-group.md): Under Neutron, a group that Tern's ports still used was emptied, or kept revoked rules
- [refused-external-network-is-active](refused-external-network-is-active.md): An external network that Tern refused stayed `ACTIVE`
- [refused-group-blocks-revocation](refused-group-blocks-revocation.md): One project's oversized group kept another's revocation from Tern
- [refused-packets-spend-the-allowance](refused-packets-spend-the-allowance.md): On the user-space datapath, SCTP that a port refuses can stop its allowed associations
- [region-saves-nothing-after-power-loss](region-saves-nothing-after-power-loss.md): After a region lost power, almost nothing was saved for 28 s
- [rejoined-port-never-stands-by](rejoined-port-never-stands-by.md): A former owner got a shared address's packets beside the new one, for good
- [relay-ends-while-sender-lags](relay-ends-while-sender-lags.md): A sender that lagged for over a minute after a migration lost all its packets
- [relay-spoils-http-answers](relay-spoils-http-answers.md): The metadata relay and health checks break small rules of HTTP
- [released-agent-dies-for-names](released-agent-dies-for-names.md): The released agent ends when a tenant asks for names
- [removal-revokes-nothing](removal-revokes-nothing.md): `tern node remove` revokes nothing if the cluster file already lacks the node
- [removed-certificate-drives-switch](removed-certificate-drives-switch.md): A removed input controller's certificate could read and write any switch
- [removed-machine-brings-an-old-one-in](removed-machine-brings-an-old-one-in.md): A removed member's machine brings a moved member's old one in
- [removed-machines-stop-the-cluster](removed-machines-stop-the-cluster.md): Removed input controllers that start again can stop the cluster
- [removed-member-is-heard-without-a-majority](removed-member-is-heard-without-a-majority.md): A member that missed a removal listens to the removed member
- [removed-member-keeps-its-say](removed-member-keeps-its-say.md): A removed input controller kept its say in the log until the others restarted
- [removed-members-flow-resumes](removed-members-flow-resumes.md): A removed member's flow resumed through another balancer
- [removed-newcomer-stops-power-on](removed-newcomer-stops-power-on.md): A member kept the name of a newcomer that was removed again, and the next loss of power stopped the cluster
- [removed-node-drives-switches](removed-node-drives-switches.md): Switches take a removed chassis controller's certificate
- [removed-node-is-still-heard](removed-node-is-still-heard.md): Controllers take a removed node's certificate
- [removed-nodes-take-the-cluster-back](removed-nodes-take-the-cluster-back.md): Removed nodes took the cluster back
- [renewed-authority-still-raises-alarm](renewed-authority-still-raises-alarm.md): The warnings went on after the authority was renewed
- [renewed-switch-still-called-expired](renewed-switch-still-called-expired.md): A switch whose certificate was renewed in time was called expired
- [renewing-expired-certificates-stops-installs](renewing-expired-certificates-stops-installs.md): Renewing expired certificates by restarts stopped installs for 45 s
- [repair-misses-operators-tenant](repair-misses-operators-tenant.md): `diff` and `repair` overlooked a tenant that an operator had made
- [repeat-beside-an-edit-says-installed](repeat-beside-an-edit-says-installed.md): A repeated `apply --wait` succeeded too early if it also undid someone else's edit
- [repeat-says-not-applied](repeat-says-not-applied.md): The repeat after exit 4 said that a saved change was not applied
- [repeat-skips-former-datapath-with-no-port](repeat-skips-former-datapath-with-no-port.md): A repeated change of `datapath_id` said installed before a former machine with no port had been emptied
- [repeat-trusts-a-stale-status](repeat-trusts-a-stale-status.md): A repeated command could report success by a stale status
- [repeated-drain-forgets-its-ports](repeated-drain-forgets-its-ports.md): A repeated `drain --wait-up` succeeds while its ports are down
- [repeated-merge-key-drops-rule](repeated-merge-key-drops-rule.md): A forgotten `-` between two `<<` lines saved one mixed rule
- [repeated-node-add-starts-nothing](repeated-node-add-starts-nothing.md): A local `tern node add` that was killed succeeded when repeated, and started nothing
- [repeated-prune-says-installed](repeated-prune-says-installed.md): A repeated `apply --prune --wait` succeeded while its deletions still waited
- [repeated-revocation-needs-room](repeated-revocation-needs-room.md): With no room for answers, a repeated revocation gets a 429
- [repeated-sign-names-the-wrong-step](repeated-sign-names-the-wrong-step.md): A repeated `--replace-authority sign` told the operator to run `add`
- [repeated-switch-write-says-installed](repeated-switch-write-says-installed.md): A repeated write of a switch says installed, while other switches still lack the first one
- [replaced-tap-keeps-its-number](replaced-tap-keeps-its-number.md): A tap that is replaced before the switch has missed it gets the old one's packets for a moment
- [replaced-uplink-is-not-announced](replaced-uplink-is-not-announced.md): Floating IPs stayed dark after the uplink had moved to another NIC
- [replacing-two-members-hangs](replacing-two-members-hangs.md): Replacing two of three members at once hung for two minutes
- [replayed-answer-skips-the-witness](replayed-answer-skips-the-witness.md): An answer that is looked up by its idempotency key awaits no witness
- [replies-through-appliance-dropped](replies-through-appliance-dropped.md): Replies through a one-port appliance were dropped
- [reported-ipv6-name-does-not-resolve](reported-ipv6-name-does-not-resolve.md): The name that Neutron makes from a port's IPv6 address did not resolve
- [reported-name-does-not-resolve](reported-name-does-not-resolve.md): The name in a port's `dns_assignment` did not resolve
- [rerun-says-installed](rerun-says-installed.md): After exit 5, the same command said "installed", though the switch still had the pruned port
- [rerun-says-installed-unheard](rerun-says-installed-unheard.md): A repeated write said installed while its switch was not heard of, or had been registered again
- [rerun-with-nothing-to-send-succeeds-early](rerun-with-nothing-to-send-succeeds-early.md): After exit 5, a rerun that had nothing left to send exited with 0
- [reserve-goes-to-root-on-ext4](reserve-goes-to-root-on-ext4.md): On default ext4, the reserve gave the shipped units nothing
- [resize-check-misses-unreachable-switches](resize-check-misses-unreachable-switches.md): A resize's check passed though the new tier reached no switch
- [resize-retires-the-tier-that-works](resize-retires-the-tier-that-works.md): `tern resize` retired the only tier that worked
- [resize-status-says-not-installing](resize-status-says-not-installing.md): Late in every resize and upgrade, the status said that changes were not installed
- [respelled-address-stops-the-call-back](respelled-address-stops-the-call-back.md): A node whose file spells the input controllers' addresses otherwise calls no new leader back
- [restart-after-failed-upgrade-cuts-old-tier-off](restart-after-failed-upgrade-cuts-old-tier-off.md): After a failed `tern upgrade`, restarting the input controllers cut the old tier off
- [restart-erases-receipts](restart-erases-receipts.md): A restart of the lower layers erases the evidence against old disks
- [restart-forgets-port-events](restart-forgets-port-events.md): After a rolling restart, a cursor that was seconds old got 410 everywhere
- [restart-in-a-reading-seals-current-rules](restart-in-a-reading-seals-current-rules.md): A restart at an unlucky moment left the guests dark, though the saved rules were current
- [restarted-client-cannot-reconnect-after-failover](restarted-client-cannot-reconnect-after-failover.md): A restarted client could not connect to the outside from its old port after a failover
- [restarted-input-reports-no-fatal-loss](restarted-input-reports-no-fatal-loss.md): A restarted input controller reports no fatal loss
- [restarted-leader-forgets-that-it-resumed](restarted-leader-forgets-that-it-resumed.md): A leader that resumed from an image, took changes, and was then restarted could undo a change that a member in reach had
- [restarted-member-knows-no-rollout](restarted-member-knows-no-rollout.md): In an upgrade from 0.7.0, a restarted input controller denied a halted rollout
- [restarted-replicas-forget-who-lost-rules](restarted-replicas-forget-who-lost-rules.md): A lost change reads as installed after its tenant has left the switch and both replicas have restarted
- [restarted-table-differed-once](restarted-table-differed-once.md): Once, a restarted switch's table differed from its earlier copy
- [restarts-put-healing-off](restarts-put-healing-off.md): A few general restarts put healing off for minutes
- [resting-numbers-fill-heap](resting-numbers-fill-heap.md): Moves of many ports ran the input controllers of a healthy cluster out of memory
- [restore-allocates-a-running-guests-address](restore-allocates-a-running-guests-address.md): After a restore, a provider port was allocated a running guest's address
- [restore-drops-guard-of-running-guests](restore-drops-guard-of-running-guests.md): Between a restore and the adoption, running guests could be cut off without `--force`
- [restore-forgets-changed-zone](restore-forgets-changed-zone.md): A restore forgets the zones that were set later
- [restore-in-mid-upgrade-raises-level](restore-in-mid-upgrade-raises-level.md): A restore in the middle of an upgrade ended the older members for good
- [restore-on-other-machines-fails-tls](restore-on-other-machines-fails-tls.md): A restore onto other machines never started with TLS
- [resumed-export-fails-on-its-own-parts](resumed-export-fails-on-its-own-parts.md): An edited export that goes on after a failure is refused for what its own earlier part changed
- [resumed-gateway-draws-traffic-it-drops](resumed-gateway-draws-traffic-it-drops.md): A gateway that woke from a pause drew its former tenants' traffic
- [resumed-leader-appends-to-its-own-log](resumed-leader-appends-to-its-own-log.md): A leader that resumed from its memory kept entries that conflicted with the true log
- [resumed-upgrade-loses-the-old-tier](resumed-upgrade-loses-the-old-tier.md): After `tern up`, a local cluster's interrupted upgrade from 0.6.0 never ends
- [retired-gateway-escapes-the-upgrade](retired-gateway-escapes-the-upgrade.md): An outside address passed to another tenant if its hung gateway was retired before the upgrade ended
- [retried-answers-fill-heap](retried-answers-fill-heap.md): Clients that timed out and retried ran an input controller out of memory
- [retried-revert-hides-its-shortfalls](retried-revert-hides-its-shortfalls.md): A retried revert did not name what it had not restored
- [retry-after-upgrade-is-key-reused](retry-after-upgrade-is-key-reused.md): A retry across the rise of the feature level got 409 `key-reused`
- [retry-refused-as-running](retry-refused-as-running.md): A retry of a saved change got 409 `running`
- [retry-revives-revoked-token](retry-revives-revoked-token.md): A retry of a token's issue made a second, working token once the first was revoked
- [retry-takes-installed-back](retry-takes-installed-back.md): A retry said `installed: false` after `true`
- [return-to-a-wrong-table-unconfirms-changes](return-to-a-wrong-table-unconfirms-changes.md): Installed changes read as not installed once their tenant returned to a dead switch with a wrong table
- [returned-member-calls-an-heir-a-stranger](returned-member-calls-an-heir-a-stranger.md): A member that had been away advised deleting a tenant that was put back
- [returned-member-lifts-a-quarantine](returned-member-lifts-a-quarantine.md): At a member that had been away, a tenant's revert lifted a quarantine
- [returning-controller-says-not-installed](returning-controller-says-not-installed.md): An input controller that had been out of touch ended waits with `installed: false`
- [returning-device-is-up-but-dark](returning-device-is-up-but-dark.md): A device that returned from another namespace read as up, and carried nothing
- [returning-member-answers-by-no-state](returning-member-answers-by-no-state.md): A returning member gave a final 409 or 404 before it had its state
- [returning-replica-hides-lag](returning-replica-hides-lag.md): Just after a cut zone returned, the status called a switch almost current that lacked 560 groups
- [returning-tenant-reads-installed](returning-tenant-reads-installed.md): A lost change read as installed when its tenant came back to the empty switch
- [reused-floating-ip-reaches-former-tenant](reused-floating-ip-reaches-former-tenant.md): Connections to a floating IP reached the tenant that had it before
- [reused-ipv6-address-inherits-flows](reused-ipv6-address-inherits-flows.md): A port that got a public IPv6 address inherited its flows with the outside
- [reused-name-revives-removed-node](reused-name-revives-removed-node.md): A removed node is heard again once its name is given to another
- [reused-port-waits-at-a-balancer](reused-port-waits-at-a-balancer.md): A client outside that called a member directly and then through its balancer, from one port, could wait a minute
- [revert-binds-anothers-interface](revert-binds-anothers-interface.md): A tenant's revert could bind an interface id that had been another tenant's
- [revert-cuts-off-guests-unforced](revert-cuts-off-guests-unforced.md): After a restore, a revert cut off guests with no --force
- [revert-frees-a-confined-port](revert-frees-a-confined-port.md): A revert took a locked port out of the subnet and groups in which an operator had confined it
- [revert-gives-an-earlier-instances-metadata](revert-gives-an-earlier-instances-metadata.md): A revert gave a running guest the metadata of the instance before it
- [revert-ignores-its-body](revert-ignores-its-body.md): A revert with dry_run in its body was saved
- [revert-leaves-a-guest-unplugged](revert-leaves-a-guest-unplugged.md): A revert left a guest unplugged, or on an old switch, and said nothing
- [revert-readmits-a-barred-tenant](revert-readmits-a-barred-tenant.md): The revert of a deleted tenant put it back on a segment from which it had been barred
- [revocation-installed-beside-lost-rules](revocation-installed-beside-lost-rules.md): After a restore, a port's deletion was called installed while a switch still held its rules
- [revocation-skips-left-switch](revocation-skips-left-switch.md): A revocation was `installed` while a switch that its tenant had left still held the rule
- [revocation-waits-out-retry-after](revocation-waits-out-retry-after.md): A revocation in Neutron could wait out an earlier change's `Retry-After`
- [revocations-fill-heap-with-answers](revocations-fill-heap-with-answers.md): One tenant's kept answers had no bound if each change took something away
- [revocations-use-up-the-reserve](revocations-use-up-the-reserve.md): With full disks, one tenant could stop all reads
- [revoked-client-keeps-its-cached-flow](revoked-client-keeps-its-cached-flow.md): A revoked client keeps its access, through a cached flow
- [revoked-floating-connection-survives-migration](revoked-floating-connection-survives-migration.md): A revoked connection from outside went on after a migration
- [revoked-flow-between-floating-ips-resumes](revoked-flow-between-floating-ips-resumes.md): A revoked flow between two floating IPs resumed, with no egress rule at either guest
- [revoked-flow-resumes-behind-appliance](revoked-flow-resumes-behind-appliance.md): A revoked flow to a host behind an appliance resumed when the appliance's switch forgot it
- [revoked-outbound-connection-resumes](revoked-outbound-connection-resumes.md): A revoked connection to the outside resumed after a failover and a migration
- [revoked-replies-resume-in-fragments](revoked-replies-resume-in-fragments.md): Revoked replies started again in fragments, once the opener had migrated
- [revoked-token-hides-saved-change](revoked-token-hides-saved-change.md): A command called a saved change refused, if its token was revoked meanwhile
- [revoked-token-issues-another](revoked-token-issues-another.md): A revoked operator token issued a new one, and took a backup, at a follower that had been paused
- [rotate-leaves-old-tokens](rotate-leaves-old-tokens.md): One lost answer stopped `tern token rotate` with old tokens alive
- [routed-call-waits-for-a-migration](routed-call-waits-for-a-migration.md): A machine's call through a router waited for its guest's migration to end
- [router-on-external-subnet-routes-nothing](router-on-external-subnet-routes-nothing.md): Under Neutron, a router's interface on an external network was ACTIVE and did nothing
- [routerless-subnet-asks-as-its-gateway](routerless-subnet-asks-as-its-gateway.md): With broadcast, a subnet with no router can take `gateway_ip` from the guest that has it
- [routers-take-floods-past-the-limit](routers-take-floods-past-the-limit.md): A router took a tenant with floods past 320 switches, and then no port could migrate
- [rules-8-read-as-another-cluster](rules-8-read-as-another-cluster.md): Rules 8 read as another cluster's rules 4
- [running-port-deleted-without-force](running-port-deleted-without-force.md): Deleting or patching a running port by name cut its guest off, with only a warning
- [same-ping-id-shut-out-by-source-nat](same-ping-id-shut-out-by-source-nat.md): Of two guests that pinged one host with one id, the second got no answer
- [saved-flows-go-back](saved-flows-go-back.md): `ovs-ctl restart` puts back older rules, which forward nothing (a limit)
- [saved-rules-pass-packets](saved-rules-pass-packets.md): Rules that `ovs-ctl restart` put back passed revoked packets, and gave a guest another's
- [saved-rules-serve-ports-by-number](saved-rules-serve-ports-by-number.md): Older rules that `ovs-ctl restart` put back served ports that are plugged in by number
- [scattered-late-changes-told-twice](scattered-late-changes-told-twice.md): With very many second events owed, the feed told some changes as installed twice
- [sctp-ports-pass-as-one-flow](sctp-ports-pass-as-one-flow.md): On the user-space datapath, a peer reached all of a guest's SCTP, DCCP and UDP-Lite ports
- [seat-release-hides-departure](seat-release-hides-departure.md): One tenant's release on a switch hid another's, and a deletion was called installed
- [second-copy-of-a-fragment-teaches-nothing](second-copy-of-a-fragment-teaches-nothing.md): Between two tenants' IPv6 prefixes, a new gateway learnt no opener from fragments
- [second-event-waits-for-unrelated-switch](second-event-waits-for-unrelated-switch.md): An installed change got no second event while an unrelated switch was dead
- [second-events-wait-past-a-full-cursor](second-events-wait-past-a-full-cursor.md): With many thousands of tenants held up, a second event could wait for another tenant's switch
- [second-interface-takes-label-after-restart](second-interface-takes-label-after-restart.md): After a restart of Open vSwitch, a second interface took a running guest's port
- [second-migration-loses-lagging-sender](second-migration-loses-lagging-sender.md): A second migration lost all of a lagging sender's packets
- [second-process-gets-in-by-a-restarted-peer](second-process-gets-in-by-a-restarted-peer.md): A second process took a working member's name by way of a peer that restarted
- [second-process-votes-away-change](second-process-votes-away-change.md): A member that was replaced while it hung woke, and voted saved changes away
- [second-revert-lifts-a-lock](second-revert-lifts-a-lock.md): A second revert to one moment lifted a lock and a quota
- [second-upgrade-excuses-the-first](second-upgrade-excuses-the-first.md): A second `tern upgrade` exited with 0, and left undone what the first had
- [second-wave-hides-an-overload](second-wave-hides-an-overload.md): From the second wave of an upgrade from 0.7.0, admission did not see the old tier
- [self-removal-test-cuts-too-early](self-removal-test-cuts-too-early.md): The test of a leader that removes itself could cut the lines too early
- [sender-two-migrations-behind-loses-packets](sender-two-migrations-behind-loses-packets.md): A sender that lags past the end of a second migration loses packets
- [server-reaches-its-clients-heir](server-reaches-its-clients-heir.md): A server with no egress rule reached whoever got its client's address
- [servers-not-told-of-mtu](servers-not-told-of-mtu.md): Servers were not told that their answers were too large
- [services-hang-at-their-start-unreported](services-hang-at-their-start-unreported.md): Services that hang at their start are not reported
- [settling-misses-a-switch-that-changed-shards](settling-misses-a-switch-that-changed-shards.md): Keys could be freed while a switch of an absent shard still had their rules
- [shared-address-dark-after-migrating-back](shared-address-dark-after-migrating-back.md): A shared address went dark after its owner migrated away and back
- [shared-address-misses-migrated-holder](shared-address-misses-migrated-holder.md): A shared address did not follow its first announcements if the agent missed them
- [shared-fragments-come-in-part](shared-fragments-come-in-part.md): Fragments for a shared address on the gateway can come only in part
- [shared-name-misses-near-hosts](shared-name-misses-near-hosts.md): A name of over 256 ports gave another network's addresses in place of the asker's own
- [shared-portless-flow-stays-shut](shared-portless-flow-stays-shut.md): One packet of GRE or ESP stops another guest's tunnel through the same router, for as long as that retries
- [shared-register-bits-are-unproved](shared-register-bits-are-unproved.md): Nothing showed that the writers of shared register bits are harmless
- [sharers-own-packet-spoils-its-connection](sharers-own-packet-spoils-its-connection.md): A port that listed a shared address could lose its own connection to it
- [short-audit-fails-its-own-check](short-audit-fails-its-own-check.md): A short audit failed when no wait had run out
- [short-patience-backup-asks-one-member](short-patience-backup-asks-one-member.md): `tern backup --patience 15s` never left a hung member
- [shrunk-cluster-is-told-to-drop-its-disk](shrunk-cluster-is-told-to-drop-its-disk.md): A cluster that was shrunk to one member was told to move its only disk away
- [silent-name-server-delays-the-503](silent-name-server-delays-the-503.md): With a name in `--metadata` and silent name servers, a guest's 503 took 28 s
- [silent-resolvers-stop-own-names](silent-resolvers-stop-own-names.md): Silent resolvers cost a guest its tenant's own names, and its metadata
- [silent-server-stops-every-status](silent-server-stops-every-status.md): One silent Neutron server stopped the statuses of all projects
- [slow-agent-judges-too-early](slow-agent-judges-too-early.md): An agent that started slowly judged a shared address too early
- [slow-clock-makes-the-past-wrong](slow-clock-makes-the-past-wrong.md): One change under a slow clock made reads by time wrong
- [slow-clocks-shut-out-the-last-disk](slow-clocks-shut-out-the-last-disk.md): Two empty members whose clocks were behind ignored the last disk for good
- [slow-disks-and-a-pause-cost-many-elections](slow-disks-and-a-pause-cost-many-elections.md): With very slow disks, a short pause of the leader cost many elections
- [slow-dump-never-ends](slow-dump-never-ends.md): A switch whose table took over seven seconds to list never got another change
- [slow-follower-evicts-healthy-replicas](slow-follower-evicts-healthy-replicas.md): A slow follower and the leader fight over the map
- [slow-link-backup-fails](slow-link-backup-fails.md): `tern backup` could not succeed over a slow line
- [slow-link-never-catches-up](slow-link-never-catches-up.md): A member on a slow link never caught up
- [slow-router-loses-first-packets](slow-router-loses-first-packets.md): A gateway dropped packets if the physical router took half a second to answer ARP
- [slow-sender-is-taken-for-starved](slow-sender-is-taken-for-starved.md): A chassis controller on a very narrow line can be left out of admission
- [slow-switches-keep-sound-one-empty](slow-switches-keep-sound-one-empty.md): Four slow switches kept a sound one empty for 14 s
- [slow-switches-unseen-in-mid-upgrade](slow-switches-unseen-in-mid-upgrade.md): In the middle of an upgrade, admission did not see that the switches were slow
- [slow-vote-fails-waiting-changes](slow-vote-fails-waiting-changes.md): A vote that is slow to be saved makes another member give up its changes
- [slow-witness-disk-hides-the-loss](slow-witness-disk-hides-the-loss.md): A witness whose disk is slow at its start forgets what refutes old copies
- [slowdown-onset-is-refused-late](slowdown-onset-is-refused-late.md): At the onset of a slowdown, refusals took over 4 s
- [small-changes-outrun-one-switch](small-changes-outrun-one-switch.md): A stream of small changes outran one switch, with no 429
- [small-cluster-refuses-the-optimizing-compiler](small-cluster-refuses-the-optimizing-compiler.md): A small cluster did not start with `--jvm=-XX:TieredStopAtLevel=4`
- [small-export-half-applied](small-export-half-applied.md): A refused export of seven resources was saved in part
- [smaller-pool-strands-provider-ports](smaller-pool-strands-provider-ports.md): A smaller pool stranded provider ports
- [snapshot-hides-the-loss](snapshot-hides-the-loss.md): A snapshot past a lost entry hides its receipt
- [snapshot-leaves-no-receipt](snapshot-leaves-no-receipt.md): A change that only a snapshot has gets no receipt
- [snapshot-waits-for-room-under-a-lock](snapshot-waits-for-room-under-a-lock.md): A snapshot that waited for room froze its member
- [sole-founder-takes-itself-for-an-old-copy](sole-founder-takes-itself-for-an-old-copy.md): A sole founder could take one confused replica for proof of a loss
- [sound-switch-counts-as-lost](sound-switch-counts-as-lost.md): Sound gateways and members were saved as down on one replica's or one tier's word
- [spare-enabled-skips-unseen-guests](spare-enabled-skips-unseen-guests.md): `spare_enabled` guarded nothing on a switch that awaited adoption
- [spare-running-misses-port-coming-up](spare-running-misses-port-coming-up.md): `spare_running` cut off a port that had read as up
- [spare-uplink-hides-dead-one](spare-uplink-hides-dead-one.md): A gateway with a spare uplink stayed dark when the one in use lost its link
- [spared-router-stays](spared-router-stays.md): A router that was detached during another change stayed in Tern, with its outside address
- [stale-arp-darkens-shared-address](stale-arp-darkens-shared-address.md): A stale ARP cache darkened an address that stopped or started being shared
- [stale-chassis-blocks-installed](stale-chassis-blocks-installed.md): A chassis replica that was cut off from the log blocked `installed` for good
- [stale-chassis-reports-ports-down](stale-chassis-reports-ports-down.md): A chassis replica that was cut off from the log reported running ports as down
- [stale-claim-outranks-standing](stale-claim-outranks-standing.md): A former owner took a shared address back if its agent died just after the takeover
- [stale-logical-wedges-starting-chassis](stale-logical-wedges-starting-chassis.md): A starting chassis controller never loaded while one logical controller was cut off from the input layer
- [stale-members-set-undoes-later-one](stale-members-set-undoes-later-one.md): A copy of `tern members set` at a paused member undid a later change of members
- [stale-pass-revives-dead-member](stale-pass-revives-dead-member.md): A dead member got connections on the strength of an old health check
- [stale-replica-reopens-saved-rules](stale-replica-reopens-saved-rules.md): A replica that lacked a revocation reopened a switch's saved rules
- [stale-switch-write-undoes-change](stale-switch-write-undoes-change.md): A stale write-back of a switch undid its new `datapath_id`
- [stale-write-revives-deleted-port](stale-write-revives-deleted-port.md): A stale write-back made a deleted resource again
- [stalled-heir-takes-a-working-place](stalled-heir-takes-a-working-place.md): A logical node that is still cut off takes a working replica's place
- [stalled-old-tier-pages-nobody](stalled-old-tier-pages-nobody.md): In a rollout, no alert fired when the old tier installed nothing
- [stalled-replica-hides-dead-switch](stalled-replica-hides-dead-switch.md): A stalled replica hid the death of a switch that it had never heard of
- [stalled-shard-counts-as-installing](stalled-shard-counts-as-installing.md): With the logical layer cut off from the chassis layer, the status said that changes were being installed
- [stalled-twins-are-never-replaced](stalled-twins-are-never-replaced.md): Nodes that are heard but do no work keep their shards
- [standby-forgotten-at-agents-restart](standby-forgotten-at-agents-restart.md): After an agent restarted, a standby port also got a shared address's packets
- [status-advice-ends-a-halt](status-advice-ends-a-halt.md): The status called a dead old tier replaced, and its advice spread halted rules
- [status-installed-passes-deleted-switch](status-installed-passes-deleted-switch.md): The status's `installed` passed a group that waited for a deleted switch
- [status-installed-skips-unconfirmed-group](status-installed-skips-unconfirmed-group.md): The status's `installed` passed a group that a switch had not confirmed
- [status-misses-expiring-certificates](status-misses-expiring-certificates.md): The status did not warn of a switch's expiring certificate, nor of the answering node's
- [status-page-counts-wrongly](status-page-counts-wrongly.md): The status page called drained and dead nodes serving, and loading ones down
- [status-page-misleads](status-page-misleads.md): The status page called a paused or deleted switch up to date, and hid that nothing was installed
- [status-page-misleads-in-a-rollout](status-page-misleads-in-a-rollout.md): The status page was green after a failed upgrade, and amber in a sound one
- [status-says-refused-changes-are-saved](status-says-refused-changes-are-saved.md): Beside a dead logical shard, the status said that changes were saved, while nearly all got a 429
- [status-wrong-after-replacing-input](status-wrong-after-replacing-input.md): After an input controller was replaced, the status advised starting the removed one
- [stopped-cluster-is-reported-as-a-crash](stopped-cluster-is-reported-as-a-crash.md): `upgrade` and `resize` report a stopped local cluster as a crash
- [stranded-claim-is-not-followed](stranded-claim-is-not-followed.md): A shared address forgets its owner if no agent can repeat the claim
- [strangers-get-revocation-refused](strangers-get-revocation-refused.md): Four tenants within their limits kept another from revoking for ten minutes
- [strangers-json-counts-as-success](strangers-json-counts-as-success.md): Commands believed any JSON object that came with a 200
- [stray-external-ip-is-refused-only-when-repeated](stray-external-ip-is-refused-only-when-repeated.md): An outside address that a put named was dropped or replaced, and the repeat got a 400
- [stray-in-version-table-blocks-changes](stray-in-version-table-blocks-changes.md): A rule in the version's table that no dump can spell kept its switch from getting changes
- [stuck-heir-stops-all-moves](stuck-heir-stops-all-moves.md): An heir that cannot load stops all moves of its layer
- [subnet-move-outlasts-40-seconds](subnet-move-outlasts-40-seconds.md): Guests were back 53 s after a subnet's move, not 40
- [survives-counts-superseded-tier](survives-counts-superseded-tier.md): In mid-upgrade the status counts the old tier as spare
- [survives-ignores-cut-logical](survives-ignores-cut-logical.md): The status counts a logical replica that no chassis controller hears
- [sweep-repeats-second-events](sweep-repeats-second-events.md): Past a full cursor, second events came twice
- [sweep-silences-another-tenants-router](sweep-silences-another-tenants-router.md): A guest's sweep silences another tenant's IPv6
- [switch-feed-leaves-up-wrong](switch-feed-leaves-up-wrong.md): A copy that followed one switch ended with the wrong `up`
- [switch-follows-forked-history](switch-follows-forked-history.md): Once a log that had gone back had grown again, switches followed it, and the loss went unnoticed
- [switch-registered-again-holds-lost-rules](switch-registered-again-holds-lost-rules.md): After a restore, a revocation read as installed while a switch that was registered again held lost rules
- [switch-registered-again-is-overlooked](switch-registered-again-is-overlooked.md): A change was called installed while its switch was being registered again
- [switch-restart-darkens-shared-address](switch-restart-darkens-shared-address.md): A restart of the master's switch left a shared address dark
- [switch-status-forgets-waiting-change](switch-status-forgets-waiting-change.md): After the chassis controllers had restarted, a switch's status named the wrong changes and tenants
- [switch-that-leaves-at-once-has-no-date](switch-that-leaves-at-once-has-no-date.md): A switch that went away just after it became known had no date
- [syn-against-a-turned-entry-is-lost](syn-against-a-turned-entry-is-lost.md): On the kernel datapath, a crashed client cannot reconnect from its port through a floating IP whose gateway heard the server first
- [syn-against-an-entry-is-misjudged](syn-against-an-entry-is-misjudged.md): A SYN against a half-open entry was judged as if it went the other way
- [system-tests-race-in-their-set-up](system-tests-race-in-their-set-up.md): Three system tests could fail by a race in their own set-up
- [taken-ofport-drops-a-port-from-a-revert](taken-ofport-drops-a-port-from-a-revert.md): A revert left a port out, or was refused, if its ofport was taken while it was worked out
- [tenant-learns-external-network](tenant-learns-external-network.md): A refusal told a tenant the pool of an external network
- [tenant-prune-repeat-never-installed](tenant-prune-repeat-never-installed.md): With a tenant's token, the advised repeat of `apply --prune --wait` always exited with 5
- [tenant-request-stops-every-member](tenant-request-stops-every-member.md): One change from any tenant stopped all input controllers, and again at every restart
- [tenant-takes-anothers-mac](tenant-takes-anothers-mac.md): A tenant could choose another's MAC on a segment
- [tenants-empty-event-says-too-much](tenants-empty-event-says-too-much.md): A tenant's event with no `ops` came while earlier groups were not installed
- [tenants-export-with-limits-is-refused](tenants-export-with-limits-is-refused.md): A tenant could not put a port back from its export if the port had had limits
- [tenants-return-to-gateway-without-uplink](tenants-return-to-gateway-without-uplink.md): Tenants were moved back to a gateway that had no uplink
- [tenants-router-spoofs-on-a-provider-network](tenants-router-spoofs-on-a-provider-network.md): A tenant could attach a router to a provider network, and send through it as anybody
- [thousands-dot-shrinks-limit](thousands-dot-shrinks-limit.md): `egress_kbps: 500.000` was saved as 500
- [three-clocks-expire-keys](three-clocks-expire-keys.md): Three leaders whose clocks differed made idempotency keys expire early
- [tiny-fragments-exhaust-the-agent](tiny-fragments-exhaust-the-agent.md): One guest's tiny fragments run its hypervisor's agent out of memory
- [token-key-is-reusable](token-key-is-reusable.md): The idempotency key of a call for a token was accepted again for another request
- [torn-append-revokes-every-token](torn-append-revokes-every-token.md): A loss of power in the middle of an append revokes every token
- [trace-calls-a-balancer-not-up](trace-calls-a-balancer-not-up.md): A trace from outside said that a working balancer was not up
- [trace-drops-a-balanced-reply](trace-drops-a-balanced-reply.md): A trace dropped a balancer's reply in a subnet with no router
- [trace-drops-protocol-58](trace-drops-protocol-58.md): An IPv6 trace of protocol 58 said "dropped"
- [trace-fails-for-floating-ip-at-gateway](trace-fails-for-floating-ip-at-gateway.md): A trace to the tenant's own floating IP gave a 500
- [trace-from-outside-misjudges-arp](trace-from-outside-misjudges-arp.md): A trace from outside said that ARP for a floating IP is dropped
- [trace-misaddresses-frames](trace-misaddresses-frames.md): `trace` said `dropped` of VRRP, and of packets along a subnet's host routes
- [trace-runs-input-controller-out-of-memory](trace-runs-input-controller-out-of-memory.md): One trace could run an input controller out of memory
- [trace-says-router-address-answers](trace-says-router-address-answers.md): A trace said that a router's outside address answers pings
- [trace-to-port-follows-another](trace-to-port-follows-another.md): A trace to a port said `delivered`, for another port with the same address
- [traded-vlans-stay-crossed](traded-vlans-stay-crossed.md): Under Neutron, two networks that traded their VLANs stayed on each other's
- [trust-disk-succeeds-in-vain](trust-disk-succeeds-in-vain.md): `trust-disk` answered 200 where it had done nothing
- [tunnel-option-is-not-mended](tunnel-option-is-not-mended.md): A wrong `dst_port` on the Geneve port was never mended
- [tutorial-reuses-a-folder](tutorial-reuses-a-folder.md): The README's third example failed after its second
- [two-descriptions-last-wins](two-descriptions-last-wins.md): Two different descriptions of one resource were accepted, and the last won
- [two-local-commands-lose-an-update](two-local-commands-lose-an-update.md): A local cluster forgot the nodes that were added while `tern chaos` held a fault
- [two-migrations-in-turn-cut-connection](two-migrations-in-turn-cut-connection.md): A connection was cut when its two ends migrated in turn
- [two-values-for-one-parameter](two-values-for-one-parameter.md): `?dry_run=true&dry_run=false` saved, and a body's `cascade` outranked `?cascade=false`
- [typed-names-mislead-commands](typed-names-mislead-commands.md): A name typed with a blank or a combining accent misled `drain` and `token`
- [unanswered-flow-outlives-its-rule](unanswered-flow-outlives-its-rule.md): A flow that had no answer before a migration outlived its revocation
- [unchanged-port-gets-revision](unchanged-port-gets-revision.md): An unchanged port got a revision and an event
- [uncounted-vote-stops-elections](uncounted-vote-stops-elections.md): A vote that a candidate could not count left the members without a leader
- [unescaped-label-matches-nothing](unescaped-label-matches-nothing.md): A filter with an accent, as curl sends it, silently matched nothing
- [unfiltered-fragments-contest-a-flow](unfiltered-fragments-contest-a-flow.md): An unfiltered server's first answer in fragments makes its client need an ingress rule
- [unfiltered-member-loses-large-datagrams](unfiltered-member-loses-large-datagrams.md): An unfiltered port lost its largest pings once it joined a balancer
- [unfiltered-syn-passes-as-a-reply](unfiltered-syn-passes-as-a-reply.md): An unfiltered client's second SYN passed a revoked rule as a reply
- [unheard-switch-counts-as-idle](unheard-switch-counts-as-idle.md): An input controller that had not heard of an unadopted switch let its running guests be cut off
- [unknown-plugin-is-ignored](unknown-plugin-is-ignored.md): Under Neutron 29, isolated ports reached each other
- [unlisted-gateway-without-agent-keeps-serving](unlisted-gateway-without-agent-keeps-serving.md): After a restore, a lost gateway served its old tenant (a limit if nothing names or hears it)
- [unplugged-device-is-still-fed](unplugged-device-is-still-fed.md): A device that is taken off the bridge gets its port's packets while nobody can strike it out
- [unproven-echo-reply-contests-a-ping](unproven-echo-reply-contests-a-ping.md): An echo reply that nobody vouches for makes a running ping need an ingress rule
- [unread-table-confirms](unread-table-confirms.md): After a restart, a change was called installed on a table that nobody had read
- [unread-tables-crowd-out-awaited-ones](unread-tables-crowd-out-awaited-ones.md): After a cold start, small changes stood behind tables that no change waited for
- [untagged-rule-outlives-repair](untagged-rule-outlives-repair.md): A rule that was added by hand for untagged frames was never removed, and never reported
- [unwitnessed-restart-undoes-revocation](unwitnessed-restart-undoes-revocation.md): Revoked traffic passed again after an `ovs-ctl restart` that no agent saw
- [up-returns-before-switch-is-filled](up-returns-before-switch-is-filled.md): `tern up` said "Ready" while a switch was empty
- [upgrade-is-taken-for-a-second-process](upgrade-is-taken-for-a-second-process.md): A member whose folder an older release had refilled was taken for a replaced process
- [upgrade-story-loses-datagrams](upgrade-story-loses-datagrams.md): The upgrade story lost datagrams in its own wires
- [upgrade-test-kills-a-stranger](upgrade-test-kills-a-stranger.md): `tools/upgrade-test` could end a process that was not its own
- [uplink-announced-before-its-link](uplink-announced-before-its-link.md): Outside addresses are announced on a new uplink before it has a link
- [uplink-in-a-namespace-counts-as-dead](uplink-in-a-namespace-counts-as-dead.md): A working uplink in another namespace counted as having no link
- [user-space-switch-sets-a-new-tap-down](user-space-switch-sets-a-new-tap-down.md): On the user-space datapath, a guest's new tap could stay down
- [variables-outrank-dir](variables-outrank-dir.md): A delete with `--dir` hit the cluster that the environment named
- [virtual-ip-at-the-gateway-is-dark](virtual-ip-at-the-gateway-is-dark.md): Neutron took a virtual IP at the gateway's address, which got no packets
- [virtual-ip-goes-dark-after-move-from-ovn](virtual-ip-goes-dark-after-move-from-ovn.md): A virtual IP went dark in the move from OVN
- [virtual-ip-goes-to-another-tenant](virtual-ip-goes-to-another-tenant.md): A virtual IP on a segment was allocated to another tenant
- [virtual-ip-in-a-range-is-dark](virtual-ip-in-a-range-is-dark.md): Under Neutron, a virtual IP that lay only in a pair's range got no packets
- [visit-to-a-wrong-table-unconfirms-changes](visit-to-a-wrong-table-unconfirms-changes.md): A tenant's older changes read as not installed while it had a port on a table that was wrong before it came
- [visitor-freezes-shared-address-group](visitor-freezes-shared-address-group.md): Under Neutron, a visitor could stop a project from adding to its own address group
- [visitor-poisons-owners-names](visitor-poisons-owners-names.md): A visitor on a shared network takes calls to the owner's names
- [visitor-sees-owners-other-names](visitor-sees-owners-other-names.md): Under Neutron, a guest on a shared network could look up the names on its owner's other networks
- [vlan-guest-leaves-untagged](vlan-guest-leaves-untagged.md): Under Neutron, a VLAN guest's frames could leave untagged
- [vlan-leaves-untagged](vlan-leaves-untagged.md): Under Neutron, a VLAN network's frames left a plain uplink untagged
- [vlan-passes-on-too-soon](vlan-passes-on-too-soon.md): A VLAN passed to another tenant while a hypervisor still served the last one
- [vlan-tags-reach-the-uplink](vlan-tags-reach-the-uplink.md): A guest's tagged frames reached other guests and any VLAN of the uplink
- [vrrp-with-a-virtual-mac-has-two-masters](vrrp-with-a-virtual-mac-has-two-masters.md): keepalived with `use_vmac` had two masters
- [wait-for-up-ends-on-a-namesake](wait-for-up-ends-on-a-namesake.md): A change's `wait=up` ended on a port that had replaced the one written
- [wait-to-be-parsed-is-not-counted](wait-to-be-parsed-is-not-counted.md): A long change's wait to be parsed did not count toward its deadline
- [waiting-prefix-reads-as-exhausted](waiting-prefix-reads-as-exhausted.md): `cidr6: auto` said `exhausted` while a prefix was only waiting
- [waiting-read-outlives-its-token](waiting-read-outlives-its-token.md): A read that waited at a lagging member could answer a token that was revoked meanwhile
- [waiting-read-shows-unbound-port-up](waiting-read-shows-unbound-port-up.md): A read with `wait=up` could show a disabled, unbound port as up
- [waiting-reverts-fill-the-heap](waiting-reverts-fill-the-heap.md): Reverts that waited for a dead switch ran an input controller out of memory
- [watched-tap-stays-dark](watched-tap-stays-dark.md): A rebooted guest stayed dark if tcpdump watched its tap
- [way-back-to-ovn-revives-revoked-access](way-back-to-ovn-revives-revoked-access.md): The way back to OVN let revoked traffic through for a while
- [way-out-reaches-tunnels](way-out-reaches-tunnels.md): A tenant could reach a tunnel's end through its way out
- [weak-etag-gets-untrue-412](weak-etag-gets-untrue-412.md): A weak ETag got a 412 that said the resource had changed
- [wide-change-starves-on-unsettled](wide-change-starves-on-unsettled.md): A change that moved many ports got 503 for as long as other tenants moved theirs
- [widening-needs-force-at-030](widening-needs-force-at-030.md): At a member of 0.3.0, widening a subnet asks for `--force`
- [woken-controller-says-overloaded](woken-controller-says-overloaded.md): An input controller that woke from a pause answered 429
- [woken-member-saves-late-change](woken-member-saves-late-change.md): An input controller that woke from a pause could save a change that had lain there too long
- [woken-standby-confirms-on-an-edited-table](woken-standby-confirms-on-an-edited-table.md): A standby that woke alone confirmed changes on a table that had been edited
- [wrong-dead-table-holds-up-tenant-that-left](wrong-dead-table-holds-up-tenant-that-left.md): A dead switch with a wrong table held up every change of a tenant that had left it
- [wrong-member-on-duty](wrong-member-on-duty.md): A member acted on what it had seen while cut off, and none stepped in for a leader with a hung disk
- [wrong-renewal-sticks](wrong-renewal-sticks.md): The first renewed certificate stuck, even if it was wrong
- [zeroed-log-end-loses-saved-changes](zeroed-log-end-loses-saved-changes.md): A log whose end was zeroed read as a shorter log, and saved changes vanished unseen
