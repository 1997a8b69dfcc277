"""The end of a load, and its check. The hosts of switches share the compiling, and each then reads its own logs."""
import fileinput
import gzip
import json
import re
import shutil
import subprocess

import files
from host import wait_for

ORDINARY_TENANT = re.compile(r"load-(brief-\d+-)?\d+")


def finish(host):
    if host.role != "generator":
        return
    if host.args.now:
        host.until.touch()
    wait_for("the load to end", lambda: not host.pid("load"))
    files.offer(host, "ended", [])
    if host.index == 0:
        for other in host.plan.roles["generator"]:
            files.take(host, other, "ended", host.record)
        subprocess.run(host.tern("check", "--record", host.record, "--fetch-only"), check=True)
        files.offer(host, "groups", [host.record / "groups.jsonl"])
    save_times(host)


def outcome(change, last):
    if last["status"] != 200:
        return "unsaved"
    if "wait=" not in change["path"]:
        return "saved"
    answer = json.loads(last["answer"])
    return "installed" if answer["installed"] else "reached" if answer.get("reached") else "late"


def save_times(host):
    """For each change that waited or was refused, and a tenth of the rest: when due, µs taken, its end, 429s and tenant."""
    with fileinput.input(host.record.glob("client-*.jsonl")) as lines, \
            gzip.open(host.results / "times.gz", "wt", compresslevel=4) as out:
        for number, line in enumerate(lines):
            change = json.loads(line) if "wait=" in line or '"status":429' in line or number % 10 == 0 else {}
            if change.get("key"):
                due, attempts = change["scheduled_us"], change["attempts"]
                # A slow change is sent to several nodes, and the first 200 ends it.
                last = min(attempts, key=lambda attempt: (attempt["status"] != 200, attempt["answered_us"]),
                           default={"status": 0, "answered_us": due})
                print(due, last["answered_us"] - due, outcome(change, last), sum(it["status"] == 429 for it in attempts),
                      "-" if ORDINARY_TENANT.fullmatch(change["tenant"]) else change["tenant"], file=out)


def run(host):
    files.serve(host)
    if host.role == "generator":
        return judge(host, "record", "--record", host.record)
    if host.role != "switches":
        return None
    hosts = host.plan.roles["switches"]
    own, joined = host.args.scratch / "stretch", host.args.scratch / "forecast"
    files.take(host, host.plan.roles["generator"][0], "groups", host.record)
    shutil.rmtree(own, ignore_errors=True)
    replayed = judge(host, "replay", "--record", host.record, "--forecast", own, "--parts", len(hosts), "--part", host.index)
    if not (host.results / "check-replay.json").stat().st_size:
        return "the replay ended early, as when memory runs out; run 'check' again here, where the others wait"
    for index in range(len(hosts)):
        paths = [own / "end", *(own / f"hv-{number}.steps" for number in host.plan.switch_numbers(index))]
        files.offer(host, f"forecast-{index}", [path for path in paths if path.exists()])
    shutil.rmtree(joined, ignore_errors=True)
    for other in hosts:
        files.take(host, other, f"forecast-{host.index}", joined, append=True)
    return judge(host, "logs", "--forecast", joined, "--logs", host.args.scratch / "switches") or replayed


def judge(host, name, *options):
    with open(host.results / f"check-{name}.json", "w") as out, open(host.results / f"check-{name}.log", "w") as log:
        return subprocess.run(host.tern("check", "-o", "json", *options, *host.args.options), stdout=out, stderr=log).returncode
