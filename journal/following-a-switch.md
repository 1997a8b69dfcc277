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

## Beside 15,000 followers

They raised the install p99 by 27 to 69%, where the goal is a fifth. The input controllers took 3.7 more cores, 2.4 of them in the workers, which woke 24,000 times a second.
A request crossed threads about ten times. A follower was woken when its change was saved, and then looked every 10 ms until it was installed. A subnet's move woke 800 of them, while it was being installed.

A change now wakes its followers once the log holds that it is installed, or after 80 ms. A switch's follower also takes its next steps on the thread that it has. The two were not timed apart.
`experiments/moves/trials plain --duration 28s --followers 15000` ran in turn on both builds. In the runs marked *, the cores waited 30 to 52 s for their host, and in the others 1 to 3 s.

| | Before | After |
| --- | --- | --- |
| install p99, ms | 96.5*; 15.7; 14.8 | 28.1*; 25.1*; 13.3 |
| the same with no followers, for 15 s | | 11.8*; 10.4*; 11.7 |
| the workers' cores | 2.66; 2.39; 2.37 | 1.80; 1.77; 1.65 |
| events late: p50 / p99, ms | 34 / 258; 25 / 41; 24 / 40 | 48 / 82; 44 / 76; 40 / 63 |

So it saves about one core in all, and events come 20 ms later. **The goal was met in only one run of three,** the one on a quiet host, by 14%. No gain in the p99 is shown.
Letting the compiler threads run only on idle cores gave 15.9 ms against 21.1, in one pair on the old build, which is within that spread.

## Second events while a zone is away

A cursor is the follower's whole state, so that any input controller can go on from it. With a third of the switches away, its list of 9,000 owed changes fills in seconds, and its 100 runs at once. Only the last of these ways was built.

| way | why not |
| --- | --- |
| The cursor names the lagging switches | Once a switch has caught up, nothing says any more which changes it held up |
| Each controller numbers the changes as it sees them installed | A follower behind a load balancer would hear each from every controller, and one that was late at only one controller could be missed |
| The leader logs which changes are late, and when they are installed | Exact, with a cursor of constant size. But it is a second replicated feed, and the first must stay for upgrades. It is the way to go if the limit below is ever met |
| A digest of the waiting changes, and all told again when it differs | Every switch that returns would repeat the whole history to every follower |
| The cursor names the waiting tenants | Chosen. It takes 2 bits for a tenant whose key adjoins the last. A tenant's recovery repeats only its own changes |

[Its limit was later ended](bugs/second-events-wait-past-a-full-cursor.md) by way of the log. The rule remains that a change which has left the history is told only once every switch has confirmed it, the zone's too.
