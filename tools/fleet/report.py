"""Joins the hosts' results."""
import gzip
import json
import math
import statistics
import subprocess
import sys
from bisect import bisect_left
from collections import Counter, defaultdict, namedtuple

from plan import CONTROLLERS

STRETCH_SECONDS = 10
Change = namedtuple("Change", "due ms end refusals tenant")


def spread(values):
    ordered = sorted(values)
    if not ordered:
        return "none"
    p50, p90, p99 = (ordered[int(len(ordered) * share)] for share in (0.5, 0.9, 0.99))
    return f"p50 {p50:,.1f}  p90 {p90:,.1f}  p99 {p99:,.1f}  worst {ordered[-1]:,.1f} ms  ({len(ordered):,})"


def read_changes(folder, began):
    for file in folder.rglob("times.gz"):
        with gzip.open(file, "rt") as lines:
            for due, taken, end, refusals, tenant in map(str.split, lines):
                yield Change(int(due) / 1e6 - began, int(taken) / 1000, sys.intern(end), int(refusals), tenant)


def due_within(changes, first, last):
    return changes[bisect_left(changes, (first,)):bisect_left(changes, (last,))]


def installs(changes):
    return spread(change.ms for change in changes if change.end in ("installed", "reached", "late"))


def show_changes(changes):
    ends = Counter(change.end for change in changes)
    print("  installed   ", installs(changes))
    for tenant in sorted({change.tenant for change in changes} - {"-"}):
        print(f"  {tenant}", installs(change for change in changes if change.tenant == tenant))
    if ends["saved"]:
        print("  acknowledged", spread(it.ms for it in changes if it.end == "saved" and not it.refusals))
    print(f"  {ends['reached']:,} answers left switches out, {ends['late']:,} waits ran out,",
          f"{ends['unsaved']:,} changes were not saved, {sum(change.refusals for change in changes):,} answers were 429")


def current_at(samples, back):
    """When an input controller first had no switch in trouble, and all had what it had saved a sample earlier."""
    kept = [sample for sample in samples if "lagging" in sample and sample["at"] >= back]
    return next((now["at"] for before, now in zip(kept, kept[1:])
                 if not now["lagging"] and now["committed"] > before["committed"] <= now["installed"]), math.inf)


def show_fault(changes, nodes, first, back, last):
    def answered(change):
        return change.due + change.ms / 1000

    during, after = due_within(changes, first, back), due_within(changes, back, last)
    print(f"A fault from {first:.0f} to {back:.0f} s:")
    show_changes(during)
    print(f"Its end, until {last:.0f} s:")
    show_changes(after)
    flowing = min((answered(it) for it in during + after if it.end in ("installed", "reached") and answered(it) > back),
                  default=math.inf)
    cleared = max([back, *(answered(change) for change in during + after if change.ms > 1000)])
    current = max(current_at(samples, back) for name, samples in nodes.items() if name.startswith("input"))
    print(f"  the first change was answered after {flowing - back:.1f} s, the last that took over a second ended after {cleared - back:.1f} s,",
          f"and every input controller saw all switches current after {current - back:.1f} s")


def growth(samples, field):
    """How much each counter of one node rose a second, leaving out its restarts."""
    rise, kept = Counter(), [sample for sample in samples if field in sample]
    for before, after in zip(kept, kept[1:]):
        for name, value in after[field].items():
            rise[name] += max(0, value - before[field].get(name, 0)) / (kept[-1]["at"] - kept[0]["at"])
    return rise


def show_role(role, nodes):
    busy, stolen = [], []
    for samples in nodes:
        ticks = [sample for sample in samples if "ticks" in sample]
        if len(ticks) > 1:
            total, idle, taken = (ticks[-1][field] - ticks[0][field] for field in ("ticks", "idle", "stolen"))
            busy.append(1 - idle / total)
            stolen.append(taken / total)
    if busy:
        print(f"  {role}: machines {statistics.median(busy):.0%} busy, at most {max(busy):.0%}; up to {max(stolen):.0%} stolen;",
              "UDP to the next layer", spread(ms for samples in nodes for s in samples for ms in s.get("trips", [])))
    if role in CONTROLLERS and nodes:
        threads = sum((growth(samples, "threads") for samples in nodes), Counter())
        rates = sum((growth(samples, "metrics") for samples in nodes), Counter())
        peak = max((s["metrics"]["process_resident_memory_bytes"] for samples in nodes for s in samples if "metrics" in s),
                   default=0)
        print(f"    each: {threads.total() / len(nodes):.2f} cores, up to {peak / 1e9:.1f} GB;",
              ", ".join(f"{name} {used / len(nodes):.2f}" for name, used in threads.most_common(7)))
        for name, rate in sorted(rates.items()):
            if "_seconds_sum" in name and rates[name.replace("_sum", "_count")]:
                print(f"    {name.replace('_seconds_sum', '')} {1000 * rate / rates[name.replace('_sum', '_count')]:.2f} ms")
            elif name.startswith(("tern_chassis_bundles", "tern_log_leader", "tern_input_throttled", "tern_stream_reloads")):
                print(f"    {name} {rate:,.2f} a second")


def show(args):
    began = max(float(file.read_text()) for file in args.gathered.rglob("began"))
    changes = sorted(read_changes(args.gathered, began))
    end = changes[-1].due
    nodes = defaultdict(list)
    for file in args.gathered.rglob("samples.jsonl"):
        for line in file.read_text().splitlines(keepends=True):
            if line.startswith("{") and line.endswith("}\n"):  # A power loss may tear a line.
                sample = json.loads(line)
                nodes[sample["node"]].append(sample | {"at": sample["at"] - began})

    print(f"Measuring began at {began:.0f}. Install times, by the second when a change was due:")
    for second in range(0, int(end), STRETCH_SECONDS):
        print(f"  {second:4}", installs(due_within(changes, second, second + STRETCH_SECONDS)))
    for name, samples in sorted(nodes.items()):
        samples.sort(key=lambda sample: sample["at"])
        events = [sample for sample in samples if "started" in sample or "ready" in sample]
        for start, then in zip(events, events[1:]):
            if start["at"] > 0 and "ready" in then:
                print(f"{name} was started at {start['at']:.0f} s, and was ready {then['at'] - start['at']:.1f} s later")
    for fault in args.fault:
        show_fault(changes, nodes, *map(float, fault.split(":")))
    for first, last in [map(float, window.split(":")) for window in args.window] or [(0, end)]:
        print(f"From {first:.0f} to {last:.0f} s:")
        show_changes(due_within(changes, first, last))
        for role in ("generator", *CONTROLLERS, "switches"):
            show_role(role, [[sample for sample in samples if first <= sample["at"] < last]
                             for name, samples in nodes.items() if name.startswith(role)])
    print(flush=True)
    checks = list(args.gathered.rglob("check-*.json"))
    return subprocess.run([args.tern, "check", "--merge", *checks]).returncode if checks else "nothing was checked"
