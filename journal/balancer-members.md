# A balancer's members and their health

[Balancers](balancers.md) is about the rules. This is about the resource, and about who is down.

## The record repeats its ports

A member needs rules on its own switch, and a recipe must know its switches from its own record. Two ways were weighed:

- **Ports list their balancers.** A change of listeners would then save up to 64 ports, and every port would pay for the field.
- **The balancer repeats its members' addresses and seats.** A change of members is one record, and a change of a port saves its balancers again, 64 at most. A tenant without balancers pays one count for each changed port.

We took the second. Balancers may share an address, since a floating IP that forwards to several guests needs that. No two resources may yield the same rule, so each balancer has a *place* at each of its ports, which is added to the priority.

## Draining

The first design had no field for it: a member was to fail its check, and so keep its connections and get no new ones. The example showed what is wrong with that.
Nobody can tell when it has taken effect, and a local cluster runs no checks. `draining_members` needed no rule, and `wait=installed` says when it holds.

## Checks

They run in the process that already faces guests, on one thread with a selector. The thread is the one that made the namespace. A virtual thread for each check was rejected:
waking one from there could start a carrier thread in that namespace, and the metadata relay would then have no route.

The guest sees a check come from its gateway. The balancer's address was the other choice, but a member that draws itself sees that too, so only port numbers could tell the two apart.

Of an answer, 13 bytes are kept. Every socket closes with a reset, so a guest that stays silent leaves nothing in the host's kernel.

The results are one rule that no packet matches. A table of their own would have been outside the range that 0.5.0's manual gives to the agent.
They travel with the seats' reports, and the leader saves them by an ordinary patch, so events, the audit trail, backups and the checker's replay needed nothing.

**A wrong guess.** The leader first took a switch without `ovsdb` for a simulated one, and ignored its results. Its unit tests shared the guess. Real switches have not needed that field for several releases, and the first test with real guests found no member down.
A switch now counts as real once it has reported seats.

**A second one.** A live migration took a healthy member down for a moment: its destination had been failing it since before the guest came. A check now gets another id when the migration ends.

**A third.** All of a member's TCP to its gateway's address went to the checker, since a router takes none. But in a subnet with no router an appliance may hold that address. The rule now names the checked port.

With a real guest, from killing its server until the finding was installed took 1.5 to 2.2 s, and from stopping it 2.2 to 3.0 s, four times each.

## Flapping

A limit on all findings would make one tenant's dead member wait behind another's flapping ones. So only returns are rationed: a member cannot fail more often than it has returned.

`tools/time-balancers flapping` has 10,240 members change their result every 2 s, on four real switches, and times another tenant's changes on the same switches until they are installed.
All ran on four cores of a busy machine, at a load of 30 to 70, so these are one run each and only hints. Each figure is of 15 s.

| | Tern's changes a second | Median, ms | 99th, ms |
| --- | --- | --- | --- |
| Each review's changes at once: calm | 0 | 5.8, 12.7 | 29, 36 |
| flapping | 532, 223, 215 | 13.5, 9.4, 7.8 | 479, 92, 67 |
| 2 ms apart: calm | 0 | 4.6, 4.8 | 16, 17 |
| flapping | 357, 217, 222 | 6.6, 5.6, 5.3 | 28, 27, 22 |

We had thought that the rate alone mattered. It was the bursts.

## Bounds of a check

Each check has one connection at a time, and reads about 16 KiB of an answer at most. An appliance that uses the subnet's `gateway_ip` [can call the checked port](bugs/health-check-cuts-off-the-gateways-address.md) only from ports of 32,768 and up, as Linux and Windows do.

## What a change costs

A change of members writes one resource, and a few rules on each of the tenant's switches.
These times until a change is installed are from one run of `tools/time-balancers` each, on four cores of a busy machine, so compare them only within a row.

| | Median | 99th percentile |
| --- | --- | --- |
| The 64th member, against a port, in a tenant of 100,000 ports on 50 simulated switches | 12.2 against 9.3 ms | 35 against 35 ms |
| Another tenant's port while 10,240 members flap on its four real switches, against calm | 5.3 to 6.6 against 4.7 ms | 22 to 28 against 16 ms |
