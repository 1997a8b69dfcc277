#!/usr/bin/env python3
"""Times the changes that rewrite whole wide tenants, which `tern bench --wide-tenant` never makes.

A shape is PORTSxSWITCHES, and may go on with xTENANTS, which one change then rewrites together, and
xRULES, the size of each one's security group. A change is timed from its sending until it is installed.
A fault hits the leader, a logical and a chassis controller together, and lasts until then. The bystander
is another tenant on one of the same switches. The checker does not run, so the switches' logs are emptied
as they grow. raise-limits.patch makes a build that refuses none of this.
"""
import argparse
import contextlib
import itertools
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from http.client import HTTPConnection
from importlib.machinery import SourceFileLoader
from pathlib import Path
from urllib.parse import urlsplit

paths = SourceFileLoader("paths", str(Path(__file__).resolve().parents[2] / "tools/time-paths")).load_module()
op = paths.op
OPS_PER_CHANGE = 20_000
SIGNALS = {"calm": None, "kill": signal.SIGKILL, "pause": signal.SIGSTOP}


def empty_logs(logs):
    while True:
        with contextlib.suppress(FileNotFoundError):
            for log in logs.glob("*.jsonl"):
                os.truncate(log, 0)
        time.sleep(1)


class Cluster:
    def __init__(self, program, folder):
        self.program = program
        self.folder = folder

    def tern(self, *words):
        subprocess.run([self.program, *words, "--dir", self.folder], check=True, capture_output=True)

    def file(self):
        return json.loads((self.folder / "cluster.json").read_text())

    def api(self, index):
        api = paths.Api(self.folder)
        api.connection = HTTPConnection(urlsplit(self.file()["api"][index]).netloc, timeout=120)
        return api

    def calm_leader(self):
        """Waits until every controller is level again."""
        while True:
            with contextlib.suppress(ConnectionError):
                status = self.api(0).call("GET", "/v1/status")
                level = all(node["healthy"] and not node["lag"] for node in status["nodes"])
                if level and not status["lagging_switches"]:
                    return status["leader"]
            time.sleep(0.2)

    def time(self, ops, fault, after):
        """Gives the seconds until the change was saved and installed, and the bystander's worst."""
        leader = self.calm_leader()
        follower = 1 if leader == "input-0" else 0
        victims = [node["pid"] for node in self.file()["nodes"] if node["name"] in (leader, "logical-0", "chassis-0")]
        strike = threading.Timer(after, lambda: [os.kill(pid, SIGNALS[fault]) for pid in victims if SIGNALS[fault]])
        done, stalls = threading.Event(), []
        bystander = threading.Thread(target=self.stand_by, args=(follower, done, stalls), daemon=True)
        bystander.start()
        api, body = self.api(follower), json.dumps({"ops": ops}).encode()
        start = time.perf_counter()
        try:
            group = api.call("POST", "/v1/changes", body)["group"]
            saved = time.perf_counter() - start
            strike.start()
            until_answered(lambda: api.call("GET", f"/v1/groups/{group}?wait=installed&timeout=60s")["installed"])
            installed = time.perf_counter() - start
        finally:
            strike.cancel()
            done.set()
            bystander.join()
        if SIGNALS[fault]:
            self.tern("chaos", "mend", "controllers")
        return saved, installed, max(stalls)

    def stand_by(self, follower, done, stalls):
        api = self.api(follower)
        for enabled in itertools.cycle([False, True]):
            change = [op("patch", "port", "p0", tenant="bystander", enabled=enabled)]
            stalls.append(paths.milliseconds(lambda: until_answered(lambda: api.install(change) or True)) / 1000)
            if done.wait(0.005):
                return


def until_answered(call):
    """Rides out an election."""
    while True:
        try:
            if call():
                return
        except RuntimeError as error:
            if not any(f": {status} " in str(error) for status in (429, 503, 504)):
                raise
            time.sleep(0.02)


def changes(ports, switches, tenants=1, rules=0):
    """Each change's name and operations, in order."""
    names = [f"wide-{i}" for i in range(tenants)]

    def each(*words, **fields):
        return [op(*words, tenant=name, **fields) for name in names]

    def allow(first):
        return [{"direction": "ingress", "protocol": "tcp", "port_min": first + i} for i in range(rules)]

    ops = each("put", "network", "other")
    for name in names:
        whole = paths.tenant(name, ports, [f"hv-{i}" for i in range(switches)])
        whole[3]["rules"] = allow(1) or whole[3]["rules"]
        ops += whole
    ops.sort(key=lambda it: it["kind"] == "port")
    size = OPS_PER_CHANGE if not rules else 2 * ports + 5 * tenants
    for first in range(0, len(ops), size):
        yield "create", ops[first : first + size]
    if rules:
        yield "replace two groups' rules", each("patch", "security_group", "g", rules=allow(2000))[:2]
    else:
        yield "move to another range", each("patch", "subnet", "s", cidr="10.9.0.0/16")
        yield "move to another network", each("patch", "subnet", "s", network="other")
    yield "delete", paths.remove(*names)


def cases(text):
    shape, _, faults = text.partition(":")
    return [(tuple(map(int, shape.split("x"))), fault) for fault in (faults.split(",") if faults else SIGNALS)]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tern", help="a build's bin/tern")
    parser.add_argument("cases", nargs="+", type=cases, metavar="SHAPE[:FAULT,...]",
                        help="faults: calm, kill and pause (default: all); kill@2 strikes 2 s after the change is saved")
    parser.add_argument("--base-port", default="0")
    options = parser.parse_args()
    plan = sum(options.cases, [])
    with tempfile.TemporaryDirectory(prefix="tern-wide-") as name, tempfile.TemporaryDirectory(dir="/dev/shm") as logs:
        cluster = Cluster(options.tern, Path(name))
        threading.Thread(target=empty_logs, args=(Path(logs),), daemon=True).start()
        try:
            count = max(shape[1] for shape, _ in plan)
            cluster.tern("up", f"--switches={count}", f"--switch-logs={logs}", "--base-port", options.base_port)
            cluster.tern("load", "--scale=0.25", "--warm-up=5s", "--duration=1s")
            cluster.api(0).install(paths.tenant("bystander", 1, ["hv-0"]))
            print(f"{'shape':<20}{'fault':<10}{'change':<27}{'saved':>7}{'installed':>10}{'bystander':>10}{'load':>6}", flush=True)
            for shape, fault in plan:
                kind, _, after = fault.partition("@")
                for what, ops in changes(*shape):
                    saved, installed, stall = cluster.time(ops, kind, float(after or 0))
                    label = f"{'x'.join(map(str, shape)):<20}{fault:<10}{what:<27}"
                    print(f"{label}{saved:>7.1f}{installed:>10.1f}{stall:>10.1f}{os.getloadavg()[0]:>6.0f}", flush=True)
        finally:
            cluster.tern("down")


if __name__ == "__main__":
    main()
