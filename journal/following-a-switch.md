# Following one switch, and the feed while a zone is away

## The filter

A compute agent on each hypervisor had to read every change. With 4,000 of them at 500 changes a second, events came 17 s late at the median.

The feed must also tell of a port that leaves, which the present state cannot show. So the state machine notes the switches of each altered port, before and after (`PortPlaces`), and the history keeps them in the head of each change.
They are outside the bytes that the audit trail stores, and change no rule, so they need no feature level. A change that 0.5.0 cached has none, and is told to every follower.

A filter alone would leave each follower to read each change's head. `Followers` already read the feed once for all tenants, and now does so for switches too. Three more things would have grown with the number of followers:

- A follower that awaited any change looked every 10 ms. With a zone away, that is nearly all of them for days. It now sleeps for a quarter of the change's age, or until its next look at second events.
- `resources=true` took a catalog for each page, after which the next write copies the tables that it touches. A switch's follower looks each port up instead.
- A switch is found by name at each request, on the apply thread. A name that is registered again has another key, so an older cursor gets a 410.

With all of these, the same 4,000 agents were sent 5 MB/s, with events 0.03 s old at the median and 2.1 s at worst, on a machine whose load was 45 on 32 cores. The changes were not measured one by one, nor with 15,000 followers.

## Second events while a zone is away

A cursor is the follower's whole state, so that any input controller can go on from it. With a third of the switches away, its list of 9,000 owed changes fills in seconds, and its 100 runs at once. Only the last of these ways was built.

| way | why not |
| --- | --- |
| The cursor names the lagging switches | Once a switch has caught up, nothing says any more which changes it held up |
| Each controller numbers the changes as it sees them installed | A follower behind a load balancer would hear each from every controller, and one that was late at only one controller could be missed |
| The leader logs which changes are late, and when they are installed | Exact, with a cursor of constant size. But it is a second replicated feed, and the first must stay for upgrades. It is the way to go if the limit below is ever met |
| A digest of the waiting changes, and all told again when it differs | Every switch that returns would repeat the whole history to every follower |
| The cursor names the waiting tenants | Chosen. It takes 2 bits for a tenant whose key adjoins the last. A tenant's recovery repeats only its own changes |

[A limit remains](bugs/second-events-wait-past-a-full-cursor.md). So does the rule that a change which has left the history is told only once every switch has confirmed it, the zone's too.
