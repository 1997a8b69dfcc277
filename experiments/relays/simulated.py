#!/usr/bin/env python3
"""What the same costs a simulated switch, with its own rules and with shared ones. Usage: simulated.py RULES.json TERN_SWITCH FIRST_PORT"""
import random
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from rig import ADDRESSES, LOCATE, Controller, Tenant, deletion, report, table_of

tenant = Tenant(sys.argv[1])
adds = tenant.table(1)


def measure(folder, number, options):
    port, log, figures = int(sys.argv[3]) + number, Path(folder, f"{number}.jsonl"), {}
    process = subprocess.Popen([sys.argv[2], "--listen", f"127.0.0.1:{port}", "--datapath-id", "1", "--log", log, *options])

    def cpu(name, work):
        stat = Path(f"/proc/{process.pid}/schedstat")
        before = int(stat.read_text().split()[0])
        work()
        controller.bundle([])
        figures[name + "_ms"] = (int(stat.read_text().split()[0]) - before) / 1e6

    try:
        controller = Controller(("127.0.0.1", port), tenant)
        random.shuffle(adds)
        cpu("fill", lambda: controller.bundle(adds))
        figures["own_mb"] = int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) / 1e3
        figures["log_kb"] = log.stat().st_size / 1e3
        cpu("dump", controller.dump)
        cpu("slice", lambda: controller.dump(31, 31))
        cpu("replace_8000", lambda: controller.bundle([*map(deletion, adds[:8000]), *adds[:8000]]))
        cpu("mask", lambda: controller.bundle([deletion(next(add for add in adds if table_of(add) == table), 0xffffffff << 32)
                                               for table in (LOCATE, ADDRESSES)]))
        return figures
    finally:
        process.kill()
        process.wait()


for shared in False, True:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        runs = [measure(scratch, number, ["--shared-rules", scratch] * shared) for number in range(7)]
        report("shared" if shared else "own", rules=len(adds), first_fill_ms=runs[0]["fill_ms"],
               **{name: statistics.median(run[name] for run in runs) for name in runs[0]})
