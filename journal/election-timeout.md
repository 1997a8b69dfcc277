# Fast failover without election storms

Figures are from `experiments/raft-probe/run.py`, on a machine shared with other work.

## Noticing a dead leader

JRaft checks for a silent leader once per randomised timeout, so with 150 ms it notices after 150 to
450 ms. Tern's timer checks eight times as often. With the leader paused 20 times at 2,000 commands a
second, the worst delay at the survivors was 175 to 195 ms in 18 trials, and about 430 ms in two.

Two in twenty is what split votes would give, since both followers now check within a few ms of each
other. Staggering members by rank would cost every failover a delay. Instead, a member that grants a
pre-vote holds its own back (`RightOfWay`). The same test then gave 174 to 298 ms;
twenty trials cannot show that split votes are gone.

## The storm

Running the recovery procedures while the machine had several times more runnable threads than cores
broke the promise of bounded delay: the term reached 35 in a minute, and 221 changes took over 10 s.
Leaders stepped down over heartbeat answers that were 75 ms late, and followers deposed those that did
not. The guess had been that a needless election costs only 200 ms. It does, but not when the next one
begins before the first commit.

| option | |
| --- | --- |
| a longer fixed timeout | every real failover pays, and some machine is slower still |
| double it after each election | repeated real faults would pay too, and it learns only from damage |
| follow the gaps between each peer's pings | grows before the first false alarm; a killed peer leaves no gap behind |

The last was built (`Patience`), and a leader now keeps its post for ten timeouts without a majority,
since followers do not wait for it to step down. With every process stopped for 50 to 400 ms at a time
for 30 s (`run.py starved 600`):

| | elections | not applied | p50 | worst |
| --- | --- | --- | --- | --- |
| fixed 150 ms | 51 | 7,671 of 19,579 | 4,404 ms | 8,710 ms |
| adaptive, halving every 4 s | 0 | 0 of 19,827 | 308 ms | 1,522 ms |
| adaptive, halving with each 0.5 s of steady pings | 2 | 102 of 19,597 | 282 ms | 1,409 ms |

The first adaptive version looked best here and failed the pause test: with the leader paused every two
seconds the timeout compounded, until no one replaced it, and 12 of 20 pauses cost the whole second. The
second was kept. Killing the leader 20 times, which leaves every new leader with a cold JVM, cost 237 to
497 ms under the first version on a busy machine; that was not measured again.

The cost: a leader that dies just after stalling is replaced later, by up to 2.4 s in the worst case.

## How far it grows

It grows up to four times `election_timeout_ms` after short stalls or across a network, and further on a starved machine.
