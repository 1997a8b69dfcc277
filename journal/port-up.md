# Where `up` lives

## The problem

Whether a port is up is a fact from a switch. It must never read true when Tern does not know it, and its events
need a cursor that works at any input controller. After an outage 60,000 ports may come up at once.

## Options

| option | reads | events |
| --- | --- | --- |
| only in the log | still true just after a restart or a restore, however long ago it was heard | numbered alike everywhere |
| only in memory, from chassis reports | false as soon as the reports stop | each input would number them differently |
| **both** | from memory | from the log |

The last was built. Every 100 ms the leader compares what it hears with what the log holds, and writes the
switches that differ, about 4,000 seats to a command. A lost or late command is mended by the next comparison. These
commands make no group, so the lower layers and the checker never see them. `PortsUpTest` follows such a burst
from three inputs in turn and gets each event once; it also passed with `-Dtern.ports=60000`.

The events come in a list of their own, `ports`, beside `events`. A program written for 0.2.0 counts on one entry of
`events` for each change.

## A wrong guess

At first only reads showed `up`, so that the answer to a write stayed a function of the log. Two existing tests
compare a write's answer with the next read, and a client may well do the same. So answers now show it too, added
when they are printed. Like `installed`, it can differ in a retry's answer.
