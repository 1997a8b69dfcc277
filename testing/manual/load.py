#!/usr/bin/env python3
"""Makes ports until the file `enough` appears, and then judges what the cluster and its simulated switches hold.

A change must be installed within 10 s, and must stay, unless the file `excused-delay` or `excused-loss` existed meanwhile."""

import concurrent.futures
import http.client
import itertools
import json
import os
import pathlib
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request

CLIENTS = 4
TENANT = f"load-{os.getpid()}"
SWITCHES = ["hv-0", "hv-1", "hv-2", "hv-3", "hv-17"]


def install(key, ops, turn=0):
    """Returns the seconds that count against the bound, and whether the change must stay."""
    began, late, stays = time.monotonic(), False, False
    for attempt in itertools.count(turn):
        late |= os.path.exists("excused-delay")
        cluster = json.loads(pathlib.Path("prod/cluster.json").read_text())
        request = urllib.request.Request(cluster["api"][attempt % len(cluster["api"])] + "/v1/changes?wait=installed&timeout=1s",
                                         json.dumps({"ops": ops}).encode(),
                                         {"Authorization": "Bearer " + cluster["token"], "Idempotency-Key": f"{TENANT}-{key}"})
        try:
            with urllib.request.urlopen(request, timeout=2, context=ssl.create_default_context(cafile="prod/tls/ca.pem")) as answer:
                installed = json.load(answer)["installed"]
            stays |= not os.path.exists("excused-loss")
            if installed:
                return 0 if late or os.path.exists("excused-delay") else time.monotonic() - began, stays
        except urllib.error.HTTPError as error:
            if error.code not in (429, 503, 504):
                sys.exit(f"{key} got {error.code}: {error.read()}")
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.1)


def client(number):
    results = {}
    while not os.path.exists("enough"):
        name, turn = f"p{number}-{len(results)}", number + len(results)
        port = {"op": "put", "kind": "port", "tenant": TENANT, "name": name, "subnet": "s", "switch": SWITCHES[turn % len(SWITCHES)]}
        results[name] = install(name, [port], turn)
        time.sleep(0.15)
    return results


def tern(*words):
    return subprocess.run(["tern", *words], check=True, stdout=subprocess.PIPE, text=True).stdout


def table_is_right(switch):
    """Replays the switch's log, in which no bundle may go back or leave it empty."""
    table, group = {}, 0
    for line in pathlib.Path(f"prod/switches/{switch}.jsonl").read_text().splitlines()[1:]:
        bundle = json.loads(line)
        for rule in bundle["del"]:
            table.pop(rule.partition(" actions=")[0], None)
        table.update({rule.partition(" actions=")[0]: rule for rule in bundle["add"]})
        if bundle["to"] < group or not table:
            return False
        group = bundle["to"]
    wanted = {rule for rule in tern("rules", switch).splitlines() if "table=" in rule}
    differences = {rule for rule in wanted ^ set(table.values()) if "table=250" not in rule}
    print(*sorted(differences)[:5], sep="\n", end="")
    return not differences


def main():
    install("tenant", [{"op": "put", "kind": "tenant", "name": TENANT},
                       {"op": "put", "kind": "network", "tenant": TENANT, "name": "n"},
                       {"op": "put", "kind": "subnet", "tenant": TENANT, "name": "s", "network": "n", "cidr": "10.0.0.0/16"}])
    pathlib.Path("loading").touch()
    with concurrent.futures.ThreadPoolExecutor(CLIENTS) as pool:
        results = {name: result for some in pool.map(client, range(CLIENTS)) for name, result in some.items()}
    kept = {port["name"] for port in json.loads(tern("get", "ports", "-t", TENANT, "-o", "json"))["items"]}
    lost = [name for name, (_, stays) in results.items() if stays and name not in kept]
    slowest = max(seconds for seconds, _ in results.values())
    wrong = [switch for switch in SWITCHES[:-1] if not table_is_right(switch)]
    print(f"{len(results)} changes, the slowest in {slowest:.1f} s; {len(results) - len(kept) - len(lost)} given up; lost: {lost}; wrong tables: {wrong}")
    tern("delete", "tenant", TENANT, "--cascade", "--wait")
    return bool(lost or wrong or slowest > 10)


if __name__ == "__main__":
    sys.exit(main())
