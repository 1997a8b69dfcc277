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
In a loop on one core of a busy machine, respelling a rule took about 0.9 µs. No real switch's giant table was timed.

### Rules without objects

With sums, the giant's 200 million rules were still read at only 20 million a second, on eight cores. Half of that went to copying each rule out of Netty's buffer in five pieces, each with its own checks.
`ListedRules` copies a whole message once, and rearranges each rule where it lies. A sum then makes no object at all.

## Figures

These are single runs in this order, on one fresh machine of 32 cores, with sums but not yet `ListedRules`. **The checker passed in all of them.** Times are seconds from the start.
`experiments/backlog/timeline.py` gives the cores and the reads for each second.

| `--scenario backlog` | Also | Waited for the host | Tables read by | First; last install | 429s |
| --- | --- | --- | --- | --- | --- |
| `--hold 6s --peak 20000` | | 2 | 8 to 10 | 6.3; 16.3 | 0 |
| | **open** | 2 | 10 | 6.5; 14.6 | 934 |
| | **one** below the input layer | 1 | 8 | 6.0; 13.5 | 0 |
| | **open**, **one**, **AOT** | 54 | 6 to 8 | 4.3; 18.5 | 6,858 |
| | **open**, **one** | 28 | 8 | 5.2; 15.2 | 2,709 |
| `--hold 1s` | | 1 | 7 | 5.2; 7.5 | 0 |
| | **open**, **AOT**, **one** below the input layer | 0 | 7 | 5.0; 7.3 | 0 |

The first run also paid for the machine's untouched memory.

### Against 0.7.0

These took turns on another fresh machine, with seeds 1 to 3, at `cf4cdbac`. That has all changes since 0.7.0, so the gain is not that of the sums alone. The machine waited 0.5 to 3 s a run, and 12 s in the first of this version.

| `--hold 6s --peak 20000 --duration 26s --warm-up 3s` | 0.7.0 | Now | Of the medians |
| --- | --- | --- | --- |
| The first install, s | 8.4, 8.3, 7.9 | 6.5, 6.0, 5.6 | 0.73 |
| All 120,000, s | 22.5, 19.9, 23.2 | 16.6, 14.5, 13.3 | 0.64 |
| Changes that the checker found late | 9,101, 9,457, 6,729 | **19**, 0, 0 | |
| 429s, thousands | 214, 153, 184 | 26, 0, 0 | |

In the run that failed, the last chassis node loaded only after 7.3 s, beside the first changes. Its late changes were not kept.

The small backlog's turn came at `1d9bc209`, **on a crowded host:** the machine waited 550 s or more in each run, and everything took about twice as long as above. So only the ratios say something.

| `--hold 1s --duration 15s --warm-up 3s` | 0.7.0 | Now | Of the medians |
| --- | --- | --- | --- |
| The first install, s | 15.1, 15.5, 13.0 | 10.0, 10.0, 9.5 | 0.66 |
| The last, s | 29.3, 29.0, 26.0 | 13.7, 16.2, 16.1 | 0.56 |
| Changes that the checker found late | 14,297, 12,655, 11,160 | **798, 3,794, 3,323** | |

### The giant

`--scenario giant --giant-steps kill --targets chassis:all --hold 1s` has 100,000 ports and 201 million rules on 1,000 switches. Each row is one run, and the checker passed. Times include the second of the outage.

| | Million rules read a second | The giant's slowest change, s: written; `installed` | Others' slowest, s |
| --- | --- | --- | --- |
| Sums, with the checker's bound lifted | 20 | 7.7; 13.0 | 5.1 |
| and `ListedRules` | 40 to 50 | 7.2; 9.7 | 4.5 |

On the crowded host one more run **failed,** with 9.4; 17.5 s and 314 late changes, and another had no result after two minutes.

On the quiet one the nodes have loaded after 3 s, and the reading takes 5 more on eight or nine cores. It moves about 30 GB, so 3 s in all is out of reach while every rule must be listed.

## What else was tried

- **Open** lets changes in once the log is ready, without waiting for the chassis layer. The cores are full by then, so it only reorders the work: in one run the last chassis node loaded 2 s later.
  Admission also sees no progress below, and refuses. The wait stays.
- **One** is [the single optimizing compiler](heaps.md#cold-code). Everywhere, it brings the first install a second sooner, and slows the drain. Below the input layer alone it gave the best large backlog, but by less than single runs differ, and it did nothing for the small one. It stays off.
- **AOT** is the JDK's cache with profiles, from `experiments/heaps/aot`. With it, input controllers listened about half a second sooner. It again showed no gain for the last change, and costs 20 s of each build.

## What is left

From the first second to the last of the large backlog, the controllers' 19 cores are full. The compilers take a third, mostly for the input layer.
A fifth to a third of the 200s answer copies, which the generator sends after a second without an answer. On starved cores, the last 4 s were two wide tenants' changes, which admission holds back by design.

## The tests that changed

Sums need no memory, so `SlowSwitchesTest` got other workloads to keep its reads slow. A second reader ran its 17 cases of 0.7.0 on the new code. No time limit had been raised, and none of them failed on one.

| Old case | On the new code | Verdict |
| --- | --- | --- |
| `norIsItLateItself` | Still an expected failure | As strict: it stands unchanged as `notEvenIfItsTablesMustBeCompared` |
| Two of `aLargeTenantsChange…`, and `…ATenantOnEverySwitch…` | Pass | Their workloads had been dropped, and are back beside the new ones |
| `…RulesAreWrittenFirst…` and `slowTablesAreRead…` | Keep their limits, and then fail since no table is left unread | Back beside the new ones, without that one demand |
| `tablesThatWereOnlyOutOfSight…` | Cannot begin, since every table has been read | As strict for summed tables, and it now checks that over 100 are left |

The new forms of `…RulesAreWrittenFirst…` and `tablesThatWereOnlyOutOfSight…` show the order of reads only for summed tables. For compared ones it rests on `aLargeTenantsChange…`.

## Wrong guesses

- That memory was what held a real giant's reads back, as it does in the simulation. At the real size it allowed more reads than the places did, and the cost was in each rule.
