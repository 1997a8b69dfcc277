# Known faults and gaps

The open bugs are the [known issues](../docs/known-issues.md). Each has a file in [bugs/](bugs/README.md#open), and most have a test that is expected to fail.
This page adds what is no bug: limits that follow from the design, misses of speed, and what was never tried.

## Limits

| what | why it stays |
| --- | --- |
| When most disks are lost, an operator goes on from the best one, in a new history | Nothing else remembers more |
| With three members, one that has rebooted waits while another is down. About 3 simulated runs in 100,000 ask for `trust-disk` though nothing was lost | It cannot know what its disk has forgotten: see [restart-gate](restart-gate.md) |
| An exception halfway through a write to the store, or a failed write of the log, ends an input controller | Its state could differ from the others' |
| A kept answer's first 96 bytes count against no heap, and stay for ten minutes. Below feature level 6, long answers may take 1 GiB whatever the heap | A bound on the first would cap the rate of changes. An older member cannot read [the agreed room](bugs/kept-answers-outgrow-a-small-heap.md) |
| The audit trail is each member's own, and is not in backups | It lists its gaps, and `tern audit` merges the members' |
| The cluster file's token ends only with its hash in that file | It must work with no log |
| A forgotten switch that returns with its old rules can reach another tenant's network. A port that 0.2.0 bound serves whichever interface has its number | Both are the operator's word |
| Beside a switch that is not adopted yet, a restored cluster can repeat a tunnel key, if the old one made over 4 million networks after the backup | It cannot know what a lost cluster gave out |
| After a restore or a recovery, an outside address can still lead to the tenant that [lost it](bugs/lost-gateway-keeps-an-address.md), if an operator names it for another, or if its gateway joined the network in the lost history and is [not listed again](bugs/unlisted-gateway-without-agent-keeps-serving.md). Until the cluster has feature level 7, only the gateways in the backup count. It ends when the old gateway hears the new one | The log cannot tell such a gateway from a dead hypervisor, and a member of 0.5.0 would not hold more back |
| A switch that stays away takes about 16,000 new ports, and the cluster 8 million new networks and routers meanwhile. Later ones can get a 503 `unsettled`, and so can earlier ones if it has been away since before level 7 | The switch may hold [another tenant's rules](absent-switches.md) |
| Until a switch has the new rules, packets to and from it have the faults of the release that wrote them | Finish the upgrade |
| After a forced recovery with the chassis controllers stopped, a change that leaves an outside address out gets a 503 until they run | As after a restore, a gateway may still serve that address |
| A 429 from a controller that is cut off from its client [arrives when the cut ends](bound.md#late-refusals) | No answer crosses a cut |
| Two twins can share a zone, if the nodes of the other zones are full | A node takes second replicas up to three times its usual share |
| GRE and ESP pass no router's address. In user space, one guest of a router at a time reaches a host by SCTP, DCCP or UDP-Lite | [Nothing tells whom an answer is for](bugs/portless-flows-share-no-outside-address.md), or the tracker does not read it |
| Tunnels are neither encrypted nor authenticated | That would be a new feature |
| Among 200 hypervisors a blocked tunnel can take 80 s to show, and `up` does not change for it. Nor does it when a guest sets its own end down, also if that is [an internal device](bugs/internal-device-reads-as-up.md) in the guest's namespace | `up` is about the device in the hypervisor's namespace |
| A switch that restarts while no controller reaches it stays empty | A copy kept on the hypervisor could be older than a revocation |
| All guests of a hypervisor share the room for fragments, a cached verdict can outlast `installed` by milliseconds, and a stopped `ovsdb-server` stops the switch | These are [limits of Open vSwitch](forwarding-tests.md#limits-of-open-vswitch) |

## Speed

The current figures and their misses are in [performance](../docs/performance.md) and [scaling](../docs/scaling.md). [rate](rate.md) and [region](region.md) give the causes.
These misses are of 0.4.0, and have not been measured since:

- Beside bullies, changes on other switches took up to 1.06 s, where 500 ms is wanted. Of eight simultaneous moves of 19,900 ports on the same switches, most get a 429.
- Applying a change takes 14 µs at 1.5 million ports, where 10 is wanted: see [state-as-bytes](state-as-bytes.md).
- On real Open vSwitch, the first packet takes 28 ms and a hypervisor 3.4% of a core, where 25 and 3 are wanted: see [binding](binding.md).
- Changes that are sent to an input controller on a slow path still pay its delay.

## The packet model's runs

All of these draw both families and balancers. Seeds 201, 9401, 9402 and 9403 passed in user space with the rules just after 0.7.0, and 9102 has once since. **No fresh seed has passed on the kernel.**

| Datapath | Rules | Seed | Result |
| --- | --- | --- | --- |
| user space | `96c44d15` | 0 | passed: 102 rounds, all 795 pairs |
| kernel | `96c44d15` | 0 | passed: the same, in 39 minutes |
| kernel | just before those | 7311 | stopped after 135 rounds. A member lost its answer to itself, which `32cabed2` mends |
| kernel | the same | 7313 | stopped after about 55 rounds. One wrong verdict of the model, since corrected |
| user space | the same | 101, and part of 102 | five wrong verdicts, since corrected. Not played again |
| user space | `32cabed2` | 201 | **failed:** 15 packets in 174 rounds, of the kinds below |
| user space | `32cabed2` | 202 | stopped after 64 rounds, with no finding |
| user space | `1206c64d` | 0 | passed |
| user space | just before those | 9101 | passed: 108 rounds. Before that, one wrong verdict was corrected, and [one bug](bugs/connection-stalls-when-both-ends-forget.md) went into `KnownFaults` |
| user space | `1206c64d` | 9102 | **failed** in round 8: [a lost error](bugs/contested-connection-loses-errors.md) |
| user space | the same | 201 | **failed** in round 13: a permitted datagram came from another source port. A former gateway's entry had probably expired |
| kernel | `27f240f5` | 9103 | **failed** twice on overloaded cores, each time with one lost packet: in round 7, and in round 12. The cause is not known |
| user space | `85d5e061` | 201 | passed: 174 rounds. Its earlier failure did not recur |
| kernel | `85d5e061` | 9103 | **failed** in round 14 on overloaded cores: a SYN-ACK was lost after both trackers, [perhaps waiting for ARP](bugs/slow-router-loses-first-packets.md) |
| user space | the first form of the fix for pairs | 0 | passed |
| user space | before `be5a5e91`, with a stricter check of nudges | 0 | **failed** in round 12: [a stray nudge](bugs/nudge-for-a-sharers-call.md) |
| user space | the same | 9102 | **failed** in round 54: the model required an heir's unproven answer in a flow of a removed member. The verdict was changed by reading, with no replay. That is undone: it was [a bug](bugs/stale-pin-refuses-the-next-member.md) |
| user space | `be5a5e91` | 0 | passed: 102 rounds |
| user space | `be5a5e91` | 201, 9102 | stopped unfinished |
| user space | the first form of [the second step](cached-flows.md#the-second-step) for cached flows | 0 | **failed** twice, on two faults of that step, since mended |
| user space | `320ad983` | 0, 8301 | passed |
| kernel | `320ad983` | 8302 | **failed** in round 0, after 31 minutes on under half a core: a gateway's error for too large a datagram did not reach the outside. That conversation passed alone, which explains nothing |
| user space | `8d132e3c` | 0 | passed |

- Five conversations outlived a revoked rule. All were replayed: [all five were leaks](bugs/revocation-goes-by-a-guess.md).
- Ten in rounds 147 to 150, of which two were read. A sender is told of the MTU, though no switch delivers to the port at that moment. The model's `Way.deliver` forgot that the packet was measured, and is mended.

### With the stricter model

It was tightened in `592a7e4b`, and these runs had its forms on the way there. Each conversation that is named was replayed alone, and failed again unless its row says otherwise.
The last rules are those of `619c8f3c` with a later one for VRRP. A slow run ends conversations earlier, so two runs of one seed can differ.

| Datapath | Rules | Seed | Result |
| --- | --- | --- | --- |
| user space | `c56abb2f` | `PastLeaks` | **failed** in round 2: [an error of a revoked flow](bugs/contested-flow-passes-revoked-errors.md). With that fixed, it passed once, and failed in round 6 of four runs with mutants, on the mirror image |
| user space | `c56abb2f` | 9102 | **failed** in round 24, conversation 15198: [a wrong verdict](packet-model.md#wrong-guesses) |
| user space | before `831a414f` | 0 | **failed** twice in round 99: [a stray nudge](bugs/nudge-for-a-sharers-call.md) |
| user space | the same | 9102 | **failed** in round 54, conversation 50000: [a stale pin](bugs/stale-pin-refuses-the-next-member.md). Then in round 84, conversation 82039: [a contested call](bugs/call-through-a-migrating-appliance-is-contested.md) |
| user space | the same | 201 | **failed** in round 143: a stray nudge |
| user space | the same | 9401 | **failed** in round 10, conversation 5014: a wrong verdict |
| user space | two forms of the fix for the mirror image | 0 | **failed** in round 21 with each: they lost an error about the MTU. `PastLeaks` passed |
| user space | just before `619c8f3c` | 0, `PastLeaks` | passed: 102 rounds |
| user space | the same | 201 | **failed** in round 143, conversation 132038: another stray nudge, which `ba3f1a7e` mends |
| user space | the same, and the last | 9401 | **failed** twice in round 38, conversation 31045: [a stray nudge that remains](bugs/appliance-is-nudged-for-a-contested-call.md) |
| user space | the last | 9102 | **failed** in round 182, conversation 182204: a wrong verdict. Then in round 128, conversation 121223: [a contested ping](bugs/unproven-echo-reply-contests-a-ping.md) |
| user space | the last | 0, `PastLeaks` | passed four times: 102 rounds. So did a run in which conversations lived 26 s, as they would on a faster machine |
| user space | the last | 201 | passed: 174 rounds |
| user space | the last | 9402 | passed at its first run: 179 rounds |
| user space | the last | 9401 | passed once `KnownFaults` had that nudge: 108 rounds |
| user space | the last | 9102 | **failed** in round 113, which two runs had passed: a datagram in fragments, from outside through a balancer to a switch that lagged, was lost. The cause is not known. Its conversation, 111014, passed alone |
| user space | the last | 9403 | passed at its first run: 109 rounds |
| kernel | `619c8f3c` | 9103 | stopped unfinished after an hour, with no finding |

### With conversations that go on after an open bug

| Datapath | Rules | Seed | Result |
| --- | --- | --- | --- |
| user space | `c39b9dd1` | 0, `PastLeaks` | passed at the first run: 102 rounds |
| user space | the same | 9102 | passed at its first run: 221 rounds. The cores were overloaded, which ends conversations early, so the loss in round 113 above is not cleared |

With those rules, `PairHeirsTest` and `GatewayTest` passed on the kernel.

### With the hand-over and the even draws

| Datapath | Seed | Result |
| --- | --- | --- |
| kernel | 8302 | Round 0 passed twice on cores of its own, and the lost error for a large datagram did not come again, so it is still unexplained. **Failed** in round 3: [an untranslated reply](bugs/kernel-translates-no-reply-that-came-first.md), since fixed |
| kernel | 8302 | **failed** in round 26: [a wrong verdict](packet-model.md#wrong-guesses). That conversation passes in user space with the model corrected. The seed has not been played to its end |
| user space | 11301 | **failed** in round 29 on a wrong verdict, and then in round 43 on [a leak](bugs/unfiltered-syn-passes-as-a-reply.md). The earlier rules had both |
| user space | 0, `PastLeaks`, 11301 | passed with those fixed: 11301 in 120 rounds |
| user space | 11302 | **failed** in round 64, conversation 57242: between two tenants' IPv6 prefixes, a server's segment was lost after the gateway had moved and come back, and the switch of both guests had restarted. It fails alone too, also with the earlier rules for connections. It was [a bug](bugs/second-copy-of-a-fragment-teaches-nothing.md), since fixed |
| user space | 0, `PastLeaks` | passed with the rules of `c22cba01`, which have that fix: 102 rounds |
| user space | 11302 | Conversation 57242 passed alone with those rules. The seed has not been played to its end |
| user space | `ProviderModelTest`, 0 | passed with those rules: 203 rounds, 757 pairs |
| user space | 12401 | **failed** with those rules in round 139, conversation 132013: [a gateway had learnt no opener from fragments](bugs/openers-fragments-teach-no-gateway.md). It was not replayed |

The rules of `c22cba01` came before those for broadcast and for ports without port security. The model has not run on the kernel with them.

On the kernel the model lets a migration's destination know what its source knew, but does not require it.

## The suite on the kernel datapath

At `e1bf37e4`, with the hand-over and provider networks, `tools/kernel-test` ran without the packet models, as three guests on six cores. It took 58 minutes. Of 492 tests, 438 passed, 50 were skipped or expected to fail, and **four failed**.
That was before the rules for broadcast and for ports without port security.

| Failed | Why |
| --- | --- |
| `ProviderNetworkTest.aLiveMigrationLosesNoPingAndKeepsConnectionsToMachines` | It lost two pings, in the test's own tagging bridge. In alternating runs of a copy of the test, 4, 3, 11 and 1 were lost while that bridge learnt addresses, all about when the guest announced itself, and none in four runs while it did not. The test's guest still sends from its source then, as no real one does, which probably misleads the bridge. That bridge now learns nothing, and the one between the hosts still does. The test then passed at `17d7a30d` |
| `OpenersTest.aCallThroughAMigratingApplianceNeedsNoRuleForItsReverse` | It is expected to fail, and passed. [That bug](bugs/call-through-a-migrating-appliance-is-contested.md) is now expected only in user space |
| `SequencesTest.aConnectionLastsJustAsLongAsItsRule`, seed 1 | After two failovers and three cold migrations, the last away from the gateway, the first datagram from outside to the floating IP was lost. The guest's had just passed. The cause is not known. It passed once alone at `17d7a30d`, which explains nothing |
| `PluggingTest.anInternalDeviceInAnotherNamespaceCountsAsUp` | The switch had replaced the renamed device with a new one, as it does [when it next adds a port](bugs/internal-device-reads-as-up.md). What made it do so then is not known. It was not run again |

With the rules of `320ad983` or `8d132e3c`, ten classes ran and none failed: `IcmpTest`, `CachedFlowsTest`, `GatewayTest`, `WayOutTest`, `Ipv6Test`, `BalancerTest`, `ConnectionsTest`, `PairHeirsTest`, `OddPacketTest` and `LiveMigrationTest`.
`OpenersTest` was stopped near its end, with no failure. The others have not run there since.

With the rules of `a34d1cae`, `tools/kernel-test` ran every class but the packet model in one piece: four guests on eight cores, which other tests shared for the first half hour, in 49 minutes.
Of 431 tests, 375 passed, 54 were skipped or expected to fail, and **two failed**. Each passed once alone, which explains nothing. Of the agent, only `ConnectionNudger` changed afterwards.

| Failed | Why |
| --- | --- |
| `AgentMemoryTest.aPortGetsAnAddressThatItAnnouncedWhileItsSwitchHadNoRules` | The new holder got no packet within 3 s, on starved cores. Traces later showed [a gap of a second](bugs/holder-waits-for-the-next-claim.md), and [a stale finding](bugs/old-silence-darkens-a-new-holder.md) that cost 4.5 s. Both are mended |
| `NoisyNeighbourTest.aFloodOfNewFlowsStopsNoOtherTenant` | The quiet tenant's ping to its gateway was lost, [as after an emptied cache](bugs/emptied-cache-loses-a-ping-in-a-flood.md) |

At `b70d6b08`, none of 414 failed. At `28de0b6c`, three of 354 did:

| Failed | Why |
| --- | --- |
| `ForwardingTest.nothingCrossesTenantsWhileASwitchIsHeldBack` | It blamed a frame on a sender that never had the frame's address, so the frame was late. Frames now name their tenant, and it passed alone |
| `AgentMemoryTest.aGatewayThatLosesAnAddressHasThePresentOneSpeakForIt` | Its first ping to a new floating IP was lost, on starved cores, for no known cause. It passed alone, which explains nothing |
| `ServicesTest.theServicesOutliveTheirOwnDeathAndTheAgents` | It looked for the guest's process ids on the host. That is [mended](bugs/kernel-test-kills-a-process-of-the-host.md) |

## Never tried

- Guests were namespaces, taps, and Debian under emulated QEMU. Neither libvirt nor a real Nova was tried, nor vhost-user, nor Open vSwitch before 3.0.
- `AbsentShardTest` exhausts no heap.
- The controllers' units have never run under systemd.
- `AssociationsTest` does not run on the kernel datapath, and the upgrades from 0.5.0 and 0.6.0 have run only in user space.
- The packet model runs no health checks, and [does not draw every past leak](packet-model.md#bugs-that-it-finds-again).
- No procedure of `testing/manual` goes on from an absent member that has the changes [and is not elected](../docs/recovery.md#the-log-has-gone-back).
- On separate machines the switches were always simulated, so no packet has crossed a physical network.
- The audit does not try `up`. JRaft itself is never simulated, and neither the gate's simulation nor its model has unsynced names in a folder.
