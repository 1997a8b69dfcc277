# Narrow changes first

## Problem

Install p99 was 16 to 34 ms and was put down to wide changes, since 3% of all changes go to 800
switches. Stamps on each group's way (`experiments/wide-change/stamps.patch`, `stages.py`) said otherwise.
One run of `tern bench` at scale 1, mean ms:

| changes | log | logical | link | compute | bundles | share that is wide |
| --- | --- | --- | --- | --- | --- | --- |
| around the median | 3.1 | 0.5 | 0.5 | 0.2 | 2.0 | 0% |
| wide | 2.8 | 0.5 | 0.6 | 0.6 | 10.5 | 100% |
| around p99 | 4.8 | 0.7 | 1.5 | 0.4 | 16.3 | 15% |

The tail was mostly narrow changes. Switches waited in order of arrival, so whatever came during a wide
change stood behind all of it. `--scenario wide` was the same at ten times the length.

## Measuring

Runs of one commit differed by more than any design: p99 of 16 to 117 ms, as the host took more or less.
So the designs take turns within one run, by the wall clock, and each change counts for the design in
force when it was due (`modes.patch`, `modes.py`). Turns are 350 ms, 1.1 s at higher rates, and 2 s with
surges. A design inherits the queues of the one before it, so the first 40 ms of a turn are left out.
All runs are on an otherwise idle 32-core virtual machine, with the checker passing.

## Options

Install p50 / p99 in ms. Each column is one run, and each calm cell has about 18,000 changes.

| the line stands at | order | places a shard | calm | calm | calm | 7,500 a second | surges: narrow changes' p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the compute loop | arrival | 128 | 5.4 / 25.2 | 4.3 / 18.6 | 4.8 / 21.5 | 38 / 69 | 68 |
| each driver | arrival | 128 | 5.2 / 27.6 | 4.1 / 16.1 | 5.6 / 24.3 | 36 / 82 | |
| each driver | due time | 128 | 5.0 / 18.4 | 4.2 / 16.9 | 5.5 / 23.8 | 34 / 109 | 30 |
| the same, no adds sent with a commit | | 128 | 5.0 / 19.8 | 4.0 / 15.0 | 5.2 / 19.9 | | |
| each driver | due time | 64 | 4.6 / 18.6 | 4.0 / 15.6 | 4.9 / 19.9 | 29 / 86 | 17 |
| each driver | due time | 32 | 4.3 / 17.2 | 3.7 / 14.7 | 4.6 / 17.7 | | |

At the driver, large bundles had a window of their own, a quarter of the size. With a full-size one the
last column was 44. The wide changes' own median rose by 0.5 to 1.3 ms between the first row and the last.

## Choice

The last row, with three changes:

- **Less slack.** Under overload everything waits its full slack, and 27 ms of it for a wide change
  showed in p99 at 7,500 a second. It is now 11 ms.
- **A distant switch takes a fraction of a place.** On 25 machines, with round trips of 4 to 5 ms, even
  128 places held a shard back. The first idea was to size the window from the last second's fastest
  bundle. On paper that diverges: on a busy driver every bundle's time grows with the window. A
  connection's fastest bundle ever does not.
- **No adds with a commit** (`adds-with-commit.patch`). It saves a round trip for a busy switch, but showed
  no gain, and it put two bundles on one connection. It was not tried on a slow network.

That is commit `4a0c031`. Taking turns in a 40 s run, the old design gave 4.4 / 16.9 ms and this one
3.8 / 13.3. Against its parent, one run each, in turn:

| `tern bench` | p50 / p99 / worst before | after | stolen s |
| --- | --- | --- | --- |
| `--duration 15s --scenario wide`, other tenants | 4.4 / 61 / 116 | 3.9 / 18 / 53 | 1, 1 |
| … the surges' median | 98 | 108 | |
| `--duration 10s --rate 10000` | 55 / 124 / 155 | 43 / 115 / 161 | 4, 2 |
| `--duration 15s --scenario lower` | 9.6 / 99 / 171 | 4.8 / 67 / 121 | 9, 2 |
| `--duration 15s --scenario kill` | 24 / 200 / 334 | 9.1 / 186 / 339 | 105, 11 |

It costs the wide changes a little. At 10,000 a second it also sends 57% more bundles, on 3.2 more cores
of chassis controllers and switches, and acknowledgements on the shared machine went from 10 to 15 ms. The
fraction of a place was tested in simulation only. The patches apply to `4a0c031`, `stamps.patch` first.

## Wrong guesses

- That order could not move p99, because a wide change is slowest and passing it makes it slower. That
  holds only if wide changes fill the tail.
- That moving the line to the drivers would gain by itself, by saving two hops. The second row shows no
  gain. It matters because order is only as good as the window is small, and a small window needs
  refilling at once. A window of 32 on the compute loop was not tried.
- That a wide change is slow all the way. Its first 90% of switches take 4 ms, and the last driver ends
  1.5 ms after the middle one (`spread.py`).
