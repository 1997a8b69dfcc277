#!/usr/bin/env python3
"""stages.py STEP OPTION...: runs 'tern bench OPTION...', and says which stage was late, and when.

A row covers STEP seconds. It has cores by kind of thread, the kernel's part of them, the threads
that waited for a core, thousands of page faults and answers a second, and times in ms.
Rows begin at the line of output in FROM. Threads whose names match RAISE get a higher priority.
"""
import collections
import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

KINDS = {"jit": "C[12] Comp", "gc": "Z[A-Z]|G1|GC |Shen", "http": "http", "app": "apply|JRaft-FSM", "drv": "driver"}
COLUMNS = [*KINDS, "i", "l", "c", "gen", "sys", "wait"]


def read(path):
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def sample(roles, seen, used):
    for pid, role in roles.items():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            name, _, rest = read(task / "stat").partition("(")[2].rpartition(")")
            times = read(task / "schedstat").split()
            if rest and times:
                stat = rest.split()
                now = (int(times[0]) / 1e9, int(times[1]) / 1e9, int(stat[12]) / 100, int(stat[7]) / 1e3)
                ran, waited, system, faults = (a - b for a, b in zip(now, seen.get(task, (0,) * 4)))
                if task not in seen and role != "gen" and re.fullmatch(os.environ.get("RAISE", ""), name):
                    os.setpriority(os.PRIO_PROCESS, int(task.name), -10)
                seen[task] = now
                if role != "gen":
                    used.update({"sys": system, "wait": waited, "faults": faults})
                kinds = [kind for kind, start in KINDS.items() if role != "gen" and re.match(start, name)]
                used[(kinds + [role])[0]] += ran
                thread = role[0] + ":" + re.sub(r"[-#\d ]", "", name)[:8], task.name
                used.update({(*thread, "ran"): ran, (*thread, "waited"): waited})


def quantile(values, share):
    return round(sorted(values)[int(share * (len(values) - 1))] / 1e3) if values else "-"


def main(step, options, folder):
    bench = subprocess.Popen([os.environ.get("TERN", "./tern"), "bench", "--keep", "--dir", folder,
                              "--json", f"{folder}/out.json",
                              f"--jvm=-Xlog:safepoint:file={folder}/{{name}}.%p.pauses:timemillis", *options],
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    lines = []
    reader = threading.Thread(target=lambda: lines.extend((time.time(), line) for line in bench.stdout))
    reader.start()
    roles, seen, used, samples, stamp = {}, {}, collections.Counter(), [], None
    while bench.poll() is None and not any(line.startswith("Checking") for _, line in lines):
        for file in Path(folder).glob("*/cluster.json"):
            if (text := read(file)) and text != stamp:
                stamp = text
                roles = {n["pid"]: n["role"][0] for n in json.loads(text)["nodes"] if n["role"] != "switch" and n["pid"]}
        sample(roles | {bench.pid: "gen"}, seen, used)
        samples.append((time.time(), used.copy()))
        time.sleep(0.5)
    at = max((at for at, line in lines if line.startswith(os.environ.get("FROM", "Sending"))), default=0)
    rows = collections.defaultdict(lambda: collections.defaultdict(list))
    for file in Path(folder).glob("*/record/client-*.jsonl"):
        for line in file.open():
            tries = re.findall(r'"sent_us":(\d+),"answered_us":(\d+),"status":(\d+)', line)
            for _, answered, status in tries:
                rows[(int(answered) / 1e6 - at) // step][status == "200"].append(1)
            if tries and (due := re.search(r'"scheduled_us":(\d+)', line)):
                row = rows[(int(due[1]) / 1e6 - at) // step]
                row["lag"].append(int(tries[0][0]) - int(due[1]))
                row["ack"].append(int(tries[-1][1]) - int(tries[0][0]))
    reader.join()
    print("".join(line for _, line in lines[-60:]))

    def rates(*span):
        (t0, a), (t1, b) = (min(samples, key=lambda s: abs(s[0] - at - when)) for when in span)
        return collections.Counter({key: (b[key] - a[key]) / max(t1 - t0, 1e-3) for key in b})

    last = int(max(rows))
    print("s", *COLUMNS, "kflt k200 kNo lag99 ack50 ack98")
    for n in range(min(int(os.environ.get("ROWS", 10)), last + 1)):
        cores, row = rates(n * step, (n + 1) * step), rows[n]
        print(f"{n * step:g}", *(f"{cores[c]:.1f}".strip("0") for c in COLUMNS), round(cores["faults"]),
              *(round(len(row[ok]) / step / 1000) for ok in (True, False)),
              quantile(row["lag"], .99), quantile(row["ack"], .5), quantile(row["ack"], .98))
    cores, busiest = rates(last * step - 10, last * step), {}
    for key, ran in cores.most_common():
        if key[-1] == "ran":
            busiest.setdefault(key[0], f"{key[0]} {100 * ran:.0f}+{100 * cores[key[0], key[1], 'waited']:.0f}")
    print("busiest, ran+waited %:", *list(busiest.values())[:12])
    for role in "ilc":
        pauses = [int(ns) / 1e3 for file in Path(folder).glob(f"{role}*.pauses")
                  for ms, ns in re.findall(r"\[(\d+)ms.*Total: (\d+) ns", read(file)) if 0 < int(ms) / 1e3 - at < last * step]
        print(role, len(pauses), "pauses", *(quantile(pauses, share) for share in (.5, .9, 1)), end="; ")
    report = json.loads(read(f"{folder}/out.json"))
    seconds = [second for second in report["check"]["per_second"] if second["count"]]
    print("p50", *(f"{s['p50_ms']:.0f}" for s in seconds[::3]), "p99", *(f"{s['p99_ms']:.0f}" for s in seconds))
    print(report["load"]["statuses"], report["check"]["violations"] and str(report["check"]["violations"])[:60], "retried", report["load"]["retried"], "bundles", report["check"]["switches"]["bundles"],
          *(f"{role[0]} {use['cores']:.1f}/{use['memory_mb']}" for role, use in report["usage"].items()))
    print([line for _, line in lines if "simulated switches" in line][-1].partition("; ")[2])


with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryDirectory(dir="/dev/shm") as logs:
    main(float(sys.argv[1]), ["--switch-logs", logs, *sys.argv[2:]], os.environ.get("KEEP", scratch))
