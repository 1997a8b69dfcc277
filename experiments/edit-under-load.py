#!/usr/bin/env python3
"""How long an edit by hand stays wrong and unreported on a local cluster, for journal/wrong-switches.md.

Usage: experiments/edit-under-load.py DIR, beside a running "tern load". It adds a stray rule to 40 simulated
switches: in calm, just after pausing chassis-0, and just after killing chassis-1.
"""
import json
import os
import random
import signal
import socket
import struct
import sys
import time
import urllib.request

with open(sys.argv[1] + "/cluster.json") as file:
    CLUSTER = json.load(file)
NODES = {node["name"]: node for node in CLUSTER["nodes"]}
SWITCHES = [node for node in NODES.values() if node.get("log")]
HELLO_AND_STRAY = struct.pack("!BBHI", 6, 0, 8, 0) + struct.pack(
    "!BBHI16xBB4xH3I4xHH4x", 6, 14, 56, 0, 0, 0, 60000, *[2**32 - 1] * 3, 1, 4)


def lagging():
    request = urllib.request.Request(CLUSTER["api"][0] + "/v1/status",
                                     headers={"Authorization": "Bearer " + CLUSTER["token"]})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
        return {each["name"] for each in json.load(answer)["lagging_switches"]}


def repaired_at(node):
    with open(node["log"]) as log:
        lines = [json.loads(line) for line in log if '"table=0,priority=60000"' in line]
    return lines[-1]["time_us"] / 1e6 if lines else float("inf")


def trial(name, victims):
    began, listed = time.time(), {}
    links = [socket.create_connection((node["host"], node["port"])) for node in victims]
    for link in links:
        link.sendall(HELLO_AND_STRAY)
    while time.time() < began + 8:
        for switch in lagging():
            listed.setdefault(switch, time.time() - began)
        time.sleep(0.1)
    repairs = [repaired_at(node) - began for node in victims]
    unseen = [min(took, listed.get(node["name"], took)) for node, took in zip(victims, repairs)]
    print(f"{name}: repaired in {sorted(repairs)[len(repairs) // 2]:.3f} s (median), {max(repairs):.3f} s (worst);"
          f" neither repaired nor listed for {max(unseen):.3f} s at worst; {len(listed)} listed", flush=True)


random.Random(1).shuffle(SWITCHES)
trial("calm", SWITCHES[:40])
os.kill(NODES["chassis-0"]["pid"], signal.SIGSTOP)
try:
    trial("chassis-0 paused", SWITCHES[40:80])
finally:
    os.kill(NODES["chassis-0"]["pid"], signal.SIGCONT)
time.sleep(10)
os.kill(NODES["chassis-1"]["pid"], signal.SIGKILL)
trial("chassis-1 killed", SWITCHES[80:120])
