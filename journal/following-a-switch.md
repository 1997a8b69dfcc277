# Following one switch, and the feed while a zone is away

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
