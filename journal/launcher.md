# Starting, finding and cutting off processes

## Problem

A local cluster has over 4,000 processes that outlive the command that starts them. Tests and users
kill and restart them by hand, and pids wrap at 32,768, so a pid file soon names someone else's
process. Partitions must be real, and must cost a calm benchmark nothing.

## Starting and finding

One shell starts all nodes. As children of the JVM each would need a thread to await it.

A process belongs to a node if its command line has the node's long options, which hold absolute paths.
The pid in `cluster.json` is only the first place to look. So `down` finds a node that was restarted by
hand, and never signals a stranger.

The first layout put all switches in one session and each controller in its own. Linux shares cores
between sessions first, so 4,000 switches had the weight of one controller. On a machine busy with other
work, single runs gave:

| sessions | install p50 | p99 |
| --- | --- | --- |
| one for all switches, one for each controller | 768 ms | 2,167 ms |
| the caller's, for everything | 258 ms | 778 ms |
| one for each process | 131 ms | 464 ms |

The slow first result had been put down to the other work alone.
[sharing-one-machine](sharing-one-machine.md) goes on from here, on a quiet machine.

## Partitions

None of these was timed, and only the last was built.

| option | fault |
| --- | --- |
| A proxy on each link | Both chassis replicas dial the one address that a switch is registered with, and a proxy cannot tell them apart |
| One namespace with firewall rules | Every connection comes from 127.0.0.1, so rules would have to match on a group id for each node |
| A namespace for each controller, on a private range | Once the namespaces are gone, a client's retries follow the default route off the machine |
| The same, inside 127.0.0.0/8, behind a router namespace | Needs root |

A cut is a blackhole routing rule in the router, so it needs only `ip`. Addresses stay on loopback, where
a stale client is simply refused and no TLS is required. Only `--partitionable` clusters have any of it.

The first try delivered nothing. Linux gives a 127.x address host scope, and no packet left the router
until the addresses were added with link scope.

## The client's failover

A paused controller and a long `wait=installed` look alike, so a timeout cannot tell when to move on.
The client instead leaves the request open and, after a second, sends it to the next controller under the
same idempotency key. The first final answer wins.
