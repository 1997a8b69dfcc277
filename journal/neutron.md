# Letting Neutron drive Tern

## The problem

Nothing that clouds already run could drive Tern. A prototype showed that Neutron's model maps onto Tern's, and left four faults. It compared a whole tenant for each change
(439 ms at 5,000 ports). A crash stranded a change until the next sweep. It accepted what Tern cannot do. And two migrations lost 6 and 12 of 400 pings.

## Noticing a change

| Option | Outcome |
| --- | --- |
| ML2's precommit hooks, and callbacks | Neutron 21 calls none when a second binding is made or deleted, or when a router's interface is recorded. Each other resource has a payload of its own |
| A journal of operations | It must be replayed in order, so one refused entry blocks those behind it |
| **Listening to the ORM's rows** | One table says which resource a row belongs to. Chosen |

Before the commit, the listener translates what was touched, which raises the refusal, and inserts a mark for it. A mark holds no data, so order does not matter.
A deleted port's floating IP is cleared by a bulk update, which loads no row, so such statements have a listener too. The first rule that "a deletion is never judged" let a port lose its only address.

A group's mark names no tenant. If the transaction that revokes a rule listed the group's tenants, it would miss one whose first port commits meanwhile, and that tenant would keep the rule.

## Delivering it

A pass reads the tenant's revision, then one snapshot of Neutron, and sends one change that also rewrites a label on condition of that revision. It compares the marked resources and all that they
name, so a port cannot join a group ahead of that group's revocation. Creating the tenant is a change of its own, since "it does not exist" can become true twice.

Passes run in a worker that polls every 50 ms, and not in the request. Requests would race for one fence, and would hang while Tern is away. The price is that Neutron answers before Tern has the change.

A sweep only leaves marks. So nothing is ever written from an old list, and a sweep of a large tenant cannot lose the fence to small changes for ever.

## Figures

Medians of 15, by `tests.long.test_cost`, on three cores of a machine with a load of about 50. They show that size does not matter, and little more: at a load of over 100, all took about twice as long.

| Ports in the project | 20 | 5,000 |
| --- | --- | --- |
| A pass for a new port | 45 ms | 51 ms |
| A pass for a revoked rule of the group of all those ports | 37 ms | 27 ms |
| From a port's POST, through plugging it, until it is ACTIVE | 544 ms | 486 ms |

After Neutron, all controllers or one input controller had been killed or paused under writes, the two APIs agreed within 1.5 s.

Of the scenarios of tempest 33 and its Neutron plugin, 41 pass, and 4 skip themselves. 14 fail on a refusal: 8 for IPv6, 4 for port security, one for a second router, and one for DHCP options.
With every port unfiltered, all five that were run because they expect a packet to be stopped fail. The plugin's modules for metadata, QoS, MTUs, trunks and multicast, among others, were not run.

## The lost pings

The first guess was the tap: a destination gets nothing until its first frame, and the check sent no announcement. That was wrong. All losses fell before the tap was made, within the update of
`binding:profile`. Neutron commits the binding as `unbound`, and binds it again in a second transaction. The prototype sent Tern both states, so the running port had no switch for 0.2 s.

| Three migrations, a ping every 20 ms | Lost |
| --- | --- |
| The prototype | 5, 7, 9 |
| The same, with an `unbound` binding counting if it has a host | 0, 0, 0 |
| This driver, six migrations | 0 of 649 |

That choice had a price. If Neutron dies between its two transactions, the port stays `unbound` there while it has a switch in Tern. So each sweep first has Neutron finish such bindings.

## What is refused

Turning port security off nearly works: `filtered: false` and a pair for 0.0.0.0/0 pass a guest's own traffic. But those who ask for it want broadcasts and foreign MACs, which would stay dark.
So it is refused, although that costs tempest scenarios that the prototype passed. A second fixed IP is refused for the same reason: a pair carries it, but it would belong to no group.

## Nova's event

Neutron sends `network-vif-plugged` only when a status goes from DOWN to ACTIVE. A guest that is replugged quickly, or while nobody follows the feed, never reads as DOWN.
So the driver sends the event itself whenever a port comes up that is ACTIVE already, and for every such port after a gap in the feed.

## Runs under real Nova

By `integrations/neutron/test --on DEBIAN`, on four cores with emulated guests. Most runs shared those cores with another. Neutron 26 and 29 ran under uWSGI, with `neutron-periodic-workers`.
All came before ports could have port security off. "Refused" is a scenario that fails with the driver's reason, as the test demands.

| Neutron | Code | Part | Result |
| --- | --- | --- | --- |
| 21 | `e1bf37e4` | lifecycle, and a guest on a VLAN | passed. The longest gap of a live migration was 0.21 s |
| 21 | `e1bf37e4` | tempest | **failed**, and was stopped after the plugin: one guest's [tap stayed down](bugs/user-space-switch-sets-a-new-tap-down.md) |
| 29 | with the tap's fix | lifecycle, and a guest on a VLAN | passed, with 0.41 s |
| 29 | `cddf7de1` | tempest | the plugin passed: 30 scenarios, 6 refused, 4 skipped. The two other tests **failed**, for the first two causes below |
| 21 | `cddf7de1`, with the tests of `9974ae3a` | tempest | passed. The plugin: 30, 5 refused, 2 skipped. Its own: 14, 9 refused, 1 skipped. All 5 that must notice unfiltered ports did |
| 26 | the same | the move from OVN and back | passed, with [gaps](from-ovn.md#all-hosts-at-once) of up to 7.2 s |
| 29 | the same | tempest, without the plugin | all 5 noticed unfiltered ports. Its own **failed**: 13 passed, 9 refused, 1 skipped, and `test_network_basic_ops` had no answer to its first ping in 30 s |

So each scenario that should pass on 29 has, but never all in one run. Tempest and the lifecycle have not run on 26.

- **A restarted Neutron answered 403** to four of its first requests. It loads its policies at a process's first request, with no lock against its other threads. The driver has no part in that, and the tests now load them at the start.
- **`test_port_update_new_security_group` passed with nothing filtered.** It is content with one lost ping, and a real guest is still booting then. In that check `test_remote_group` takes its place, and each scenario must now fail in a ping: a 403 had counted too.
- **The unanswered ping** most likely met a slow boot, since two clouds ran tempest on the four cores. The port was up 8 s before the pings began. When they ended, the console's length was that of a guest that has its lease and no metadata yet, and Nova's next request for metadata came only then. The scenario had passed in the earlier run.
