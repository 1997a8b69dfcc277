#!/usr/bin/env python3
"""Times the changes that rewrite a whole wide tenant, which `tern bench --wide-tenant` never makes.

    run.py TERN PORTSxSWITCHES... [-- OPTIONS OF tern up]

TERN is a build's bin/tern; raise-limits.patch makes one that takes wider tenants. The bystander is
another tenant on one of the wide tenant's switches. The checker does not run, so the switches' logs are
emptied as they grow.
"""
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from importlib.machinery import SourceFileLoader
from pathlib import Path

paths = SourceFileLoader("paths", str(Path(__file__).resolve().parents[2] / "tools/time-paths")).load_module()
PORTS_PER_CHANGE = 19_000


def gigabytes(folder, role):
    """The summed peaks of a layer's processes. Switches share their program, so only their own count."""
    field = "RssAnon:" if role == "switch" else "VmHWM:"
    nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
    lines = (line for node in nodes if node["role"] == role for line in open(f"/proc/{node['pid']}/status"))
    return sum(int(line.split()[1]) for line in lines if line.startswith(field)) / 1e6


def empty_logs(logs):
    while True:
        for log in logs.glob("*.jsonl"):
            os.truncate(log, 0)
        time.sleep(1)


def measure(folder, timings, ports, switches):
    api = paths.Api(folder)
    span = [f"hv-{i}" for i in range(switches)]

    def change(name, ops):
        timings.time(f"{ports} x {switches}: {name}", lambda: api.install(ops))

    ops = paths.tenant("wide", ports, span)
    for first in range(0, len(ops), PORTS_PER_CHANGE):
        change("create", ops[first : first + PORTS_PER_CHANGE])
    for enabled in [False, True] * 5:
        change("switch a port off or on", [paths.op("patch", "port", "p1", tenant="wide", enabled=enabled)])
    change("move the subnet", [paths.op("patch", "subnet", "s", tenant="wide", cidr="10.9.0.0/16")])
    print(ports, "x", switches, {r: round(gigabytes(folder, r), 1) for r in ("input", "logical", "chassis", "switch")})
    change("delete", paths.remove("wide"))


def main():
    arguments = sys.argv[1:] + ["--"]
    split = arguments.index("--")
    shapes = [tuple(map(int, shape.split("x"))) for shape in arguments[1:split]]
    with tempfile.TemporaryDirectory(prefix="tern-wide-") as name, tempfile.TemporaryDirectory(dir="/dev/shm") as logs:
        folder = Path(name)
        threading.Thread(target=empty_logs, args=(Path(logs),), daemon=True).start()

        def tern(*words):
            subprocess.run([arguments[0], *words, "--dir", folder], check=True, stdout=subprocess.DEVNULL)

        timings = paths.Timings(folder)
        try:
            count = max(switches for _, switches in shapes)
            tern("up", f"--switches={count}", f"--switch-logs={logs}", *arguments[split + 1 : -1])
            tern("load", "--scale=0.25", "--warm-up=5s", "--duration=1s")
            paths.Api(folder).install(paths.tenant("bystander", 1, ["hv-0"]))
            for ports, switches in shapes:
                measure(folder, timings, ports, switches)
        finally:
            tern("down")
            timings.print()
            subprocess.run(f"grep -h 'WARN\\|ERROR' {folder}/logs/*.log | head", shell=True)


if __name__ == "__main__":
    main()
