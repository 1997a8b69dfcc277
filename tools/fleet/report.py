"""Joins the hosts' results."""
import gzip
import json
import statistics
import subprocess
from collections import Counter, defaultdict

from plan import CONTROLLERS

STRETCH_SECONDS = 10


def spread(values):
    ordered = sorted(values)
    if not ordered:
        return "none"
    p50, p90, p99 = (ordered[int(len(ordered) * share)] for share in (0.5, 0.9, 0.99))
    return f"p50 {p50:,.1f}  p90 {p90:,.1f}  p99 {p99:,.1f}  worst {ordered[-1]:,.1f} ms  ({len(ordered):,})"


def read_changes(folder, began):
    """Each sampled change's second, its milliseconds, how it ended, and its 429s."""
    for file in folder.rglob("times.gz"):
        with gzip.open(file, "rt") as lines:
            for due, taken, end, refusals in map(str.split, lines):
                yield int(due) / 1e6 - began, int(taken) / 1000, end, int(refusals)


def installs(changes):
    return spread(ms for _, ms, end, _ in changes if end in ("installed", "late"))


def show_changes(changes):
    ends = Counter(end for _, _, end, _ in changes)
    print("  installed   ", installs(changes))
    print("  never refused", installs([change for change in changes if not change[3]]))
    print("  acknowledged", spread(ms for _, ms, end, _ in changes if end == "saved"))
    print(f"  of those sampled: {ends['late']} waits ran out, {ends['unsaved']} were not saved,",
          f"{sum(change[3] for change in changes)} answers were 429")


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
    changes = list(read_changes(args.gathered, began))
    end = max(change[0] for change in changes)
    nodes = defaultdict(list)
    for file in args.gathered.rglob("samples.jsonl"):
        for line in file.read_text().splitlines(keepends=True):
            if line.startswith("{") and line.endswith("}\n"):  # A power loss may tear a line.
                sample = json.loads(line)
                nodes[sample["node"]].append(sample | {"at": sample["at"] - began})

    print(f"Measuring began at {began:.0f}. Install times, by the second when a change was due:")
    for second in range(0, int(end), STRETCH_SECONDS):
        print(f"  {second:4}", installs([change for change in changes if 0 <= change[0] - second < STRETCH_SECONDS]))
    for name, samples in sorted(nodes.items()):
        started = [sample["at"] for sample in samples if "started" in sample][-1]
        ready = [sample["at"] for sample in samples if "ready" in sample and sample["at"] >= started]
        if started > 0 and ready:
            print(f"{name} was started at {started:.0f} s, and was ready {ready[0] - started:.1f} s later")
    for first, last in [map(float, window.split(":")) for window in args.window] or [(0, end)]:
        print(f"From {first:.0f} to {last:.0f} s:")
        show_changes([change for change in changes if first <= change[0] < last])
        for role in ("generator", *CONTROLLERS, "switches"):
            show_role(role, [[sample for sample in samples if first <= sample["at"] < last]
                             for name, samples in nodes.items() if name.startswith(role)])
    print(flush=True)
    checks = list(args.gathered.rglob("check.json"))
    return subprocess.run([args.tern, "check", "--merge", *checks]).returncode if checks else "nothing was checked"
