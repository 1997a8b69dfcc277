#!/usr/bin/env python3
"""Times small tenants beside heavy ones, on a cluster of its own.

Usage: run.py TERN [--switches N] [--ports N] CASE...

  calm       nothing heavy
  move:N     N tenants of PORTS ports each move their subnet to another network, at once
  toggle     the only member of a group of 1,000 port ranges leaves and joins, as fast as allowed
  edit       a group of 1,000 rules, with a member on 30 switches, is replaced again and again

"near" shares the heavy tenants' switches, and "far" has the last ten to itself. Beside a move,
their times count from when the last move was saved, which leaves out the input layer's pause.
"""

import argparse
import collections
import http.client
import json
import os
import pathlib
import re
import subprocess
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

parser = argparse.ArgumentParser()
parser.add_argument("tern")
parser.add_argument("--switches", type=int, default=70)
parser.add_argument("--ports", type=int, default=19_900)
parser.add_argument("--jvm", default="-Xmx6g")
parser.add_argument("--up", action="append", default=[], help="an option for tern up")
parser.add_argument("cases", nargs="+")
args = parser.parse_args()
local = threading.local()
turns = collections.Counter()
saved = [0]
started = time.monotonic()


def send(ops, wait=True):
    """Returns the seconds until the change was installed, after any refusals for load."""
    began = time.monotonic()
    while True:
        if not hasattr(local, "link"):
            local.link = http.client.HTTPConnection(cluster["api"][0].split("//")[1], timeout=120)
        local.link.request("POST", "/v1/changes" + "?wait=installed&timeout=100s" * wait,
                           json.dumps({"ops": ops}), {"Authorization": "Bearer " + cluster["token"]})
        answer = local.link.getresponse()
        body = answer.read()
        if answer.status == 200:
            return time.monotonic() - began
        assert answer.status in (429, 503), body
        time.sleep(0.1)


def op(verb, kind, tenant, name, **fields):
    return {"op": verb, "kind": kind, "tenant": tenant, "name": name, **fields}


def create(tenant, ports, switches, groups=(), **fields):
    send([{"op": "put", "kind": "tenant", "name": tenant}, op("put", "network", tenant, "n0"),
          op("put", "network", tenant, "n1"), *groups,
          op("put", "subnet", tenant, "s", network="n0", cidr="10.0.0.0/16")])
    send([op("put", "port", tenant, f"p{i}", subnet="s", switch=f"hv-{switches[i % len(switches)]}", **fields)
          for i in range(ports)])


def turn(name):
    turns[name] += 1
    return turns[name]


def move(tenant):
    n = turn(tenant)
    saving = send([op("patch", "subnet", tenant, "s", network=f"n{n % 2}")], False)
    saved.append(time.monotonic())
    return saving + send([op("patch", "port", tenant, "p0", enabled=n % 2 == 0)])


def group(tenant, first, last):
    return op("put", "security_group", tenant, "g", rules=[
        {"direction": "ingress", "protocol": "tcp", "port_min": first, "port_max": last,
         "remote_cidr": f"10.1.{i >> 8}.{i & 255}/32"} for i in range(1000)])


def repeat(seconds, change):
    end, times = time.monotonic() + seconds, []
    while time.monotonic() < end:
        times.append(change())
    return times


def toggle():
    time.sleep(0.004)
    return send([op("patch", "port", "ranges", "p0", security_groups=["g"] * (turn("toggle") % 2))], False)


def heavy(case):
    if case == "calm":
        time.sleep(4)
        return [0]
    if case == "toggle":
        return repeat(6, toggle) + [send([op("patch", "port", "ranges", "p0", ip=f"10.0.9.{turn('ip')}")])]
    if case == "edit":
        return repeat(6, lambda: send([group("edits", 1025, 1030 + turn("edit") % 2 * 7)]))
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(move, [f"big{i}" for i in range(int(case[5:]))]))


def counters():
    sums = collections.Counter()
    for node in cluster["nodes"]:
        if node["role"] in ("logical", "chassis"):
            with urllib.request.urlopen("http://%(host)s:%(port)d/metrics" % node, timeout=10) as page:
                for name, value in re.findall(r"^tern_(\w+_total\S*) (\S+)", page.read().decode(), re.M):
                    if re.search("reloads|sent_bytes|bundles|rule_writes", name):
                        sums[name] += float(value)
        fields = pathlib.Path(f"/proc/{node['pid']}/stat").read_text().split()
        sums[node["role"] + " cpu s"] += (int(fields[13]) + int(fields[14])) / 100
    return sums


def measure(case):
    began = time.monotonic()
    before, small = counters(), {"near": [], "far": []}
    with ThreadPoolExecutor(400) as pool:
        work = pool.submit(heavy, case)
        while not work.done():
            for name, jobs in small.items():
                n = turn(name)
                change = [op("patch", "port", name, f"p{n % 40}", enabled=n // 40 % 2 == 1)]
                jobs.append((time.monotonic(), pool.submit(send, change)))
            time.sleep(0.025)
    print(f"{case}: {len(work.result())} heavy changes, the slowest {max(work.result()):.2f} s,"
          f" saved after {max(0, max(saved) - began):.2f} s")
    for name, jobs in small.items():
        ms = sorted(1000 * job.result() for sent, job in jobs if sent > max(saved))
        print(f"  {name}: median {ms[len(ms) // 2]:.0f}, p90 {ms[len(ms) * 9 // 10]:.0f}, worst {ms[-1]:.0f} ms")
    print("  ", {name: round(value) for name, value in (counters() - before).items()}, flush=True)
    for log in pathlib.Path(logs).glob("*.jsonl"):
        os.truncate(log, 0)


with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory(dir="/dev/shm") as logs:
    try:
        subprocess.run([args.tern, "up", "--dir", folder, "--base-port", "0", "--switches", str(args.switches),
                        "--switch-logs", logs, "--jvm=" + args.jvm, *args.up], check=True, stdout=subprocess.DEVNULL)
        cluster = json.loads(pathlib.Path(folder, "cluster.json").read_text())
        create("near", 40, range(10))
        create("far", 40, range(args.switches - 10, args.switches))
        create("ranges", 1, [0], [group("ranges", 1025, 65534)])
        create("edits", 30, range(30), [group("edits", 1025, 1030)], security_groups=["g"])
        for i in range(max(int(case[5:] or 0) for case in args.cases if case != "toggle")):
            create(f"big{i}", args.ports, range(args.switches - 10))
        print(f"set up in {time.monotonic() - started:.0f} s", flush=True)
        for case in args.cases:
            measure(case)
    finally:
        subprocess.run([args.tern, "down", "--dir", folder], stdout=subprocess.DEVNULL)
