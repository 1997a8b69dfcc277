"""Samples a host's controller, and times UDP round trips to show the floor that the network sets."""
import itertools
import json
import os
import re
import socket
import struct
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from plan import CONTROLLERS

SAMPLE_SECONDS = 2
PROBES_A_SECOND = 25
PROBE = struct.Struct("!?d")  # Whether it is the answer, and when it was sent.
PROGRESS = {"committed": "committed_group", "installed": "installed_group", "lagging": "lagging_switches"}
KEPT_METRICS = re.compile(r"^(?!\w+_bucket)((?:tern_|jvm_gc_|process_resident_).*) (\S+)$", re.M)


def thread_seconds(pid):
    """CPU time by thread name."""
    used = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):  # The thread has ended.
            name, fields = (task / "stat").read_text().split(" (", 1)[1].rsplit(") ", 1)
            used[name] += sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")
    return used


def metrics(host):
    return {name: float(value) for name, value in KEPT_METRICS.findall(host.get("/metrics"))}


def sample(host, note):
    ready = False
    note(started=True)
    for turn in itertools.count():
        try:
            if turn % (4 * SAMPLE_SECONDS) == 0:
                ticks = list(map(int, Path("/proc/stat").read_text().split("\n")[0].split()[1:9]))
                note(ticks=sum(ticks), idle=ticks[3] + ticks[4], stolen=ticks[7])
                if host.role in CONTROLLERS:
                    note(threads=thread_seconds(host.pid(host.name)))
                    note(metrics=metrics(host))
            if not ready and host.role in CONTROLLERS:
                host.get("/readyz")
                ready = True
                note(ready=True)
            if ready and host.role == "input" and turn % 4 == 1:
                now = metrics(host)
                note(**{field: now.get(f"tern_input_{name}", 0) for field, name in PROGRESS.items()})
        except OSError:
            pass  # The controller is away, which the gap in its samples shows.
        time.sleep(0.25)


def send_probes(udp, peers):
    for peer in itertools.cycle(peers):
        udp.sendto(PROBE.pack(False, time.monotonic()), peer)
        time.sleep(1 / PROBES_A_SECOND)


def run(host):
    with open(host.results / "samples.jsonl", "a", buffering=1) as out, socket.socket(type=socket.SOCK_DGRAM) as udp:
        def note(**fields):
            out.write(json.dumps({"at": time.time(), "node": host.name, **fields}) + "\n")

        udp.bind((host.args.host, host.plan.probe_port))
        peers = [(socket.gethostbyname(peer), host.plan.probe_port) for peer in host.plan.next_hop(host.role)]
        threading.Thread(target=sample, args=(host, note), daemon=True).start()
        threading.Thread(target=send_probes, args=(udp, peers), daemon=True).start()
        trips = []
        while True:
            packet, peer = udp.recvfrom(PROBE.size)
            answer, sent = PROBE.unpack(packet)
            if answer:
                trips.append(round((time.monotonic() - sent) * 1000, 1))
            else:
                udp.sendto(PROBE.pack(True, sent), peer)
            if len(trips) == PROBES_A_SECOND:
                note(trips=trips)
                trips = []
