#!/usr/bin/env python3
"""Retakes docs/images/failover.png: the status page at full load, after real kills.

Usage: tools/screenshot.py [BASE_PORT]. It needs chromium and chromedriver, and takes two minutes.
"""
import base64
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PORT = int(sys.argv[1]) if len(sys.argv) > 1 else 8400
DRIVER = f"http://127.0.0.1:{PORT - 1}"
FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
--disable-component-update --disable-sync --hide-scrollbars""".split()


def call(url, body=None, method=None, token=""):
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Authorization": f"Bearer {token}"}, method=method)
    with urllib.request.urlopen(request) as response:
        return json.load(response)


with ExitStack() as stack:
    folder = stack.enter_context(tempfile.TemporaryDirectory())
    logs = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))

    def tern(*arguments):
        subprocess.run([ROOT / "tern", *arguments, "--dir", folder], check=True)

    def background(*command):
        process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        stack.callback(process.terminate)

    tern("up", f"--base-port={PORT}", "--switches=4000", "--zones=3", f"--switch-logs={logs}")
    stack.callback(tern, "down")
    cluster = json.loads(Path(folder, "cluster.json").read_text())
    background(ROOT / "tern", "load", "--duration=300s", "--dir", folder)
    background("chromedriver", f"--port={PORT - 1}")
    time.sleep(60)

    flags = FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else [])
    options = {"goog:chromeOptions": {"binary": shutil.which("chromium"), "args": flags}}
    opened = call(f"{DRIVER}/session", {"capabilities": {"alwaysMatch": options}})
    session = f"{DRIVER}/session/{opened['value']['sessionId']}"
    stack.callback(call, session, method="DELETE")
    size = {"width": 1280, "height": 1120, "deviceScaleFactor": 1, "mobile": False}
    call(f"{session}/goog/cdp/execute", {"cmd": "Emulation.setDeviceMetricsOverride", "params": size})
    leader = call(cluster["api"][0] + "/v1/status", token=cluster["token"])["leader"]
    call(f"{session}/url", {"url": cluster["api"][1 if leader == "input-0" else 0]})
    sign_in = "sessionStorage['token /'] = arguments[0]; location.reload()"
    call(f"{session}/execute/sync", {"script": sign_in, "args": [cluster["token"]]})

    tern("chaos", "kill", leader, "logical-1", "chassis-2")
    time.sleep(15)
    tern("chaos", "kill", "hv-77", "hv-1203", "hv-2950")
    time.sleep(2)
    picture = base64.b64decode(call(f"{session}/screenshot")["value"])
    (ROOT / "docs/images/failover.png").write_bytes(picture)
