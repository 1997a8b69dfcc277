#!/usr/bin/env python3
"""Sums up the TURNS_LOG of a 'tern bench' run with turns.patch, for each design."""
import collections
import sys

rows = [line.split() for line in open(sys.argv[1])]
changes, drivers = collections.defaultdict(list), collections.defaultdict(list)
times = [int(row[2]) for row in rows if row[0] == "change"]
first, last = min(times), max(times)
widest = max(int(row[4]) for row in rows if row[0] == "change")
for kind, design, at, amount, count in rows:
    if first <= int(at) < last - 410:
        (changes if kind == "change" else drivers)[design].append((int(amount), int(count), int(at) // 410))


def at(values, share):
    return sorted(values)[int(len(values) * share)] / 1000 if values else 0


print("design: changes, p50, p90, p99, median turn's p99, wide p50 (ms); driver us a bundle, bundles a change")
for design, took in sorted(changes.items()):
    turns = collections.defaultdict(list)
    for us, _, turn in took:
        turns[turn].append(us)
    every = [us for us, _, _ in took]
    cpu, bundles = (sum(row[i] for row in drivers[design]) for i in (0, 1))
    print(f"{design:14} {len(every):6} {at(every, .5):6.2f} {at(every, .9):6.2f} {at(every, .99):7.2f}"
          f" {at([at(each, .99) * 1000 for each in turns.values()], .5):6.2f}"
          f" {at([us for us, width, _ in took if width > widest / 2], .5):6.2f}"
          f" {cpu / bundles / 1000:6.1f} {bundles * 354 / 410 / len(every):5.1f}")
