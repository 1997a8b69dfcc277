# Building an input controller, then starting it

## Problem

One constructor of 180 lines opened ports, started the log and set callbacks, in no safe order. A chassis controller could report before its listeners were set, and the log
could call for a configuration that was not assigned yet. Seven classes also picked fields out of their peers' `/status`, each with defaults of its own.

## Starting

A restart's class loading shows what a strict order would cost. These are three runs on a crowded machine, with a small stored folder:

| From opening the lower layers' ports | ms |
| --- | --- |
| Building what the log applies to | 40 to 70 |
| Opening the data folder and starting Raft | 330 to 350 |
| Building the duties and routes | 60 to 110 |
| Building the API | 170 to 190 |

A member that is to lead waits 1.5 s for its witnesses to call, from when those ports open. So whatever comes before the ports adds to a restart.

| Option | Verdict |
| --- | --- |
| Build everything, then start everything | Not built: the ports would open about 300 ms later |
| Start the log first, and give it to the rest | Not built: the ports would open about 400 ms later |
| Four stages, each built whole and then started | Chosen. The order of starts is as before |

The ports and the state machine need the log, and the log needs them. That cycle stays, in one class: `DeferredLog` answers as a starting member until the log has started.
`RaftMember` keeps its own latch, since JRaft starts its threads when it is set up. The code is longer by about 350 lines, where a saving of 300 had been guessed.

Building a part early is not free. `ClusterHealth` would have taken the time until its first tick for a pause, and `NodeProbes` made its HTTP client beside the log's start. Both now have a `start`.

From the process's start to ready, in ms, with a stored snapshot. Old and new ran in turn, nine times each, on four cores of a crowded machine:

| | Old: best, median, worst | New |
| --- | --- | --- |
| The only member | 2,145; 2,298; 3,351 | 2,179; 2,410; 2,682 |
| One of three | 1,671; 2,011; 2,600 | 1,772; 2,017; 2,817 |

The noise is larger than the differences, and would hide a loss of 100 ms. With the early HTTP client, medians were 110 and 220 ms above the old ones, and one run took 5.3 s, for no known reason.

## Peers' status

`PeerStatus` is one record, which both writes and reads the fields. `last_heard_ms` is still written, as the manual names it, but only 0.6.0 needed it read.
One default had a meaning: a leader that cannot be asked, for a certificate that is out of date, counted as ready, so no follower took its duties. That is now said outright.
