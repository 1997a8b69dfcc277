#!/usr/bin/env python3
"""Upgrades three input controllers from 0.1.0, one at a time, while they take changes past the new limit.

    upgrade.py OLD_TERN NEW_TERN BASE_PORT [ZIP]

With ZIP it instead writes the data folder of a sole controller of 0.1.0, which WideChangeTest reads.
"""
import contextlib
import hashlib
import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from importlib.machinery import SourceFileLoader
from pathlib import Path

paths = SourceFileLoader("paths", str(Path(__file__).resolve().parents[2] / "tools/time-paths")).load_module()
old, new, base, *fixture = sys.argv[1:]
TOKEN = "the-operator-token"
NODES = range(1 if fixture else 3)
ranges = (f"10.{i}.0.0/16" for i in itertools.count(9))
running = {}


def call(node, path, ops=None):
    body = ops and json.dumps({"ops": ops}).encode()
    url = f"http://127.0.0.1:{int(base) + 4 * node}{path}"
    try:
        return 200, json.load(urllib.request.urlopen(urllib.request.Request(url, body, {"Authorization": "Bearer " + TOKEN})))
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


def until_all(field):
    while True:
        assert all(process.poll() is None for process in running.values()), "a controller stopped"
        with contextlib.suppress(OSError):
            if all(call(node, "/status")[1].get(field) for node in NODES):
                return
        time.sleep(0.2)


def start(folder, node, tern):
    if node in running:
        running[node].terminate()
        running[node].wait()
    name = f"input-{node}"
    running[node] = subprocess.Popen(
        [tern, "input", "--cluster", folder / "deployment.json", "--name", name, "--data", folder / name, "--found"],
        env=dict(os.environ, TERN_JAVA_OPTS=f"-Dtern.notes={folder}/notes"), stderr=sys.stdout)


def move(stage, expected):
    """Moves the subnet through each node, and compares what all of them then hold."""
    for node in NODES:
        until_all("ready")
        status, answer = call(node, "/v1/changes", [paths.op("patch", "subnet", "s", tenant="wide", cidr=next(ranges))])
        held = [call(each, "/v1/tenants/wide/ports/p11999") for each in NODES]
        assert status == expected and held[0][0] == 200 and all(it == held[0] for it in held), (status, answer, held)
        print(f"> {stage}, through input-{node}: {status}; all hold {held[0][1]['ip']}", answer.get("detail", ""), flush=True)


def members(role, slots):
    return [{"name": f"{role}-{i}", "host": "127.0.0.1", "port": int(base) + 4 * slot} for i, slot in enumerate(slots)]


def run(folder):
    (folder / "deployment.json").write_text(json.dumps({
        "format": 1, "operator_token_sha256": hashlib.sha256(TOKEN.encode()).hexdigest(),
        "inputs": members("input", NODES), "logical": members("logical", [3]), "chassis": members("chassis", [4])}))
    for node in NODES:
        start(folder, node, old)
    until_all("ready")
    switches = [
        paths.op("put", "switch", f"hv-{i}", address="tcp:127.0.0.1:1", datapath_id=f"{i + 1:016x}",
                 tunnel_ip=f"172.16.{i // 250}.{i % 250 + 1}") for i in range(1000)]
    assert call(0, "/v1/changes", switches + paths.tenant("wide", 12_000, [it["name"] for it in switches]))[0] == 200
    move("none upgraded", 200)
    if fixture:
        running[0].kill()
        running[0].wait()
        shutil.copytree(folder / "input-0", folder / "kept", ignore=shutil.ignore_patterns("lock", "spare"))
        shutil.make_archive(fixture[0].removesuffix(".zip"), "zip", folder / "kept")
        return
    for node in NODES[:-1]:
        start(folder, node, new)
        move(f"{node + 1} upgraded", 200)
    # So that one of the upgraded nodes leads while the last is old.
    start(folder, NODES[-1], old)
    until_all("ready")
    time.sleep(3)
    move("2 upgraded, one of them leading", 200)
    start(folder, NODES[-1], new)
    until_all("rules_per_change")
    move("all upgraded", 413)
    for node in NODES:
        start(folder, node, new)
    move("all restarted", 413)


with tempfile.TemporaryDirectory() as name:
    try:
        run(Path(name))
    finally:
        for process in running.values():
            process.kill()
            process.wait()
