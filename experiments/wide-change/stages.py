#!/usr/bin/env python3
"""stages.py STAMPS BENCH_OUTPUT: mean ms in each stage, for classes of changes. Needs stamps.patch."""
import bisect, collections, glob, statistics, sys

files = collections.defaultdict(list)
for path in glob.glob(sys.argv[1] + "/*"):
    own = collections.defaultdict(list)
    for line in open(path):
        stage, group, at = map(int, line.split())
        own[stage].append((group, at))
    for stage, notes in own.items():
        files[stage].append(notes)


def first(stage, group):
    """When the first replica had reached the group."""
    return min(notes[min(bisect.bisect(notes, (group, 0)), len(notes) - 1)][1] for notes in files[stage])


rows = []
for line in open(sys.argv[2]):
    if line.startswith("CHANGE"):
        group, due, installed, switches, rules = map(int, line.split()[1:])
        marks = [due, first(0, group)]
        marks += [max(first(base + shard, group) for shard in range(3)) for base in (10, 20, 30)] + [installed]
        rows.append((installed - due, switches, rules, [(b - a) / 1000 for a, b in zip(marks, marks[1:])]))
rows.sort()
count = len(rows)
print("log/logical/link/compute/drive; share that is wide")
for name, some in [("p40-60", rows[count * 40 // 100 : count * 60 // 100]),
                   ("wide", [row for row in rows if row[1] > 500]),
                   ("p98.5-99.5", rows[count * 985 // 1000 : count * 995 // 1000]),
                   ("over 10,000 rules", [row for row in rows if 1e4 < row[2] < 1e5]),
                   ("over 100,000 rules", [row for row in rows if row[2] > 1e5])]:
    if some:
        means = "/".join("%.1f" % statistics.mean(stage) for stage in zip(*(row[3] for row in some)))
        print(" %s: %s; %.2f" % (name, means, statistics.mean(row[1] > 500 for row in some)))
