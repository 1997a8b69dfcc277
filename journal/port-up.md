# Where `up` lives

## The problem

Whether a port is up is a fact from a switch. Its events need a cursor that works at any input controller, and after an
outage every port may come up at once.

The first design took reads and waits from what each input controller heard, and events from the log. Every 100 ms the leader
compared all switches with the log. Two sources gave three wrong answers:

- A port read down and then up with no event, in 26 of 27 replugs.
- `wait=up` saw the port up, read it again, and answered false long before its timeout.
- A leader that could not hear the chassis layer logged every port as down, while the followers read them as up.

## Options

| option | why not |
| --- | --- |
| memory only | Each input controller would number the events differently, and a deaf one would read differently |
| the log, written by the leader | A deaf leader keeps the truth from everybody |
| the same, and a deaf leader hands over | No member need hear every shard |
| the log, and every member writes what it hears | Three commands for each plug. Members that hear different replicas fight, and a slow link replays the past |
| chassis replicas number their words, and the log keeps the newest | Twins share no clock, and it needs a new stored format |
| **the log; the leader writes at once, and any member after 0.5 s** | built |

Only the first design and the last were built. `SeatReports` has the rules:

- **Only a switch with news is looked at:** a new word, a change in the log, or a link that opens or closes.
- **Hearing no replica of a shard changes nothing.** So while both are dead, ports keep their last value, as switches keep their rules, and [say that it is stale](bugs/port-stays-up-while-no-chassis-is-heard.md).
  A replica that is heard and says nothing of a switch has lost sight of it, and the ports go down.
- **Only the driver's word is upheld against the log.** Any other is recorded once, which ends every fight.
- **A word is recorded only after an echo** from its replica, asked for after the member last saw the record change.
- About 4,000 seats at most go out in 10 ms, in [up to eight commands](race.md#what-was-mended-in-tern). They make no group, so the lower layers never see them.

The state machine also keeps the names of the ports that are up. An answer therefore needs one hash lookup for each port, where it
needed a worker and the catalog. A port that comes up wakes the waits, and the answer to a wait shows the moment that ended it.
A restore takes all ports down, and so does disabling for its port.

The events come in a list of their own, `ports`. A program written for 0.2.0 counts on one entry of `events` for each change.

## Figures

One real Open vSwitch with dummy ports, on an otherwise idle machine, asking the three input controllers in turn:

| | two sources | the log |
| --- | --- | --- |
| From starting `ovs-vsctl --no-wait add-port` to the answer of `wait=up`, 200 times: median, p99 | 12.6, 19.0 ms | 14.6, 22.1 ms |
| Replugs that read down and had no events | 26 of 27 | 0 of 30 |

A dead switch's ports read down after 0.5 s.

## A paused member

The echo left one hole: a member that was paused between the echo and its command could still write an old word, which stood for
0.5 s. So a command names the events that its sender had seen, and does nothing to a switch that another command has changed since.
One counter for the whole cluster would have been smaller, but a busy leader would then shut out a member that hears what it cannot.

## Wrong guesses

- At first only reads showed `up`, so that the answer to a write stayed a function of the log. But a client may well compare a
  write's answer with the next read. So answers show it too, and like `installed` it can differ in a retry's answer.
- "False whenever Tern does not know" looked like the safe side. It tells an orchestrator that healthy machines are gone.
- A chassis replica said "no seat is taken" of a table that it had not read yet, or that held another release's rules. So an upgrade,
  or a restart of both replicas, took ports down and up again. Now it says so only of a table that is known to be wrong. A newly heard
  replica gets 10 s to look, and a release that is being replaced does not count as the driver.

## From the interface to the log, in 0.8.0

Rules never name an interface's number, since which device has which label is a local fact. Chassis controllers read the agent's map, and strike out an entry whose device has gone.
They report which ports have an interface, and any input controller that hears them records the changes in the log.
