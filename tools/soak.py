#!/usr/bin/env python3
"""Shows whether controllers' memory, open files and disk stay level under a long load.

It starts a cluster with TLS and runs `tern load`. No controller restarts, since that would hide a
leak. Instead one of each layer is paused every few minutes, for long enough that links are made
anew and an input controller is sent a snapshot. Each minute it collects every heap and takes a
sample. It ends with `tern check`, and exits as that does.
"""
import argparse
import json
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
ROLES = ("input", "logical", "chassis")
PAUSE_EVERY_MINUTES = 3
WINDOW_MINUTES = 5
MB = 1e6
METRICS = {
    "live heap MB": ('jvm_memory_pool_collection_used_bytes{pool="G1 Old Gen"}', MB),
    "resident MB": ("process_resident_memory_bytes", MB),
    "direct buffers MB": ('jvm_buffer_pool_used_bytes{pool="direct"}', MB),
    "open files": ("process_open_fds", 1),
}


def sample(node, trust):
    jcmd = Path(node["command"][0]).with_name("jcmd")
    subprocess.run([jcmd, str(node["pid"]), "GC.run"], check=True, stdout=subprocess.DEVNULL)
    with urllib.request.urlopen(f"https://{node['host']}:{node['port']}/metrics", context=trust) as page:
        values = dict(line.rsplit(" ", 1) for line in page.read().decode().splitlines() if line[0] != "#")
    figures = {title: float(values[name]) / unit for title, (name, unit) in METRICS.items()}
    # du counts a file that snapshots share once. It complains of files deleted as it reads.
    used = subprocess.run(["du", "-sB1", node["data"]], capture_output=True, text=True).stdout
    return figures | {"disk MB": int(used.split()[0]) / MB}


def print_table(samples, minutes):
    starts = range(0, minutes, WINDOW_MINUTES)
    print("| minutes |", " | ".join(f"{start + 1} to {min(start + WINDOW_MINUTES, minutes)}" for start in starts), "|")
    for role in ROLES:
        for title in [*METRICS, "disk MB"]:
            cells = []
            for start in starts:
                values = [each[title] for each in samples
                          if each["role"] == role and start < each["minute"] <= start + WINDOW_MINUTES]
                cells.append(f"{min(values):.0f} to {max(values):.0f}")
            print(f"| {role}: {title} |", " | ".join(cells), "|")


def soak(options, tern, folder):
    nodes = [node for node in json.loads((folder / "cluster.json").read_text())["nodes"] if node["role"] in ROLES]
    trust = ssl.create_default_context(cafile=next(folder.rglob("ca.pem")))
    load = subprocess.Popen(tern("load", "--scale", options.scale, "--seed", options.seed,
                                 "--duration", f"{options.minutes}m"))
    began = time.monotonic()
    samples = []
    try:
        for minute in range(1, options.minutes + 1):
            time.sleep(max(0, began + 60 * minute - time.monotonic()))
            for node in nodes:
                samples.append({"minute": minute, "name": node["name"], "role": node["role"]} | sample(node, trust))
                print(json.dumps(samples[-1]), file=sys.stderr, flush=True)
            if minute % PAUSE_EVERY_MINUTES == 0 and minute < options.minutes:
                turn = minute // PAUSE_EVERY_MINUTES % 3
                subprocess.run(tern("chaos", "pause", *(f"{role}-{turn}" for role in ROLES), "--for", "20s"), check=True)
        print_table(samples, options.minutes)
        return load.wait()
    finally:
        load.terminate()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=int, default=35)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--switch-logs", required=True, help="a folder with room for 1.7 GB a minute at scale 1")
    parser.add_argument("--tern", default=ROOT / "tern", help="the command to test")
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="tern-soak-"))

    def tern(command, *words):
        return [str(word) for word in (options.tern, command, "--dir", folder, *words)]

    subprocess.run(tern("up", "--tls", "--base-port", 0, "--switches", round(4000 * options.scale),
                        "--switch-logs", options.switch_logs), check=True)
    try:
        status = soak(options, tern, folder)
    finally:
        subprocess.run(tern("down"), check=True)
    status = subprocess.run(tern("check")).returncode or status
    if status == 0:
        shutil.rmtree(folder)
    else:
        print(f"The cluster's folder is kept: {folder}")
    return status


if __name__ == "__main__":
    sys.exit(main())
