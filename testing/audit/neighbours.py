"""Repeats each verb on each field of each kind, for a large tenant, beside a modest one on the same switches.

The modest tenant must never be refused, and each of its changes must be installed in half of the bound.
Usage: python3 testing/audit/neighbours.py [WORD...], where the words choose among the cases."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from pathlib import Path

from cluster import Cluster
from judge_timing import BOUND
from large_tenant import SWITCHES, cases, founding, op, small_tenant, untried_fields
from record import SECOND

ROOT = Path(__file__).resolve().parents[2]
SECONDS_A_CASE = 2
WAIT = "?wait=installed&timeout=60s"


class Search:
    def __init__(self, cluster):
        self.cluster, self.nodes, self.enabled = cluster, cycle(cluster.api.inputs), cycle([False, True])
        for ops in (small_tenant("modest"), *founding()):
            self.install(ops)
        self.token = self.call("POST", "/v1/tenants/modest/tokens", {}).body["token"]

    def call(self, method, path, body=None, token=None):
        text = None if body is None else json.dumps(body)
        return self.cluster.api.call(next(self.nodes), method, path, text, token=token, timeout=70)

    def install(self, ops):
        while (reply := self.call("POST", "/v1/changes" + WAIT, {"ops": ops})).status == 429:
            time.sleep(1)
        if reply.status != 200 or not reply.body["installed"]:
            raise RuntimeError(str(reply)[:500])

    def repeat(self, there, back):
        """Sends the two changes in turn, with no wait between, and counts the answers."""
        answers, end = Counter(), time.monotonic() + SECONDS_A_CASE
        while time.monotonic() < end or answers[200] % 2 or not answers[200]:
            reply = self.call("POST", "/v1/changes", {"ops": back if answers[200] % 2 else there})
            answers[reply.status] += 1
            if reply.status not in (200, 429, 503):
                return answers, str(reply.body)[:300]
        self.install([op("patch", "tenant", "big")])
        return answers, None

    def passes(self, name, there, back):
        replies = []
        with ThreadPoolExecutor(1) as pool:
            large = pool.submit(self.repeat, there, back)
            while not replies or not large.done():
                enabled = next(self.enabled)
                ops = [op("patch", "port", f"modest/p{i}", enabled=enabled) for i in range(SWITCHES)]
                replies.append(self.call("POST", "/v1/changes" + WAIT, {"ops": ops}, self.token))
                time.sleep(0.1)
        answers, trouble = large.result()
        worst = max(reply.end - reply.start for reply in replies)
        if worst > BOUND / 2 or not all(reply.status == 200 and reply.body["installed"] for reply in replies):
            trouble = f"the modest tenant was late or refused: {dict(Counter(reply.status for reply in replies))}"
        print(f"{worst / SECOND:5.2f} s  {name} {dict(answers)}", f"FAILED: {trouble}" if trouble else "", flush=True)
        for node in self.cluster.manifest()["nodes"]:
            if node["role"] == "switch":
                os.truncate(node["log"], 0)
        return not trouble


def main():
    subprocess.run([ROOT / "tern", "--version"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    folder = Path(tempfile.mkdtemp(prefix="tern-neighbours-"))
    cluster = Cluster(ROOT / "target/tern/bin/tern", folder, folder)
    try:
        cluster.tern("up", "--switches", SWITCHES, "--base-port", 0, "--small=false", "--jvm=-Xmx1500m")
        cluster.connect()
        search = Search(cluster)
        every = list(cases(lambda path: search.call("GET", path).body))
        untried = untried_fields(search.call("GET", "/v1/openapi.json").body, every)
        chosen = [case for case in every if any(word in case[0] for word in sys.argv[1:] or [""])]
        failed = [case[0] for case in chosen if not search.passes(*case)]
    finally:
        cluster.tern("down")
        shutil.rmtree(folder)
    print(f"{len(chosen)} cases; failed: {failed or 'none'}; fields with no case: {untried or 'none'}")
    return bool(failed or untried)


if __name__ == "__main__":
    sys.exit(main())
