# Deterministic simulation

## Problem

The orders that break a promise are rare: a twin paused between barrier and commit, a marker that
overtakes its records, a switch that restarts while a stale controller holds a fill. Real processes
meet few of them in an hour, and never the same one twice.

## Options

| | |
| --- | --- |
| Cores that return effects, with a shell for each layer | Simulation would skip the shells, where links, timers and hand-overs between threads live. |
| One small seam, `Host` and `Loop`, under all controller code | The whole controller runs unchanged, threads included. JRaft has its own threads, so it cannot. |

Only the second was built. Raft is replaced by one log that loses nothing, and the restart gate has a
simulation of its own under a model of Raft. So nothing simulates JRaft itself; real processes and
real power loss cover that.

## Does it notice?

`tools/mutants 500` removes one mechanism at a time.

| Removed | Seeds that failed, of 500 | The first one broke |
| --- | --- | --- |
| Duplicate dropping | 500 | the order of groups, an invariant that stops the process |
| The marker's count and digest | 342 | a computation that met half a group |
| The compare-and-swap | 93 | Prefix |
| The barrier before the commit | 232 | Prefix |
| The version-only advance | 123 | `installed`, said too early |
| The restart gate | caught by its own simulation | a leader without a committed entry |

## What it found

The first 100,000 seeds of each story broke no promise about switches, but 9 crashed the state machine,
which 150 seeds and its own property tests had not. A change deleted a tenant without `cascade`, and
also gave another tenant's port an `ofport` that the first still held. The refusal's message looked up
the holder's tenant, which the change had already taken out. That entry would have stopped every input
controller, again at each restart. After the fix, 8.7 million random changes with longer lists of
operations crashed nothing, and the same 100,000 seeds of both stories passed.

The guess was that the rare failures would be in takeover. They were in an error message.

Catching any exception in the state machine and refusing that change was considered, and not done: the
store could be left half changed, and a later release would replay the entry differently. The cost is
that such a bug still stops the input layer until a fixed release is installed. Switches keep their rules.
