#!/usr/bin/env python3
"""modes.py BENCH_OUTPUT MODES SLICE_MS: install times in ms, by the design in force when each was due."""
import collections, sys

modes, slice_us = sys.argv[2].split("_"), int(sys.argv[3]) * 1000
times = collections.defaultdict(list)
for line in open(sys.argv[1]):
    if line.startswith("CHANGE"):
        _, due, installed, switches, rules = map(int, line.split()[1:])
        if due % slice_us > 40_000 and installed // slice_us <= due // slice_us + 1:
            times[modes[due // slice_us % len(modes)]].append(((installed - due) / 1000, switches, rules))


def at(rows, share):
    return sorted(rows)[int(len(rows) * share)][0] if rows else 0


print("mode: p50 p90 p99; wide p50; narrow p99; surge p50")
for mode in modes:
    rows = times[mode]
    print("%s: %.1f %.1f %.1f; %.1f; %.1f; %.0f" % (
        mode, at(rows, .5), at(rows, .9), at(rows, .99), at([r for r in rows if r[1] > 500], .5),
        at([r for r in rows if r[1] <= 500], .99), at([r for r in rows if r[2] > 1e5], .5)))
