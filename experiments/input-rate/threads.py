#!/usr/bin/env python3
"""threads.py OPTION...: runs 'tern bench --scenario inputs OPTION...', and splits a change's CPU time by thread."""
import collections
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

KINDS = {"gc": "Z[A-Z]|G1|GC |VM Thread", "jit": "C[12] Comp", "apply": "JRaft-FSM"}


def sample(folder: str) -> dict[tuple[str, str], int]:
    nanos = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            command = (process / "cmdline").read_text()
            if folder in command and "LoneInput" in command:
                for task in (process / "task").iterdir():
                    name = (task / "comm").read_text().strip()
                    kinds = [kind for kind, start in KINDS.items() if re.match(start, name)]
                    kind = kinds[0] if kinds else re.sub(r"[-\d]+$", "", name)
                    nanos[kind, task.name] = int((task / "schedstat").read_text().split()[0])
        except OSError:
            continue
    return nanos


with tempfile.TemporaryDirectory() as scratch:
    seconds = int(os.environ.get("SECONDS_MEASURED", "10"))
    options = ["--scenario", "inputs", "--dir", scratch, "--duration", f"{seconds}s", *sys.argv[1:]]
    bench = subprocess.Popen([os.environ.get("TERN", "./tern"), "bench", *options], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert bench.stdout
    lines = []
    for line in bench.stdout:
        lines.append(line)
        if line.startswith("Measuring"):
            before, start = sample(scratch), time.time()
            time.sleep(seconds - 1)
            after, took = sample(scratch), time.time() - start
    print(*(lines[-2:] if bench.wait() == 0 else lines), sep="", end="")
    rate = float(lines[-1].split()[0])
    cores = collections.defaultdict(list)
    for thread, ran in after.items():
        cores[thread[0]].append((ran - before.get(thread, 0)) / 1e9 / took)
    total = sum(map(sum, cores.values()))
    shown = sorted((kind for kind in cores if sum(cores[kind]) > total / 200), key=lambda kind: -sum(cores[kind]))
    print("us (busiest %):", *(f"{kind} {1e6 * sum(cores[kind]) / rate:.1f} ({100 * max(cores[kind]):.0f})" for kind in shown))
