# What is merely stuck must not stop the cluster

## The problem

The reader of a leader's log hung. A gateway's failover logged a line while it held the apply thread's turn, and no change was installed for the rest of the minute. The leader's heartbeats went on,
so nobody deposed it. A chassis controller in the same state stayed ready. Three more faults of the kind came from reading others' reports: descriptors, a silent name server, and `noexec`.

## Logging

| option | |
| --- | --- |
| Logback's `AsyncAppender` | The present library has no queue. Logback's counts nothing that it drops, drops the newest line, and would be loaded by every agent and command |
| Make standard error non-blocking | The flag belongs to the pipe, so the parent and its other children get it too. It does nothing for a file on a hung disk |
| **A queue behind `System.err`** | It serves whatever prints. It holds 1 MiB and drops the oldest, so the last words are kept |

An exit waits a second at most, for the last 64 KiB. With the reader hung, the longest time with no change installed is now 0.7 s, of which 0.5 s is the clients' own pause.
The JVM's warnings take `-Xlog:async`. Its line about running out of memory is still written directly.

## A leader that applies nothing

It asks a peer to stand after 2 s with committed entries and no progress. Ending the process was rejected: a long entry holds all members up alike, and would end them all. For the same reason the heir must say
that it is not held up itself. The stuck member may still stand, since it may have the only whole log. JRaft's `getLastCommittedIndex` moves on the apply thread, and so stands still with it; the ballot box's does not.

## Readiness

Each loop notes the time every second, and a controller with a loop that has not for 5 s is not ready. Dating each published status would have missed the loops that publish none.

## Descriptors

A cap on the API's slots is not enough: a connection that is being refused or displaced has a descriptor too, and the other ports take connections before any handshake. So each listener has a share of the
limit, and closes what it accepts beyond that. HTTP gets all but a reserve of 2,048 or an eighth, and at least half.

## Names

Java's `networkaddress.cache.stale.ttl` keeps the last address, but one caller waits for each new answer, so a probe ran out of time. A resolver of Tern's own asks in the background, waits 100 ms, and then gives the last address.
It is a service of the JDK, and so also covers its HTTP client.
