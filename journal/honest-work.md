# Timing honest work, and slow paths on one machine

## The problem

Turns kept bullies away from other tenants, and made draining a rack and importing tenants many times slower. No figure showed it.
The benchmark had no large honest change, the checker and the audit timed a change from its last refusal, and without switch logs a
wait that ran out was left out of the times. The command line gave up after 15 s, and then said "nothing was applied" of a drain
that had emptied 29 switches.

## Heavy work

The checker shares its rules with the product, so it cannot time an older release from switch logs. The heavy jobs are therefore
timed by the answer `installed`, which includes the confirmation's way back, and the same code runs against any release.

One run of each, on 800 switches under 200 changes a second, on eight cores of a shared machine:

| | 0.2.0 | with turns |
| --- | --- | --- |
| moves | 4.4 s | 16.8 s |
| drain | 3.8 s | 18.9 s |
| import | 2.3 s | 103.9 s |
| a revocation's worst, on other switches | 1.5 s | 0.5 s |

The checker passed the run with turns, and the benchmark's new bound failed it. The checker still forgives refusals, because an
overloaded cluster is meant to refuse. The drain moves only the heavy tenants' ports, and keeps them on 400 switches. `tern drain` by
default would spread them over all, and leave no "other switches" to time.

## How long the command line waits

Every 503 has a `Retry-After`, also that of a cluster with no majority. Obeying it without end would hang a script in an outage, where
exit code 3 was promised. So a 429 is awaited without end, and a 503 for a minute. The first version reported only when it sent or
got something, and was silent for 27 s of a long `Retry-After`.

## Delay and loss

| Option | Why not, or why |
| --- | --- |
| netem | Some kernels lack it, and a fallback would be a second path to test |
| VDE's wirefilter | It needs two more packages and a bridge, where the namespaces are routed. Not measured |
| a TUN device and a hundred lines of C | Chosen. A routing rule puts it in the path and takes it out, and TCP's large segments pass whole |

With 25 ms asked for, a handshake's median went from 0.03 to 25.4 ms. Only what a node sends is delayed, so the delay is that of a
round trip. Loss is an nftables rule, which adds no hop. A stutter was measured as stopped 49% of the time, with a period of 81 ms.

These three faults last the whole run, or the median would be that of the calm. They are not in the random schedule by default, so
that old seeds keep their faults.

## The audit

It now times every change from its first sending. That broke `bounded-delay` under turns, and held under queues, with a worst of
2.6 s in a short run of three faults. Budgets are gone, so a tenant now draws its 429s by holding 520 requests open.
