# What a simulated switch costs

## Problem

At full size 4,000 switch processes take 80,000 bundles a second on the same cores as the controllers, so each 12 µs of theirs is
a whole core. The estimate for a minimal stand-in was 23 µs a bundle. The first real one took about 110 µs.

It already made the fewest system calls that the protocol allows: `poll`, `read` and `write` for the adds and the barrier, the same
again for the commit, and one `write` for the log. `perf` put most of the time in the kernel's TCP send and wake-up paths. What
was left sat on trivial functions (`clock_gettime`, the `poll` wrapper, a table look-up in `field_find`), which suggests cache and
TLB misses on each page's first touch after a wake-up, not work.

## Options

`experiments/switch-cost/measure.py` drives 200 switches of each build in turn, 25 times, with 750 rules each. A bundle has the
version swap and six rule changes. The 32-core machine was heavily loaded by other work (load average 130 to 230), which inflates
every figure, so only their order means much.

| Build | µs a bundle, median (range) |
| --- | --- |
| `poll`, linked dynamically | 106 (78 to 118) |
| `epoll` (`experiments/switch-cost/epoll.patch`) | 105 (70 to 126) |
| `poll`, link-time optimisation | 107 (98 to 129) |
| `poll`, link-time optimisation, static | 93 (84 to 119) |
| `epoll`, link-time optimisation, static | 95 (79 to 120) |

An earlier run gave the same order, with 113 µs dynamic and 96 µs static. Leaving out the timer for bundle expiry gave 108 µs
there, within the noise. Each switch took 0.4 MB.

## Choice

`poll`, linked statically. It costs host names in `--listen`, which a static program cannot resolve; the launcher resolves them.

The guess was that `epoll` would win, since `poll` and its helpers were visible in the profile. With three sockets it gained nothing,
and it is not portable.

The second wake-up of each bundle, for the commit after the barrier, is the price of never committing half a bundle. No change
to the switch removes it.

## Using it

It keeps a rule table, and forwards nothing. `FidelityTest` compares its answers with Open vSwitch's, and `ovs-ofctl -O OpenFlow15` can dump,
add and delete its flows. `SIGUSR1` makes it refuse to commit rules, until `SIGUSR2`.
Unlike Open vSwitch, it never overlooks a rule in a deletion by mask because the same bundle added it.

```
tern-switch --listen IP:PORT --datapath-id HEX --log FILE [--bundle-idle-ms 10000] [--shared-rules FOLDER]
```

It logs a line for each start, and one for each bundle before confirming it:

```
{"time_us": 1799100000000000, "boot": true}
{"time_us": 1799100000123456, "from": 0, "to": 41, "del": [], "add": ["table=3,priority=4,reg1=0x5 actions=output:5"]}
```

`from` and `to` are the version rule's groups. Apply every `del`, then every `add`, which replaces a rule with the same table, priority and match.
Rules are spelt as in `tern rules`, not as in `dump-flows`.

[Shared rules](shared-rules.md#using-them) have a shorter form.
