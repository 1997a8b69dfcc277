# Proving a table by its own version

## Problem

After all controllers restarted under load, the checker failed nearly every run, on the 1% of changes that wait for `installed`. Their rules were written in time.
But a table that nobody watched [confirms nothing until it has been read](bugs/unread-table-confirms.md), and the last reads ended 12 to 16 s after the start.

On paper that reading is cheap. Three million rules are 400 MB and about a second of one core, on twelve drivers. So the time was spent waiting.
A read fetched the wanted rules from the compute loop, asked the switch, compared on a third thread, and came back in a slice of bulk work. Each of these hops waited for a busy loop.
A driver had four places, whatever the tables' size, and only one while its bundles were slow.

## Options

| Option | |
| --- | --- |
| Counts from the switch | An edit need not change them |
| A digest from the switch | OpenFlow has none. An agent could keep one, but simulated switches have no agent, and it too can have been away |
| Read only the waiting tenant's rules | A stray rule of nobody's can undo any tenant's change. And a giant is nearly all of its tables |
| Switches with open waits first | A backlog has open waits on all of them |
| More places | Each holds the wanted rules, and the hops remain |
| **Add up the digests of what the switch lists** | Chosen |

The version rule already names the sum of all other rules' digests, and the replica has already checked that sum against the log. So a dump can be judged by itself, as it arrives.
That takes one round trip, no other thread and no memory. Small tables share a place, up to 16,384 rules. A table whose sum is off is compared rule by rule, as before, so it is listed twice.
The digests are those that the comparison uses: they detect accidents, and no forgery.

Only tables that nobody vouches for are summed. Audits and the checks after a takeover still compare, and so remain a second line of defence.

### Spelling

Open vSwitch lists a rule otherwise than it was written, so each must be decoded and encoded again. The comparison could first try a rule as listed, and a sum cannot.
So the version rule, which is read first, tells whether this switch has its own spelling. If that guess is wrong, the sum is off and the table is compared.
For large tables a driver remembers each listed digest's written one, since all its switches list the same rules.

**Simulated switches list rules as they were written,** so the figures below leave that cost out, as the earlier ones did.
