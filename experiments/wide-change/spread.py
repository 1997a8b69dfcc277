#!/usr/bin/env python3
"""spread.py SWITCH_LOGS: how long a wide change takes from its first switch to its last.

A change is known by an address rule that 700 to 900 switches add or delete. Reads the last 8 s.
"""
import collections, glob, os, re, statistics, sys

files = glob.glob(sys.argv[1] + "/**/hv-*", recursive=True)
end = max(map(os.path.getmtime, files)) * 1e6
commits = collections.defaultdict(list)
for path in files:
    switch = int(re.search(r"hv-(\d+)", path)[1])
    for line in open(path):
        at = int(line[12:28])
        if at > end - 8e6 and len(line) < 3000:
            deleted, _, added = line.partition('"add"')
            for verb, part in enumerate((deleted, added)):
                for rule in re.findall(r'"table=35,[^" ]*', part):
                    commits[verb, rule].append((at, switch))
rows = []
for each in commits.values():
    if 700 < len(each) < 900:
        each.sort()
        drivers = sorted({switch % 12: at for at, switch in each}.values())
        marks = [each[len(each) * n // 10][0] for n in (1, 5, 9)] + [drivers[0], drivers[6], drivers[-1]]
        rows.append([(at - each[0][0]) / 1000 for at in marks])
print("%d wide: 10%% %.1f, 50%% %.1f, 90%% %.1f; first driver %.1f, middle %.1f, last %.1f ms"
      % (len(rows), *map(statistics.median, zip(*rows))))
