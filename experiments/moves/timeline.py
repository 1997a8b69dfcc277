#!/usr/bin/env python3
"""Runs 'TERN bench OPTION...', and prints each second's times beside the cores that each kind of thread took.

Cold columns are of controllers that started in the last 20 s. The last three lines sum it up.
"""
import collections
import json
import pathlib
import subprocess
import sys
import tempfile
import threading
import time

KINDS = ["jit", "gc", "work", "cold jit", "cold gc", "cold work"]


def controllers(home):
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            if (process / "comm").read_text() == "java\n":
                words = (process / "cmdline").read_text()
                if "daemon.Daemon" in words and home in words:
                    yield process
        except OSError:
            pass


def sample(home, born, used):
    cores = collections.Counter()
    for process in controllers(home):
        cold = "cold " if time.time() - born.setdefault(process, time.time()) < 20 else ""
        for thread in process.glob("task/*"):
            try:
                name, rest = (thread / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
            except (OSError, IndexError):
                continue
            seconds = sum(map(int, rest.split()[11:13])) / 100
            kind = "jit" if "Compiler" in name else "gc" if name.startswith("Z") else "work"
            cores[cold + kind] += seconds - used.get(thread, 0)
            used[thread] = seconds
    return cores


def main():
    home = str(pathlib.Path(sys.argv[1]).resolve().parent).removesuffix("/bin")
    born, used, samples, said = {}, {}, {}, []
    with tempfile.NamedTemporaryFile() as out:
        command = [sys.argv[1], "bench", "--json", out.name, *sys.argv[2:]]
        bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        reader = threading.Thread(target=lambda: said.extend((time.time(), line.strip()) for line in bench.stdout))
        reader.start()
        while bench.poll() is None:
            time.sleep(1 - time.time() % 1)
            samples[int(time.time()) - 1] = sample(home, born, used)
        reader.join()
        if bench.returncode:
            print(*(line for _, line in said), sep="\n")
        report = json.loads(pathlib.Path(out.name).read_text())
    warm_up = int(command[command.index("--warm-up") + 1][:-1]) if "--warm-up" in command else 10
    start = warm_up + next(at for at, line in said if line.startswith("Sending"))
    print("from", time.strftime("%T", time.gmtime(start)), "+ %.2f s" % (start % 1))
    print("  s    p50    p99  worst", *("%9s" % kind for kind in KINDS))
    brief, busy = [], []
    for second, times in enumerate(report["check"]["per_second"]):
        events = [it for it in report["events"] if int(it["time_us"] / 1e6 - start) == second]
        cores = samples.get(round(start) + second, collections.Counter())
        print("%3d %6.1f %6.1f %6.1f" % (second, times["p50_ms"], times["p99_ms"], times["worst_ms"]),
              *("%9.1f" % cores[kind] for kind in KINDS), *(it["action"] + " " + it["nodes"][0] for it in events))
        brief.append("".join(it["action"][:2] + it["nodes"][0][0].upper() for it in events) + "%.0f" % times["p99_ms"])
        busy.append("%.0f/%.0f/%.0f/%.0f" % (times["p50_ms"], *(cores[it] + cores["cold " + it] for it in KINDS[:3])))
    print("p50/jit/gc/work", *busy)
    print("acknowledge p99", report["check"]["acknowledge"]["p99_ms"], "install p99", *brief)
    print(next(line for _, line in reversed(said) if "install p50" in line))


main()
