#!/usr/bin/env python3
"""Prints the cores and wake-ups of the controllers of the cluster in FOLDER, by kind of thread, over 20 s."""
import collections
import pathlib
import re
import sys
import time

SECONDS = 20


def sample():
    nanos, wakes = collections.Counter(), collections.Counter()
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            layer = re.search("Daemon\0(\\w+)\0.*" + sys.argv[1], (process / "cmdline").read_text())
            for thread in process.glob("task/*") if layer else []:
                name = layer[1] + " " + re.sub(r"[-#\d]+$", "", (thread / "comm").read_text().strip())
                ran, _, turns = map(int, (thread / "schedstat").read_text().split())
                nanos[name, thread], wakes[name, thread] = ran, turns
        except OSError:
            pass
    return nanos, wakes


def by_name(after, before):
    sums = collections.Counter()
    for (name, _), value in (after - before).items():
        sums[name] += value / SECONDS
    return sums


first = sample()
time.sleep(SECONDS)
nanos, wakes = map(by_name, sample(), first)
for name, ran in nanos.most_common(int(sys.argv[2])):
    print("%.3f %5d %s" % (ran / 1e9, wakes[name], name))
print("%.3f %5d in all" % (nanos.total() / 1e9, wakes.total()))
