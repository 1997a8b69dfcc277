# Both replicas send, against asking the peer when late

## Problem

Every sender of a stream sends every group, and the receiver keeps the first copy. That multiplies the
traffic between layers to hide a failure that is rare. The alternative hears one sender, and turns to
the next when the stream stalls.

## Options

`experiments/ask-when-late.patch` subscribes to one sender and parks the others. After 10 to 12.5 ms
without a new group it asks the next one. Links stay open and both replicas still compute, so this is
the alternative's best case.

```sh
./tern bench --duration 15s [--scenario pause --targets logical] [--jvm=-Dtern.askWhenLateMs=10]
```

Scale 1, simulated switches, an otherwise idle 32-core virtual machine. Each row is one run with its own
seed, and the checker passed in all. The pause lasts 3 s. Bytes and writes are those of all streams over
the whole run. "Stolen" is the time that the machine's cores waited for the host's. Rows marked * are on
`6562be1`, the others on `c5767ed`.

| | p50 / p99 / worst ms | MB sent | writes | cores: input, logical, chassis | stolen s |
| --- | --- | --- | --- | --- | --- |
| All send, calm | 5.6 / 23.7 / 41 | 638 | 852,000 | 3.5, 1.3, 6.9 | 3 |
| Ask when late, calm * | 7.3 / 30.6 / 63 | 342 | 353,000 | 3.4, 1.1, 7.0 | 10 |
| The same | 11.0 / 39.0 / 67 | 335 | 302,000 | 3.1, 0.9, 6.8 | 52 |
| All send, a logical controller paused | 6.4 / 27.0 / 51 | 648 | 844,000 | 3.5, 1.3, 6.8 | 4 |
| Ask when late, the same pause * | 7.0 / 27.7 / 54 | 353 | 356,000 | 3.2, 1.1, 6.9 | 11 |
| The same | 14.6 / 41.3 / 76 | 338 | 227,000 | 3.0, 0.9, 6.8 | 107 |

The pause began in the fourth second. That second's worst change took 25 ms when all sent, and 55 and
48 ms when the peer had to be asked. Other seconds of the same runs reached 51, 45 and 76 ms.

## Choice

All send. These runs do not separate the two on latency: asking was slower in every run, but each of
those also lost more time to the host. The choice rests on the design. There is no timeout to tune, the
path taken in a failure is the one taken all the time, and a sender that is slow but still moving is
hidden too. The patch would stay with such a sender.

It costs 1.9 times the bytes, 2.4 times the writes, and at most about half a core of the controllers' 12.
Where traffic between layers is paid for, asking would be the better trade.

## Surprise

The stall that asking adds is about as long as the benchmark's ordinary tail, so a 3 s pause barely shows
in its p99. It would take a quieter system than this one to see the benefit of the second copy.
