# The full notes of 0.1.0 to 0.7.0

Each release's notes as they were published. [The changelog](../CHANGELOG.md) has them in short, and those of later releases.
Links lead to today's manual, which may differ.

## 0.7.0

This release only fixes bugs. Some of those of 0.6.0 could lose a saved change, let any tenant end a layer of controllers, or undo a revocation.

### Upgrading

A running cluster upgrades from 0.6.0 or 0.5.0. From 0.5.0, read the notes of 0.6.0 too. Data folders and backups of every release still open.
The rules go to version 7, and the stored format to 8.

1. Run the new `tern-attach` on each hypervisor. Do the gateways of one external network together, since they now sign what they tell each other.
2. Install the new units, and [upgrade the input controllers](../docs/operations.md#upgrade) one at a time, with the old cluster file.
3. [Start a new tier](../docs/operations.md#a-release-that-changes-the-rules) of logical and chassis controllers, and retire the old one. **From here there is no way back.**
   Without the units, give each new node a `--data FOLDER` for its receipts.
4. Run `tern-attach` on each hypervisor again, and install the new `alerts.yml`.
5. Under OpenStack, install the new driver, run `neutron-db-manage --subproject networking-tern upgrade heads`, and only then restart `neutron-server`.

The cluster then takes feature level 8 by itself. The fixes that are marked (8) take effect only then.
If `cidr6: auto` has ended the input controllers of 0.6.0, start this release on their data folders.

| What changes | What to do |
| --- | --- |
| A change that takes access away, also by moving or deleting a port, is `installed` only once each switch that its tenant has left has confirmed that | After evacuating a dead hypervisor, delete it and run `tern forget`. Or use `wait=reachable` |
| `apply --wait` also waits for earlier moves and revocations that its files may repeat | After evacuating a dead hypervisor, use `--wait-reachable` until it is forgotten |
| An old image of the founder that has saved changes alone stops the real members | Run `tern members trust-disk` |
| Replies through an appliance need no rule only if they return through the same network. When a holder of its pair joins or leaves, an idle flow can wait until its client sends again | Allow other replies by a rule |
| In the OpenAPI document, a resource's list that has no default may be null. Answers are unchanged | Generate Java clients again |
| After a restore or a recovery, no outside address is allocated until every switch has confirmed (8) | Delete and forget those that will not return |
| A TCP connection that both ends' switches have forgotten needs the rules of both directions from then on | Open it again if it ends |
| The user-space datapath keeps no `ingress_kbps`, and the status says so | Use the kernel datapath for that limit |
| A compute token's dry run shows only ports | Use another token for more |
| A [very long answer](../docs/api.md) is a 413 for a dry run, and has no `resources` for a saved change | Read the resources afterwards |
| A port from before 0.5.0 whose MAC stands for a shared address cannot meet that address (8) | Give it another MAC |
| A blank list in a file is an empty one. `--prune` refuses a blank file, and a number such as `500.000` is refused | Leave the field out, write `[]`, or write the number plainly |
| `GET /v1/nodes` needs a majority, and healing needs the input controllers to reach each other's HTTP ports | In an outage, use `tern status --shards` |
| A node that the leader's cluster file lists joins once it runs, unless it was removed | Use `tern node remove` for a node that is to stay out |
| A tenant's names may take 50 million bytes together (8). Names in ASCII always fit | A tenant that has more can add nothing. Delete its resources in parts until it has less |
| A controller's machine needs `bash` | Install it |
| `tern node remove` and `tern members set` revoke the removed controller's certificate | Then [install `ca.revoking`](../docs/operations.md#certificates) on hypervisors and controllers. Run `tern certs` for a controller that you add again, or whose disk you recover from |
| Each guest gets its packets through a second port, `tern_NUMBER`, which is bound to its device | Hypervisors need the modules `ifb`, `sch_ingress`, `cls_u32` and `act_mirred`. Point mirrors at that port too. For hardware offload, first set the bridge's `external_ids:tern-feeders=off` |
| Through a router's address, a host's GRE or ESP reaches nobody while two guests have sent it that protocol in the last 20 s | Give such guests floating IPs |
| Health checks come from source ports below 32,768 | Allow those in a member's own firewall |
| Neutron: Nova's `ovs_bridge` names the bridge, the database URL must be `mysql+pymysql`, and a rule for `hopopt` or a new virtual IP at the gateway's address is refused | Delete such rules and pairs |

### Faults of 0.6.0 that put data or security at risk

Saved data:

- A plain loss of power could start a new history, which voids every token, or stop a sole input controller for good. One damaged bit could stop all three.
- Old disks could undo saved changes unnoticed. Receipts are now saved, those of every running node count, and each answer waits for one. A snapshot or a change of members no longer hides such a loss.
- A damaged sole member could serve a log that was cut short.
- A loss of power could empty the keys that `tern init` or `tern certs` had just written.

Crashes:

- One `cidr6: auto` could end all input controllers, and again at each restart.
- Any tenant could run the logical controllers out of memory, and plain use leaked too.
- A trace, a dry run, a long answer to a change with an idempotency key (8), or a change to many very long names (8) could end an input controller.
- One guest's tiny fragments could end its hypervisor's agent.

Access:

- Under Neutron, a race, a refusal or a reset of the database could keep what was revoked or deleted, and one project's floating IP could reach another's guest. A project could lift a quarantine or a quota, and `hopopt` allowed everything. The comparison deleted what it said that it kept.
- A blank `tenants:` in a file opened an external network to all.
- A revocation was `installed` while a switch that the tenant had left still had the rule. A replica that was behind could reopen a switch's older rules.
- Old flows passed to a removed balancer member, to the next holder of an address or a pair, and to a port's next instance (8). A tap that replaced another got the former guest's packets. Revoked TCP could go on by a guess. User data in flight reached a port's next instance (8).
- After a restore, an outside address could be given out while a gateway still served it (8).
- A compute token could read any tenant's balancers. A new node could get a removed one's key, and switches still took that key. Running controllers now follow the revocations in `ca.pem`. With TLS, a host on an external network can no longer shut a router while the agent runs.

### Other fixes

- **Failovers.** Gateways and members go down only on fresh evidence, and not for one cut replica, a new tier or a returning zone. A dead gateway is failed over also beside a stalled replica or a hung leader. A member that rejoins needs a new health check (8). `reached` leaves out no switch that is only busy.
- **Healing.** Nodes that are stalled or crash in a loop are replaced, and inherit nothing. One cut link, a full zone, a slow member, or replaced input controllers no longer stop it. The map keeps its nodes and zones through recoveries and resizes, and a dead node holds up no upgrade.
- **Members.** A crash in the middle of a replacement no longer stops elections. A lower controller finds a new sole input controller by itself. A sole member's disk from before the others were removed can be recovered.
- **Answers.** A retry takes no `installed` back, and no group is installed before a repeat in it. A tenant that is made again in one change hears nothing of the former. What a switch confirmed just before it died is free again (8). A switch's feed follows migrations (8). A prefix that waits is a 503 (8). `spare_enabled` guards switches that await adoption, and keys expire in a quiet cluster. `survives`, readiness, the alerts and the audit trail's gaps claim only what is known. Traces are right for balancers.
- **Time.** Changes of subnets, labels or long security groups (8) no longer hold up other tenants. Slow disks no longer cost one election after another. After all controllers restart, neither a large tenant's tables nor many open waits hold up other changes. A change that has been refused for 2 s goes first when it returns with its key. Long changes cross a narrow line on a link of their own, compressed (8). Second events no longer wait behind a full cursor, and may then be repeated (8). An input controller that has been cut off for 5 s sends its waiting clients to another.
- **The command line.** A diff shows every field. Exports apply in parts, and with a tenant's token (8). `drain --wait-reachable` skips dead switches. A repeated `--prune` or `drain --wait-up` waits for the first. `tern backup` gives up if each download breaks off.
- **Guests.** One guest's limit, DNS answers or IPv6 sweep cost no other tenant its packets. Balanced connections survive a member's stall or migration, and a member can call its own balancer. A flood to one outside address costs the gateway's other tenants no new flows. Idle TCP through a router's address hears its server after a failover. A shared address follows an owner that migrates while its agent is down. IPv6 follows static routes, failovers and changed prefixes. Silent resolvers cost a guest neither its tenant's names nor its metadata. DNS, DHCP, metadata and health checks follow their RFCs in more cases.
- **Neutron.** Refusals show in a status, are retried in time, and fail no boot at once. Guests get a name server by default, DHCP on a subnet with no gateway, and a name for their IPv6 address. A binding keeps its hypervisor's datapath, which the driver reads from the new `GET /v1/datapaths`. A disabled external network passes nothing. A reserved virtual IP may lie in a pair's range, and any spelling of a protocol's number works. Clearing a routed subnet's gateway is refused, and a new `dns_domain` disables no port.

## 0.6.0

This release is for a region. The controllers survive the loss of a zone and heal by themselves, a tenant may have 128,000 ports, guests get IPv6, load balancers, metadata and names, and OpenStack can drive it all.
It also [fixes faults](#faults-of-050-that-put-data-or-security-at-risk) that could lose a saved change or let revoked traffic through.

### Upgrading

A running cluster upgrades only from 0.5.0. Take an older one there first, its agents too, and wait for feature level 6.
Data folders and backups of every release still open. The rules go from version 5 to 6, and the stored format from 6 to 7.

1. Let the input controllers reach `port` + 3 of every logical and chassis controller. `tern status` says so if they reach none.
2. Run the new `tern-attach` on each hypervisor.
3. [Upgrade the input controllers](../docs/operations.md#upgrade) one at a time, with the old cluster file.
4. [Start a new tier](../docs/operations.md#a-release-that-changes-the-rules) of logical and chassis controllers, and retire the old one. **From here there is no way back.**
   To use zones, add `zone` to the nodes in its cluster file, which 0.5.0 then cannot read.
5. Run `tern-attach` on each hypervisor again, and install the new `alerts.yml`.

The cluster then takes feature level 7 by itself. Use what is new only after that, also `clear`, `wait=reachable` and the events' `switch`.

| What changes | What to do |
| --- | --- |
| A logical or chassis controller that is only written into the cluster file gets no shards | Use `tern node add` and `tern node remove`. A second tier works as before |
| A `null` as `if_revision`, `revision` or `cascade` is refused. So are a blank query parameter other than `after`, and a blank argument or variable of a command | Leave out what has no value |
| A generated client's patch could change fields that its caller had not named | Generate it again from the new OpenAPI document |
| A change is logged as installed before anybody is told | Nothing. `wait=installed` takes one commit longer |
| After an `ovs-ctl restart` that no agent saw, guests wait for a controller | Keep the agent running |
| On the user-space datapath, SCTP, DCCP and UDP-Lite [pass through the agent](../docs/packets.md#sctp-dccp-and-udp-lite), at a limited rate | Use the kernel datapath for more |
| In a cluster that was ever restored, a new gateway must confirm its registration before its network allocates again | Start a gateway before you list it |

### Added

For guests:

- [IPv6](../docs/ipv6.md), beside IPv4. No saved rule starts to allow it.
- [Load balancers](../docs/balancers.md) for TCP and UDP, with health checks, and port forwarding.
- [Metadata and names](../docs/metadata-and-names.md) for stock cloud images.
- A port's [`limits`](../docs/guests.md#limits) on bandwidth and packets.
- An external network's [`tenants` and `ranges`](../docs/resources.md#external_network).

For clients:

- [OpenStack can drive Tern](../docs/openstack.md), through a mechanism driver and an L3 plugin for Neutron.
- A tenant may have [128,000 ports](../docs/resources.md#limits), and one change deletes a tenant of any size. Its [`share`](../docs/resources.md#tenant) lets it make more requests.
- `wait=reachable` and `--wait-reachable` [answer without the switches that cannot be reached](../docs/api.md#while-switches-are-away).
- `GET /v1/events?switch=NAME` follows [one switch's ports](../docs/api.md#events).
- A `put` or `patch` may have [`clear` and `avoid`](../docs/resources.md#operations).

For operators:

- [Zones](../docs/operations.md#zones), for controllers and switches. A whole zone may be lost, and a gateway's tenants fail over to another.
- [Healing](../docs/operations.md#healing): other nodes take the shards of lost logical and chassis controllers, and the load evens out by itself.
- `tern node` [adds, drains or removes](../docs/operations.md#add-drain-or-remove-a-node) one such controller, and nothing else restarts. The logical shards double as their layer grows.
- The status, its page and two alerts say [which losses the cluster would survive now](../docs/monitoring.md#what-the-cluster-would-survive).
- `tern-attach --metrics` [counts the traffic](../docs/monitoring.md#traffic) of each port and outside address.
- `tern addresses` shows which outside addresses are used, held or free. `tern trace --from` [starts outside](../docs/packets.md#trace).
- `tern bench` has more [scenarios](../docs/testing.md#the-benchmark) and `--shape region`, and `tern check --forecast` shares a check [among machines](../docs/testing.md#on-several-machines).

### Faults of 0.5.0 that put data or security at risk

[The journal](bugs/README.md) describes each one.

- A machine that was rolled back with its memory, an old image of a cluster's first member, or old copies of the disks could give wrong answers and undo saved changes.
  One running logical or chassis controller now [prevents that](../docs/recovery.md#the-log-has-gone-back).
- A guard that was `null` or blank counted as no guard, so a stale write could undo a saved change, and `tern apply --dry-run=` saved one.
- A generated Python client's patch could unbind a port, and a Java client's could take an external network's gateways away.
- After a restore or a recovery, an outside address could reach its former tenant: if its gateway had joined since the backup, if its network was declared again, or if the backup was of 0.4.0.
- A gateway that was cut off from the controllers went on serving addresses that had moved. It now yields to its heir.
- Revoked traffic could pass: after an `ovs-ctl restart` that no agent saw; if the flow had no answer before a migration, a restart or a failover; behind an appliance that migrated; or if its server spoke in fragments after the switches had forgotten it.
- On the user-space datapath, a host with which a guest spoke SCTP, DCCP or UDP-Lite reached all of its ports of that protocol, and a SYN between the ports of a half-seen connection was judged by the wrong rule.
- A device that was set up under a vanished one's label got that port's packets. It must now first send from one of the port's MACs.
- Other tenants' kept answers could get a tenant's revocations refused for ten minutes. Every way to [take access away](../docs/api.md#taking-access-away) now passes.
- An input controller that did not hear a chassis shard could call a change installed, if its switch was registered again at that moment.

### Other fixes

Changes that stopped or came late:

- A log that nobody read could stop all changes. Logging never blocks now, a leader that applies nothing hands over, and a controller with a stuck thread is not ready.
- Open connections could end an input controller that had a low limit on open files. A chassis controller could run out of memory when many large switches restarted.
- Under a backlog, input controllers spent their time on refusals, and refused changes for which there was room. Revocations now [go first](../docs/api.md#overload). An operator's burst for one tenant got other tenants a 429.
- A port's `up` waited for later ports on its switch, and for half a second after a leader's death. The agent also takes a quarter less CPU while ports come and go.
- When both replicas of a logical shard restarted, every chassis controller loaded again. The two could also be on one host.
- Restarted chassis controllers read each table before they wrote to it, and slow switches held up changes to others. One on a very narrow line was taken for cut off, which let too many changes in.
- Ports and networks could get a 503 for as long as a switch stayed away. A hypervisor that had died under 0.4.0 stopped every allocation of an outside address.
- On narrow lines, a change of megabytes was saved but never answered.
- Controllers did not start where the folder for temporary files is `noexec`. A host name may now end in a dot: run `tern certs` again if one does.

Answers, events and the status:

- A change could lack its second event, behind a large group or while outages overlapped. With over 100 tenants held up, it could wait for another's switch.
- An installed change could read as not installed after controllers restarted beside a dead switch. After a restore, an input controller with a new disk held every revocation for one dead switch.
- The status called a living switch deleted (see `former_datapaths`), refused changes saved, and running controllers unreachable while a name server was silent.
- The status page called a switch of which nothing was known up to date, dropped selected text, and could not show all of a group's operations.
- `GET /v1/audit` refused a blank `after`.

Commands:

- Behind a proxy, a command could say that a saved change was not applied. One that ran out of patience with a refused write could say "outcome unknown".
- `tern adopt NAME --from` and a resumed `apply --wait` could exit with 0 in vain. `tern backup` with a short `--patience` never left a hung member.
- `apply --in-parts` could give away an outside address or `ofport` that a later part named. An export of 0.4.0 was refused if a port had a MAC that is now reserved.
- `tern-attach` succeeded with no datapath or tunnel, or with a key that the switch's user could not read.

Packets:

- A lease now asks for renewal every 10 s, so systemd-networkd stops renewing only if its guest stalls for over 5 s.
- On the kernel datapath, one guest's flood stopped other tenants' [new flows](../docs/switches.md#new-flows).
- A guest got old packets again after a live migration.
- A gateway kept its tenants when its uplink failed while its agent was down, announced addresses before its uplink had a link, and asked for idle neighbours by ARP for an hour.
- On the user-space datapath, a GRE or ESP flow through a router's address stayed dead after its guest got another address. Fragments could be lost for a shared address, or after a failover and a migration.
- On newer Open vSwitch, the tunnels of `tern up --ovs` died, and one zone's limit in the database stopped the sharing of connections.

## 0.5.0

This release only fixes bugs. [The journal](bugs/README.md) describes each one, and [one page](../docs/known-issues.md) lists those that are left.
**Upgrade soon:** in 0.4.0 any tenant can stop the cluster.

### Faults of 0.4.0 that put data or security at risk

- One change from any tenant could stop all input controllers, again at every restart, or freeze them for minutes. An unforeseen exception now costs one request a 500.
- Saved changes could be lost without a word: through one flipped bit or zeros at the log's end, a member that was replaced while it only hung,
  or two lost disks while the cluster grew, or just after.
- Old copies of most disks went unnoticed, so revoked tokens worked and `installed` was false. The cluster now [stops and says so](../docs/recovery.md#the-log-has-gone-back), and switches keep the lost changes.
- A recovery could repeat group numbers and revisions, with a slow clock or at a low feature level. In the middle of an upgrade it revived revoked tokens.
- A revoked operator token could issue a new one, or take a backup, at a member that had been paused. A retry made a working token in place of a revoked one.
  **List the tokens after the upgrade, and revoke any that you do not know.**
- Any controller's certificate could read and write any switch, and a removed member kept its say in the log. `tern certs` overwrote the authority's key if `ca.pem` was missing.
- `tern apply --in-parts` could delete what its file put, and exit with 0. `--prune` could choose the wrong tenants, and a command with `--dir` could hit the cluster that
  the environment named. Half an export, or a rotation that lost its token, exited with 0.
- `remote_cidr: null` in the API opened a port to everyone. **Look for rules that are wider than you meant.**
- A stale write could undo a switch's change, revive a deleted resource, or delete a changed one. A member that woke from a long pause could apply a retried change again.
- Packets could cross tenants or pass a closed security group: with VLAN tags, in bursts of fragments, with a forged source from outside, to a reused floating IP or port address,
  during a migration, through a way out to a tunnel's end, or after a change of `fail_mode`. Revoked traffic could resume after a migration or `ovs-ctl restart`.
  Fragmented UDP passed between two ports that allowed no ingress. A guest with no egress rule could go on sending when its floating IP was deleted.
- One frame from any guest ended its hypervisor's agent. A guest that filled the connection table shut other tenants out.
- A revocation could be called installed while a switch still had the old rules. A stray rule for untagged frames was never removed.
- Callers with no token, clients that retried, one tenant's labels, one backup, many moves of many ports, or a long absence of a chassis shard could run an input controller out of memory.
  So could long answers that were kept for idempotency keys: under 8 GiB, their room now [follows the smallest heap](../docs/api.md#limits).

### Also fixed

- After a restore or a recovery, no switch that was registered later got any change. `tern restore` no longer carries an earlier adoption into the restored cluster.
- A restore works onto other machines, with deleted switches in the backup, and in the middle of an upgrade. A leader can be replaced, also one of an older release. `members set` outlasts a member that restarts, and the cluster a loss of power in its middle, but for the case in the README's known issues. A replacement no longer holds up an upgrade, and a member on a slow link catches up.
  Logical and chassis controllers learn of a new or moved input controller without a restart.
- `adopt`, `resize`, `upgrade`, `up` and `drain` no longer report success early, empty switches, or cut off migrating guests.
  On a local cluster, input controllers that restart after a failed `upgrade` keep the old tier, and `--base-port 0` keeps off the ports of other clusters.
- Saved changes could stall or pass 10 s behind a logical controller that was cut off, a busy tenant, slow switches, or a flood during faults. Paused switches, or a chassis shard that had lost the logical layer or heard only a part of it that was cut off, got other tenants refused. In the middle of an upgrade, the old tier hid an overload of the new one.
  A stream of small changes could outrun one switch, and a change that moved many ports could get 503 again and again. A controller that wakes from a pause now answers 503, not 429. A refusal could come later than stated.
- A controller that was paused or cut off no longer ends a wait with `installed: false` for what it has missed. If it cannot tell, a change with a key gets a 504: retry it at another.
- While a chassis shard has no controller, tenants on other shards get their `installed` and their port numbers. A leader with a narrow link no longer holds up all changes behind a long one.
  `TernNotInstalling` fires if the new tier fails in the middle of an upgrade, and one deaf input controller no longer silences the alerts on switches: load the new `alerts.yml`.
- A dead gateway is replaced also if its tenants are large, or the leader hears no chassis controller. So is one whose uplink is missing, is set to `no-forward` or has lost its link.
  A spare interface with the uplink's label takes over from one with no link, and outside addresses are announced on an uplink's new interface.
- A stale chassis controller no longer blocks `installed` or calls ports down. The status and its page say when changes are saved and not installed.
- A table that waits for its check stays in the status when its switch changes controllers again. An input controller that has just started or woken no longer omits switches that lack an old change.
- Whatever a read shows now changes only with a revision, an event, a line in the dry run and an audit entry. The audit trail tells who issued or revoked each token, and loses nothing to a leader's clock that is behind.
- A port says with `up_stale` when Tern does not know whether it is still up. `spare_running` also guards a guest at the destination of its migration.
- The event feed tells no change as installed twice unless many thousands are held up, and a dead switch no longer holds up other tenants' second events while their changes are in the history.
- An export rebuilds a tenant that is over its quota, or has a floating IP with no way out.
- Event cursors outlast rolling restarts. A retry gets the first answer across an upgrade, with `spare_running`, and after many elections among clocks that differ.
- No command calls a saved change refused because its token was revoked meanwhile, or takes a proxy's 404 to mean that a resource is gone. An `apply` with `--idempotency-key` that is not served exits with 4, not 3.
- The warning about a switch's certificate ends once that is renewed, with no restart.
- `drain`, `adopt`, `token` and `certs` read a name with a blank or a combining accent as the cluster does. `backup` and `members set` keep to `--patience`.
- Every name and value that Tern prints can be written back, and found at its URL. `tenant: null` at the top of a file is refused, and no longer names a tenant.
- Guests keep their traffic through migrations that meet failovers, shared addresses or other migrations, and through restarts of the agent or of Open vSwitch.
  A shared address follows a takeover that an agent missed. A port on an internal device is down while that is.
  A stale ARP cache no longer darkens an address that starts or stops being shared, and fragmented replies come from a server that has been replaced.
  Replies pass an appliance, and fragments pass a gateway. A migration's source relays for a late sender for as long as it runs, also after further migrations.
- A packet that is too large for another of the tenant's networks is cut up, or its sender is told. ICMP errors reach a server whose rule names a protocol or a port. `trace` follows `host_routes` and VRRP.

### Upgrading from 0.4.0

Follow [the steps for a release that changes the rules](../docs/operations.md#a-release-that-changes-the-rules): the hypervisors' agents, the input controllers, and then a second tier.
Coming from 0.3.0, the same steps work in one go; read [0.4.0's notes](#upgrading-from-030) too. Some fixes take effect only when the feature level has risen to 6, so finish the upgrade.

A cluster that ran an unreleased build of 0.5.0 must move by [backup and restore](../docs/recovery.md#back-up), since its log may not replay as it did.

**If a change has stopped your input controllers,** start them from this release, on the same data folders. They refuse that change and go on, with nothing lost.
Then do the other steps. **Switches that got no changes after a restore** recover when the new tier takes them over, with no flush.

Operators:

- Run `tern certs`, and then [replace the authority](../docs/operations.md#certificates). Until then the old certificates of input and logical controllers can still drive a switch.
- Install the new `alerts.yml`.
- A new agent [does not know who has a shared address](bugs/stranded-claim-is-not-followed.md), so all its ports get the packets. Have the holder announce it again once the agents are replaced.
- `trust-disk` needs the cluster file's own token, and a member that is not waiting refuses it.
- Bring back or forget every switch that is down before you finish. Otherwise the external networks may give out no address until you do.
- While a member is down, a cluster grows only if all the others were started with the new cluster file.
- After a restore or a recovery, a change that cuts traffic off reads as installed only once every switch is adopted and back, or deleted.
- Disable a controller's unit on a machine that you have replaced.
- After `ovs-ctl restart`, guests get traffic only once the agent runs. The bridge must allow OpenFlow 1.0, 1.2 and 1.5; `tern-attach` sees to that.
- A port on a device of `type=internal` or `tap` is now `up` only once that is set up, or moved to another namespace. Do not wait for `up` before that.
- `tern-attach` keeps the listener's address when it is run again. To listen on all addresses again, give `--listen 0.0.0.0`.
- On the user-space datapath, [start Open vSwitch with `--disable-system-route`](../docs/guests.md#live-migration) if migrations must lose no packet.

Programs that use the API:

- A port or an address pair cannot be given a MAC that starts with `0e:74`, or `0e:80` to `0e:8f`. Shared addresses use those.
- After a restore or a recovery, a new outside address is a 503 until the network's gateways have caught up, unless an operator names it. In 0.4.0 it could still lead to the tenant that had lost it.
- In a security rule, leave a field out in place of writing `null`.
- When you remove or change an `external_network`, leave the old outside address out. One that is named and cannot be used is now a 400.
- A delete with a stale `revision` is a 412, and so is a write with the `revision` of something that was deleted since. Leave the `revision` out to write anyway.
- A gateway's failover and a migration's end give what they alter a new revision, so read again after a 412.
- Release an outside address in one change, and give it to another tenant in a later one. Retry after a 503.
- Use a new idempotency key for each different request, also to issue or revoke a token. A revocation under a used key is now a 409, and revokes nothing. Give each parameter once.
- A tenant's labels and descriptions may total [32 million characters](../docs/resources.md#large-changes). A request may have 100 headers.
- The status's `installed` waits for a deleted switch. `tern forget` one that will never return.
- A change with an idempotency key must be uploaded within 30 s. On a link too slow for that, send smaller changes.
- Do not pipeline a change behind long waits: after 30 s it gets a 503, or its connection is closed.
- `wait=up` waits while no chassis controller is heard. With `spare_running`, end a migration only once the guest is plugged in at its destination.
- `spare_running` also guards a port whose switch the input controller has never heard of.
- A tenant whose kept answers take 32 MiB can get a 429 also for a revocation, and from 24 MiB for one that adds a rule too, if its answer is long. Send it without a key then.
- While many changes are held up, an event cursor can have 14 KiB. Let any proxy pass so long a URL.
- A backup's answer has no `Content-Length`. The status has no switch state `unlisted`.
- Gateways drop tagged frames, UDP to port 6081, and packets from outside whose source is in the router's own subnets.

Scripts that use the command:

- Deleting or patching a port that is up needs `--force`, as other ways of [cutting off a guest](../docs/cli.md#running-guests) did. Disabling it does not.
  Between a restore and a switch's adoption, all its enabled ports count as running.
- Give `--overwrite` to apply an export of something that was deleted since, or to `delete -f` one of something that has changed since. In a cluster that was restored or recovered, an export of what it lacks needs it too, unless its revisions are later than that.
- `--prune` ignores `TERN_TENANT`, so type `--tenant`. It also prunes a tenant whose file lists nothing else, and refuses a folder with files in unread subfolders.
- With `--dir`, variables that name another cluster are ignored.
- `tern check` counts the 10 s from the first sending. Give it `--overloaded` or `--majority-lost` for a run that had those.
- `drain` exits with 1 if it left a migrating port, or if the switch still relays for one after `--timeout`. `adopt` waits until each switch has been looked at, and exits with 5 if one has not. Any command exits with 1 if its output could not be written.
- A repeated `apply`, `delete -f` or `drain` with `--wait` waits for whatever the first one waited for. With nothing left to send, it [may wait for more](../docs/cli.md#common-options).

## 0.4.0

### Fixed

- Accepted changes could take over 10 s under lasting overload, or when many tenants wrote to one switch. A change is now [admitted by its true cost](../docs/api.md#overload),
  and refused quickly if it cannot be installed in time. Small changes of tenants with large security groups no longer queue.

- Saved changes could be lost if a member had missed a change of members and others came back with empty disks. A rebooted member now
  hears everyone whom any disk or cluster file names.
- Damage on most disks now starts a new history, and a damaged last entry is no longer taken for an interrupted write.
- A revoked token worked again after a restore or a forced recovery.
- A recovery can go on from a removed member's disk, and a member with an old list of members no longer blocks an election.
- A deposed leader's late request, or a disk that had been full long before, could stop a healthy input controller.
- An input controller whose disk hangs refuses requests, and `tern_input_ready` says so.
- A subnet move overrode an address that the same change gave, and renumbered ports that still fitted. Both now stay.
- Events and dry runs name every resource that a change alters, such as the ports of a moved subnet or of a deleted switch.
- Writing back a stale read silently undid newer changes. It is now a 412.
- A leader whose clock was ahead for a moment stopped idempotency keys from expiring.
- A tenant that has used up its room for idempotency keys can still take permissions away.
- An answer with `"installed": false` could have an empty `pending_switches`. A change that no switch lacks now counts as installed.
- The status left out switches that waited for a large change. They are now listed as `waiting` after a second.
- A port could stay `up` on a switch that had restarted empty.
- An event cursor that waits for a change, and the status's `installed`, outlast a restart of all controllers.
- A logical controller of another release than its chassis controllers is no longer `ready`, and no longer floods its log.
- `tern up` on an earlier release's folder starts this release's simulated switches, and never mixes releases within a running tier.
- One tenant's idle connections could lock out other tenants, operators and `/healthz`. When all are taken, the caller with the most now loses one.
- A request that the caller may not make gets its 403 before any work is done for it. Idle readers of events sleep until there is news for them.
- Packets could cross tenants when a tap's name or an interface's number was reused, and a guest could lose its network after a soft reboot.
  An [agent](../docs/switches.md#the-agent) now binds interfaces on the hypervisor, in place of the guard and its upkeep. Nothing is renumbered,
  so qdiscs stay, and bound ports can be plugged in with no controller.
- A missing agent and a blocked tunnel show in `tern status`, and raise an alert.
- Former ports' connections no longer fill the connection table. Other programs' zones and limits, and `nf_conntrack_tcp_loose`, are left alone.
- A blank `remote_cidr`, `remote_group` or port in a file opened the rule to everything. Blank values are refused.
- An operator who applied a tenant's export unbound its ports. An export also applies back when it is large or empty.
- `tern drain` and other commands cut off running guests without a word, and `tern trace` did not say that a port is not up.
- Generated clients could not read the answer to a write, or a revision after a restore.
- A retried request for a token left a second one.
- Messages print control characters as text, and name a no-break space or a `//` comment in a file.
- An edit by hand is again repaired or reported within 2 s, also when a switch changes controllers. A flushed switch is never filled with an older group.
- A controller that was cut off from a switch could hold up a large change for 15 s. A slow switch could be sent a large change twice, and jitter moved switches between controllers.
- Resyncs no longer delete a switch's meters. Chassis controllers no longer grow while switches are deleted quickly.

### Added

- [Guests](../docs/guests.md) get DHCP, with a network's `mtu` and a subnet's `dns_servers` and `host_routes`.
- External networks, source NAT and floating IPs, with gateways that fail over.
- Live migration that loses no packet, with `migrating_to`.
- `allowed_address_pairs`, for appliances and for addresses that keepalived moves. Rules can name any IP protocol, and ICMP types.
- An [audit trail](../docs/monitoring.md#the-audit-trail), and named [tokens](../docs/api.md#tokens) for operators and compute services.
- `labels` and `description` on every resource, `locked` on a port, and `add_rules` and `remove_rules` in a patch.
- Lists take filters and give a cursor, and events can carry their resources. `tern apply` has `--diff` and `--prune`.
- The status says since when a switch lags, what waits for it, and what to do about controllers that are down.

### Faster

- Under load the leader gathers changes for 0.5 ms in place of 2. A logical shard with nothing to do holds up no change, second replicas
  work in batches until they are needed, and chassis controllers report promptly only while somebody waits.
- Chassis controllers translate a change once for all its switches, and audits no longer hold up their bundles.
- Input controllers hold the configuration as bytes. They need about half the memory, and apply a change in under half the time.
- Answers to idempotency keys no longer cap the rate at 27,000 changes a second.

### Upgrading from 0.3.0

- Remove `backlog_floor` from `tuning` if you raised it for a higher rate. The room now follows the measured speed, and the default is 128.

- DHCP is on for existing subnets, and gives out an MTU of 1450. Set `mtu` on networks whose guests use another.
- A frame now goes to the port that has its destination IP, whatever its MAC. Give a port that takes others' traffic by MAC a range in `allowed_address_pairs`.
- **Before** the controllers, unpack the release on each hypervisor and run its `bin/tern-attach --name NAME`. The agent waits beside the guard.
  Then [upgrade the rules](../docs/operations.md#a-release-that-changes-the-rules), which loses no packet. Run `tern-attach` once more, to remove
  the guard and close the database's listener. Give it `--ovsdb-port` if that was not 6640.
- Tern no longer sets a device up. Whatever plugs it in must do so, after labelling it, as libvirt and Nova do. A device that is set up
  under the name and label of a vanished one is now taken for that guest, as after a soft reboot. The guard used to remove that label.
- A switch needs no `ovsdb`, and `tern label` is gone. Use 0.3.0's before you upgrade, or [label by hand](../CHANGELOG.md#label-the-interfaces).
- A restore, `trust-disk` or the loss of most disks now revokes every token but the cluster file's. Issue them again afterwards.
- Take removed input controllers out of the cluster files, or members wait for them after all have rebooted.
- Group numbers and revisions now jump to 16 digits after a restore or a forced recovery. They still fit in a double.
- A write that changes nothing no longer raises the revision or makes an event.
- A `revision` in a write is no longer ignored. To put an old export back over newer changes, remove its `revision` fields, or give `tern apply --overwrite`.
- To renumber a subnet's ports, move it to a range that does not hold their addresses. Widening it no longer does.
- Do not replace `/opt/tern` or `/etc/tern/deployment.json` while old nodes use them. [Install beside them](../docs/operations.md#upgrade),
  with the new units, which take each node's release and cluster file from its `NAME.env`.
- A `put` that leaves out a port's `switch` keeps it. To unbind the port, write `"switch": null`.
- A command that would [cut off running guests](../docs/cli.md#running-guests) needs `--force`.
- In a file, write `null` in place of a blank value. In a rule, leave the field out.
- A change that a switch holds up gets its `"installed": false` event after 2 s, and a second event once it is installed.
- The audit trail takes up to 16 GiB beside each input controller's log. `audit_bytes` sets less.
- In the OpenAPI document, every write answers an `Outcome`, and the operations' types end in `Operation`. Generate clients again.

## 0.3.0

### Fixed

- A tenant could keep another's large change, such as a revocation, out for minutes, even with changes that failed. Many tenants could hold one switch for over 10 s.
- A wait whose client has hung up no longer counts against its tenant.
- After `trust-disk`, the loss of most disks or a restore, group numbers and revisions were used again, so `installed`, `if_revision` and
  event cursors could be wrong. They now [jump to 14 digits](../docs/recovery.md#a-new-history): keep them in 64 bits.
- That recovery elects the best disk that is left, even if its term is behind. A member that returns with the lost changes stops.
- `tern up` after a failed `tern upgrade` starts the new tier, and the upgrade can then finish.
- `tern drain` and `tern label` say which switches they did when they stop half way. No command claims that nothing was applied after saving a change.
- `tern check` counts a wait that ran out as late, also without switch logs.
- A guest whose tap had the name of a vanished one could get that tenant's packets. A guard on the
  hypervisor now prevents it, also with no controller.
- A port is no longer `up` while its device is gone or set down, and a vanished device no longer keeps the port from its replacement.
- `ovs-ctl restart` restores the rules again, and forwards with no controller.
- A busy machine is no longer slowed, or cut off at 32,768 connections. A port is [limited](../docs/switches.md#connections) only once it
  crowds the table, and the status says so. Removing a port no longer stalls its switch.
- A switch no longer runs out of port numbers after many short-lived ports. This starts at feature level 4.
- A hypervisor takes up a renewed certificate in whichever order its files arrive. A leftover Geneve port is reported.
- `tern-attach` fails if a listener does not start, and replaces another controller's settings only with `--replace`.
- Reads, `wait=up` and events agree on a port's `up`, at every input controller. One that cannot hear the chassis layer no longer
  reports every port as down, and `wait=up` no longer ends early with `false`.
- Seating no longer leaves a tap down. Disabling and enabling a port keeps its interface's number and qdiscs.
- In an outage, a restarted input controller's status gave its own old group as the cluster's. It now goes by the other controllers.
- `/rules` could omit an acknowledged change, or give the old tier's rules in an upgrade. `pending_switches` could omit a switch that a
  tenant was leaving, or a deleted one. A switch's ports are listed by name.
- A held event or group request ends with 503 when its controller loses the majority. A dead switch no longer costs a follower its place
  in a rolling restart.
- A twin's first write to an empty switch is no longer logged as a foreign one.

### Changed

- Load no longer makes chassis controllers trade switches, and one with a slow path or that keeps stalling is relieved by its twins. A takeover reads
  no table, so an edit by hand in that moment [may wait for a routine audit](../docs/guarantees.md). The API refuses by the oldest update that waits for a controller.
- Under load, groups are 2 ms further apart, which saves CPU. A change to a tenant on many switches does not wait. `groups_in_flight` is 2 by default.
- `election_timeout_ms` is 100 by default, and grows by itself after short stalls and across a network. A leader that is far from the others hands over.
- Nearly all bundles take one round trip to the switch, and a packet lost on the way no longer costs 200 ms. Tern now uses table 251 too.
- A failed chassis controller's switches [spread over up to six others](../docs/architecture.md#shards-and-streams), and a standby costs less.
  The chassis layer has more shards than nodes, so `shard` in its status and metrics is no longer a node's number. Two chassis
  controllers that are not neighbours may now share switches: restart them one machine at a time.
- [Fair queues](../docs/api.md#overload) replace turns and prices. Large changes on different switches run together, and a tenant is charged for the work really done.
  A tenant over `tenant_rate` is slowed, not refused.
- An input controller holds its state once, so it needs less memory and serves reads sooner after a start. A dry run no longer copies the
  cluster, or waits to repeat other tenants' changes.
- A bundle that gives a port a new seat no longer waits for the hypervisor's database. Commands start about 0.1 s sooner.
- Waits are answered promptly also while tens of thousands of switches lag. `tern_input_lagging_switches` is updated once a second.
- Commands keep waiting while the cluster says to come back, and show that they are waiting.
- `tern chaos` and `tern bench` have the faults `delay`, `lose` and `stutter`. `tern bench --scenario heavy` times honest heavy work, and every
  scenario but `rate` fails if a change takes over 10 s from its first sending.
- `tools/fleet` runs a load test on several machines, and `tools/heavy-work` compares releases on large changes.
- Metrics: `tern_chassis_takeovers_total`, `tern_chassis_barriers_total` and `tern_chassis_nudges_total`.

### Changes that a program may notice

Coming from 0.2.0, read [the preview's list](#030-preview) too. Its rows on budgets, turns, meters and a port's limits no longer apply.

| change | what to do |
| --- | --- |
| A request may wait 5 s in a queue before it is answered | Give clients a longer timeout than that |
| Commands wait for as long as the cluster is busy | Pass `--patience 15s` to give up as before |
| Group numbers and revisions have 14 digits after a restore or a forced recovery | Keep them in 64 bits |
| A port keeps its `up` while no chassis controller is heard | Use `/v1/status` to notice such an outage |
| While no input controller serves, `/v1/status` sets `at_least`, and may lack `committed`, `installed` and `lag` | Take a missing one as not known |
| A chassis `shard` is no longer a node's number | Check your own dashboards and alerts |
| `chassis_bundles`, `chassis_resyncs` and `chassis_audit_rules_per_second` are for a whole node, not for each shard | If you set them, check them against [the defaults](../docs/tuning.md#chassis-controllers) |
| The rules use no meters, and old ones are deleted, so ARP requests and gateway pings have no limit | `ingress_policing_kpkts_rate` caps a guest that floods them |
| `tern_input_throttled_total` no longer has the cause `log` | Use `backlog`, which now counts those refusals |
| An interface's label ends with its device | Label it again when you make the device again. libvirt and Nova do |

### Upgrade from d01a660 or 0.2.0

Both upgrade straight to this release. The rules change, so [the lower layers are replaced](../docs/operations.md#a-release-that-changes-the-rules),
not restarted. Changes flow throughout.

1. Adapt your programs, as above.
2. From 0.2.0 only: give each switch a certificate in its own name, and let the chassis controllers reach TCP port 6640 on the hypervisors.
3. Upgrade the input controllers one at a time, with the old cluster file.
4. Start a new logical and chassis tier, under new names and ports. From here on there is no way back.
5. Wait until the new nodes are ready, and `tern status` lists no switch that it did not list before. Stop and disable the old tier.
6. Restart the input controllers in turn with the new cluster file. The feature level rises to 4.
7. On each hypervisor, delete the interfaces whose device is gone. Copy `bin/tern-attach`, `bin/tern-guard` and `bin/tern-upkeep` into one folder,
   and [run `tern-attach`](../docs/switches.md#attach-a-hypervisor). It needs `openssl` and `ss`. Give it `--connections` again if you used that, and
   `--replace` if `ca.pem` has moved to another folder. Until then the hypervisor has no guard, and keeps its old connection limits.
8. From 0.2.0 only: [label the interfaces](../CHANGELOG.md#label-the-interfaces). Do steps 7 and 8 at once, since until then no machine can
   start on a new or moved port.

Data and backups of every earlier release open as they are.

| format | version | notes |
| --- | --- | --- |
| feature level | 4 | d01a660 is 3, and 0.2.0 is 2 |
| rules | 3 | d01a660 has 2, and 0.2.0 has 1 |
| the configuration image | 4 | 1 to 3 are read. Until the feature level rises, the old level's version is written |
| commands in the log | new type 21, a report of ports that cannot undo a newer one | written only from level 4 |
| links between input controllers | 1 | with optional fields, and a new frame for peers that ask for it |
| links between chassis twins | 4 | |
| confirmations | 3 | input controllers also take 2, from the old tier |
| group streams | 2 and 3 | 3 goes to chassis controllers, and names the placement of their shards |

## 0.3.0 preview

This is commit `d01a660`, which still calls itself 0.2.0.

### Fixed

- An interface that took over another's OpenFlow port number got that port's traffic. Interfaces are now
  [known by their label](../docs/switches.md#plug-a-machine-in), and any other gets nothing.
- On the user-space datapath, fragments of a datagram that was never completed could reach another tenant's port.
- One packet of IP protocol 0 could change the kernel datapath's verdict for others. That protocol is now dropped.
- Open connections survive a migration, a move back and a restart of Open vSwitch at one end, whichever end speaks next. If both ends
  have moved or restarted since its last packet, a connection goes on only once its opener sends. Allowed datagrams pass
  when fragmented, and gateways answer fragmented pings.
- A restored cluster could reuse tunnel keys and MACs that were still in use. `tern adopt --dry-run` now counts the rules that the
  switches really hold, and `tern up` on a restored folder returns.
- An input controller that restarted after a failed sync could acknowledge changes that a reboot then lost.
- A flush, an edit by hand or restored old flows are repaired at once, or reported within 2 s. This needs Open vSwitch 3.0. A foreign
  rule in table 250 can no longer let a stale bundle through.
- A missing tunnel port or a wrong `fail_mode` is mended through the database, or reported.
- `lagging_switches` lists every switch that is not known to be right, and `trace` says `installed` only if the tenant's switches are.
- A deleted switch whose address answers with another datapath id holds up no wait. After both replicas of a chassis shard restart,
  a dead switch holds up only its own tenants' older changes.
- A chassis controller that has lost the input layer leaves its empty switches to its twin.
- A new input controller answers `installed` without a restart of the chassis layer, and a removed one's certificate has no say.
- A host name that moves is followed within a second.
- Lower layers that keep up with a delay, or that one input controller cannot hear, no longer cause 429s. A 429 for the cluster's load
  always has `Retry-After: 1`.
- A large change holds up only the switches that it writes, and no longer makes chassis controllers reload.
- Moving a large subnet holds up other tenants' changes for much less time.
- Reads, traces and dry runs no longer delay changes. Long bodies and unread answers can no longer exhaust a controller's memory.

### New

- Ports have `iface_id` and `up`, and switches have `ovsdb`. `wait=up` and `--wait-up` wait for a port, and events list the `ports`
  that went up or down.
- `tern-attach` prepares a hypervisor, and `tern label` converts one from 0.2.0.
- `tern forget` ends the wait for a deleted switch. `tern upgrade` upgrades a local cluster.
- Certificates warn 90 days before they end. `tern certs --renew` and `--replace-authority` need no outage.
- ETags, `HEAD`, `GET /v1/resources?kind=KIND` and `GET /v1/status/switches`.
- The OpenAPI document types every operation and patch, so a generated client can write all fields. Take it from `GET /v1/openapi.json`.
- A port range takes at most 7 rules, down from 30. A switch holds 104 base rules, up from 31.
- Metrics: `tern_http_held_bytes`, `tern_http_evictions_total`, `tern_logical_bulk_builds_total` and `tern_certificate_expiry_timestamp_seconds`.
- `tern bench --scenario bully`, `tern check --upgraded`, and forwarding tests on real TCP/IP stacks and the kernel datapath.

### Changes that a program may notice

| change | what to do |
| --- | --- |
| `ofport` no longer says where to plug in, except on ports that show `by_number` | Write the port's `iface_id` in the interface's `external_ids:iface-id`, and leave `ofport_request` alone |
| A port that is plugged in or enabled again gets traffic a moment after it is installed | Use `wait=up` |
| After a restore of a backup from before the labelling, ports that were plugged in by number lose their traffic when adopted | Run [`tern label --restored`](../docs/recovery.md#adopt-switches) first |
| Ports in a change's answer have `up`, which a retry works out afresh | Leave it out when comparing answers |
| A switch's certificate must bear the switch's name | Run `tern certs --switch NAME` for any that differs |
| A tenant has one budget at all input controllers together, and requests are [priced by their work](../docs/api.md#overload) | Raise `tenant_rate` if a tenant spread over 200 units a second among several |
| Large changes take turns, an operator's too, and may get 429s for 35 s or more | Obey `Retry-After` |
| A page also ends at 1 MiB, so it may have fewer items than `limit` | Follow `next` or `cursor` |
| `If-Match` and `If-None-Match` are obeyed. On `POST /v1/changes` they are a 400 | Use `if_revision` there |
| A `Content-Encoding` other than `identity` is a 415. The probes and the status page take only `GET` and `HEAD` | Send plain bodies |
| Allocated MACs no longer count from 1, and event cursors end in `~N` | Treat both as opaque; old cursors keep working |
| `GET /v1/groups` shows `cluster` and `feature_level`, and a group may have no changes | Allow for both |
| `/status` has `feature_level` and `top_feature_level` in place of `commands` | Read those |
| A change that is not installed in 10 s counts as `overdue` in `/v1/status/timing`, and has no time | Watch that count too |
| `tern_input_backlog` is in the new units, and `tern_input_throttled_total` has the cause `turn` | Check your own alerts |
| A port may have 32,768 tracked connections, and send 1,000 ARP requests and gateway pings a second | `tern-attach --connections` raises the first |
| Two ports with only egress rules can no longer reach each other by sending UDP at the same time | Add an ingress rule |
| The rules use meters, which Open vSwitch does not save, so a restarted switch is empty until a controller fills it | Restart switches while the controllers run |
| The simulated switch of 0.2.0 refuses the new rules | Restart it from this release, as `tern upgrade` does |
| A controller refuses to start if its host name stands for loopback while others are on other machines | Mend `/etc/hosts` |

### Upgrade from 0.2.0

The rules change, so [the lower layers are replaced](../docs/operations.md#a-release-that-changes-the-rules), not restarted. Changes flow throughout.

1. Give each switch a certificate in its own name. Let the chassis controllers reach TCP port 6640 on the hypervisors.
2. Upgrade the input controllers one at a time, with the old cluster file.
3. Start a new logical and chassis tier, under new names and ports. From here on there is no way back.
4. Wait until the new nodes are ready, and `tern status` lists no switch that it did not list before. Stop and disable the old tier.
5. Restart the input controllers in turn with the new cluster file. The feature level rises to 3. Until it has, new fields, conditional
   writes and `tern forget` get a 409, and each input controller keeps its budgets alone. Afterwards, logical controllers of 0.2.0 are refused.
6. At once, run `tern-attach` on each hypervisor and [label the interfaces](../CHANGELOG.md#label-the-interfaces). Until then no machine
   can start on a new or moved port. Open connections survive.

Nodes of 0.1.0 cannot run beside this release: upgrade through 0.2.0, or stop them all first.
Data and backups of 0.1.0 and 0.2.0 open as they are. With 0.1.0's data, the limit on one change's rules starts at level 3.
Found or restore a cluster with input controllers of one release only.

| format | version | notes |
| --- | --- | --- |
| feature level | 3 | 0.2.0 is 2 |
| rules | 2 | the version rule names it, and 0.2.0 takes that for another cluster |
| the configuration image | 3 | 1 and 2 are read, and 2 is written below level 3 |
| commands in the log | new types 7, 8, 10, 16, 17 and 20 | written only from level 3 |
| links between chassis twins | 3 | |
| confirmations | 2 | with new frames and optional fields |
| group streams | 2 | a chassis replica opens two connections to each logical replica, on one port |

## 0.2.0

Wrong answers and stalls that are fixed:

- A change is no longer called installed when a switch that lacks it is deleted and its `datapath_id`
  is registered again. Nor is a tunnel key that such a switch may still hold freed for reuse.
- A read could be stale while the leader was removing itself and the network was cut.
- A damaged snapshot on the leader stopped the input controller that was sent it. The copy is now checked
  first, and the leader writes a new one.
- An input controller whose answers to the leader were lost could stop, or fail to catch up.
- A leader whose disk hangs, or that runs far slower than a follower, hands over. A slow follower answers 503.
- `GET /v1/groups` without `from` no longer answers 410 under load, and a page of events never exceeds `limit`.
- A client that sends `Connection: close` with a long body gets its refusal, not a connection reset.
- `tern get` no longer prints an empty list when `--api` names a logical or chassis controller.

Changes that a program may notice:

| change | what to do |
| --- | --- |
| A change that would rewrite over 23 million rules is refused with 413, as it could take over 10 s. Tenants may be as large as before | [Work in parts](../docs/resources.md#large-changes) |
| `GET /v1/groups/{n}` answers 410, as documented, for a group that has left the history | Match 410, not 404 |
| `tern apply` refuses two different descriptions of one resource, where the last used to win | Give the later one `op: put` |
| `tern init` refuses an even number of input controllers | Name 3 or 5 |
| An empty path or tenant, and an `--idempotency-key` outside ASCII, are errors in the command line | Leave the option out, or use ASCII |

Other changes:

- A crashed leader is replaced as soon as its links close, without the election timeout.
- A change that lay unread for 2 s gets a 429, and less unwritten work is allowed while it drains slowly.
- `tern status` says why a controller waits, and `tern help` lists the commands.
- [Under overload](../docs/api.md#overload), refusal starts after 1.5 s of waiting instead of 1 s. Accepted
  changes then wait about 500 ms for the log (`log_wait_ms`), tenants that ask for little are served
  ahead of those that flood, and in a storm of 429s each is held for up to 500 ms.
- `max_pending_changes` is 12288 by default, and `max_group_changes` 4096.
- Groups are paced by load and by the number of shards. `min_group_interval_us` 0 turns that off.
- New connections no longer wait for seconds to be accepted during a flood.
- A chassis controller's new connection to an `ssl:` switch no longer fails twice before it succeeds.
- A snapshot that an input controller was sent no longer stays on its disk until the next restart.
- A chassis controller logs the name of a switch whose table an audit repaired.
- Changes to few switches pass those to many, and a bundle takes fewer packets.
- Input controllers restart sooner. They take a snapshot every few seconds under load
  (`snapshot_after_bytes` is 2 MB, from 16), and snapshots share files by hard links, which the data
  folder's file system must support. After a restart, `/v1/groups` and `/v1/events` reach less far back.
- Input controllers apply a change in about two thirds of the time, and a snapshot of a large
  configuration no longer holds changes up.
- TLS uses BoringSSL, which comes with Tern. Handshakes on a node that has just started cost a fifth.
- An input controller is ready only while it is level with the leader, and otherwise answers 503.
- A large change is saved over slow links, where it used to set off one election after another.
- Only an input controller's certificate is accepted on the Raft port. Existing certificates still
  work; make a new input controller's with this version's `tern certs`.
- A controller's memory follows its state and its load, not its heap's limit, and `/metrics` shows it.
- Controllers start in half the time after `libexec/make-cache`. A node's key must be in PKCS #8
  (`BEGIN PRIVATE KEY`), as `tern certs` has always written it.

To upgrade from 0.1.0, [restart the controllers one at a time](../docs/operations.md#upgrade). Its data
folders and backups open as they are. There is no way back once a node has written a snapshot.
Do not pause between the input controllers. One of 0.1.0 that falls some seconds behind a leader of 0.2.0
is sent a snapshot, and stops with `has format 2`. Upgrade it, and it starts from the same folder.
The limit on a change's rules starts when the last input controller is upgraded, and 0.1.0 cannot apply
the log after that.

| format | version | also read |
| --- | --- | --- |
| the configuration image in snapshots and backups | 2 | 1 |
| snapshots (backups stay at 1) | 2 | 1 |
| commands in the log | 2 | 1 |

## 0.1.0

The first release: input, logical and chassis controllers, the HTTP API and the `tern` command, for
IPv4 networks, routers and security groups on Open vSwitch.

[operations.md](../docs/operations.md#upgrade) says how to move between releases.

| format | version |
| --- | --- |
| HTTP API | `/v1` |
| the cluster file; a local cluster's `cluster.json` | 1 |
| log segments and entries, the vote file, the note | 1 |
| snapshots and backups, and the configuration image in them | 1 |
| links between input controllers | 1 |
| group streams | 2 |
| confirmations; links between chassis twins | 2 |
| rules | 1 |
| load records; check reports | 1 |
