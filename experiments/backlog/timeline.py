#!/usr/bin/env python3
"""timeline.py STEP OPTION...: runs 'tern bench OPTION...', and says where the cores went.

A row covers STEP seconds, from the controllers' last start or else the load's. Columns are cores.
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
import urllib.request
from pathlib import Path

KINDS = {"C1": "C1 Comp", "C2": "C2 Comp", "gc": "Z[A-Z]|G1|GC ", "main": "java$", "http": "http",
         "apply": "apply|JRaft-FSM", "inst": "installs", "driver": "driver"}
COLUMNS = [*KINDS, "input", "logical", "chassis", "load"]
COUNTS = {"read": "clean_audits_total", "resync": 'bundles_total{result="resynced"}', "kBundles": 'bundles_total{result="advanced"}'}


def read(path):
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def sample(roles, seen, used):
    for pid, role in roles.items():
        try:
            tasks = os.listdir(f"/proc/{pid}/task")
        except OSError:
            continue
        for task in tasks:
            name, _, rest = read(f"/proc/{pid}/task/{task}/stat").partition("(")[2].rpartition(")")
            if rest:
                seconds = sum(map(int, rest.split()[11:13])) / 100
                kinds = [kind for kind, start in KINDS.items() if role != "load" and re.match(start, name)]
                used[(kinds + [role])[0]] += seconds - seen.get(task, 0)
                seen[task] = seconds


def watch(node, ready, counted, bench):
    while bench.poll() is None:
        try:
            urllib.request.urlopen(f"http://{node['host']}:{node['port']}/readyz", timeout=5).close()
            ready[node["name"], node["pid"]] = time.time()
            break
        except OSError:
            time.sleep(0.2)
    seen = collections.Counter()
    while node["role"] == "chassis" and Path(f"/proc/{node['pid']}").exists():
        try:
            text = urllib.request.urlopen(f"http://{node['host']}:{node['port']}/metrics", timeout=5).read().decode()
        except OSError:
            break
        for column, name in COUNTS.items():
            value = sum(map(float, re.findall(f"^tern_chassis_{re.escape(name)} (.*)", text, re.M)))
            counted.append((time.time(), column, value - seen[column]))
            seen[column] = value
        time.sleep(0.5)


def main(step, options, folder):
    tern = os.environ.get("TERN", "./tern")
    bench = subprocess.Popen([tern, "bench", "--keep", "--dir", folder, "--json", f"{folder}/out.json",
                              f"--jvm=-Xlog:safepoint:file={folder}/%p.pauses", *options],
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    lines = []
    reader = threading.Thread(target=lambda: lines.extend((time.time(), line) for line in bench.stdout))
    reader.start()
    roles, seen, used, samples, stamp = {}, {}, collections.Counter(), [], None
    ready, counted = {}, []
    while bench.poll() is None:
        for file in Path(folder).glob("*/cluster.json"):
            if (text := read(file)) and text != stamp:
                stamp = text
                nodes = [n for n in json.loads(text)["nodes"] if n["role"] != "switch" and n["pid"]]
                for node in nodes:
                    if node["pid"] not in roles:
                        threading.Thread(target=watch, args=(node, ready, counted, bench), daemon=True).start()
                roles = {node["pid"]: node["role"] for node in nodes}
        sample(roles | {bench.pid: "load"}, seen, used)
        samples.append((time.time(), used.copy()))
        time.sleep(0.25)
    reader.join()
    print("".join(line for _, line in lines[-int(os.environ.get('SHOWN', 25)):]))
    at = max(at for at, line in lines if line.startswith(("Sending", "mend")))
    end = next((at for at, line in lines if line.startswith("Checking")), samples[-1][0])
    answers = collections.Counter()
    for file in Path(folder).glob("*/record/client-*.jsonl"):
        for us, status in re.findall(r'"answered_us":(\d+),"status":(\d+)', read(file)):
            answers[(int(us) / 1e6 - at) // step, status == "200"] += 1
    print("s", *COLUMNS, "k200 kOther", *COUNTS)

    def cores(*span):
        (t0, a), (t1, b) = (min(samples, key=lambda s: abs(s[0] - when)) for when in span)
        return [f"{(b[c] - a[c]) / max(t1 - t0, 1e-3):.1f}".strip("0") for c in COLUMNS]

    for killed in [when for when, line in lines if line.startswith("kill")][:1]:
        print("before", *cores(killed - 7, killed - 2))
    for row in range(min(int(os.environ.get("ROWS", 14)), int((end - at) / step))):
        print(f"{row * step:g}", *cores(at + row * step, at + (row + 1) * step),
              *(round(answers[row, ok] / step / 1000) for ok in (True, False)),
              *(round(sum(n for when, c, n in counted if c == column and (when - at) // step == row) / (1000 if column[0] == "k" else 1))
                for column in COUNTS))
    print("ready", *(f"{name[0]}{when - at:.1f}" for (name, _), when in ready.items() if when > at))
    report = json.loads(read(f"{folder}/out.json"))
    seconds = [second for second in report["check"]["per_second"] if second["count"]]
    print("p50/p99 in turn", *(f"{s['p50_ms']:.2g}/{s['p99_ms']:.0f}" if s["p50_ms"] < 99 else f"/{s['p99_ms']:.0f}"
                               for s in seconds[::1 + len(seconds) // 10]))
    pauses = sorted(int(ns) / 1e6 for file in Path(folder).glob("*.pauses")
                    for ns in re.findall(r"Total: (\d+) ns", read(file)))
    if pauses:
        print(len(pauses), "pauses: p50, p90, worst", *(f"{pauses[int(q * (len(pauses) - 1))]:.1f}" for q in (.5, .9, 1)))
    print(report["load"]["statuses"], "lag p99", report["load"]["send_lag"]["p99_ms"],
          "switches", report["usage"]["switch"]["cores"], "bundles", report["check"]["switches"]["bundles"])
    print([line for _, line in lines if "simulated switches" in line][-1].partition(", ")[2])


with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryDirectory(dir="/dev/shm") as logs:
    main(float(sys.argv[1]), ["--switch-logs", logs, *sys.argv[2:]], os.environ.get("KEEP", scratch))
