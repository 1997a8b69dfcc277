#!/usr/bin/env python3
"""Kills and restarts input controllers under load, each confined to four cores of its own.

usage: outages.py TERN DIR SECONDS SECOND:FAULT...

DIR is a stopped cluster that ./fill made. FAULT is 'power' (all three, and
their notes), 'leader', 'follower' or 'wipe' (a follower and its folder); '+N' keeps it down N s.
The first must come after 20 s; until then it measures what snapshots cost.
Prints the slowest install among the changes due in each second. Needs at least 24 cores.
THREADS=1 also shows where a restarted controller and the generator spend their time.
"""
import collections, contextlib, glob, http.client, itertools, json, os, re, shutil, ssl
import subprocess, sys, threading, time

tern, folder, seconds = sys.argv[1], sys.argv[2], int(sys.argv[3])
cores = sorted(os.sched_getaffinity(0))
nodes = [n for n in json.load(open(f"{folder}/cluster.json"))["nodes"] if n["role"] == "input"]
tls = ssl.create_default_context(cafile=f"{folder}/tls/ca.pem")
running, calm = {}, {}


def pinned(some, *command, **options):
    return subprocess.Popen(["taskset", "-c", ",".join(map(str, some)), *command], **options)


def start(i):
    node = nodes[i]
    running[i] = pinned(
        cores[4 * i : 4 * i + 4], tern, "input", "--cluster", f"{folder}/deployment.json",
        "--name", node["name"], "--data", node["data"],
        stdout=open(node["output"], "a"), stderr=subprocess.STDOUT,
        env=dict(os.environ, TERN_JAVA_OPTS="-Xmx4g " + os.environ.get("INPUT_OPTS", "")))


def status(i):
    try:
        link = http.client.HTTPSConnection("127.0.0.1", nodes[i]["port"], context=tls, timeout=5)
        link.request("GET", "/status")
        return json.load(link.getresponse())
    except (OSError, ValueError, http.client.HTTPException):
        return {}


def time_until_ready(i, started):
    while not status(i).get("ready") and time.time() - started < 60:
        time.sleep(0.1)
    print(f"  input-{i} is ready {time.time() - started:.1f} s after its start", flush=True)


def probe(began):
    """One client's change, sent at the moment of the fault."""
    token = json.load(open(f"{folder}/cluster.json"))["token"]
    name = f"probe-{int(began)}"
    ops = [{"op": "put", "kind": "tenant", "name": name}] + [
        {"op": "put", "tenant": name, "name": "x", **more} for more in (
            {"kind": "network"}, {"kind": "subnet", "network": "x", "cidr": "10.0.0.0/24"},
            {"kind": "port", "subnet": "x", "switch": "hv-0"})]
    headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": name, "Content-Type": "application/json"}
    turns = itertools.cycle([http.client.HTTPSConnection("127.0.0.1", n["port"], context=tls) for n in nodes])
    for outcome, query in ("saved", ""), ("installed", "?wait=installed"):
        for link in turns:
            try:
                link.request("POST", "/v1/changes" + query, json.dumps({"ops": ops}), headers)
                answer = link.getresponse()
                if json.load(answer).get("installed" if query else "group"):
                    break
            except (OSError, http.client.HTTPException):
                link.close()
            time.sleep(0.03)
        print(f"  a change is {outcome} after {time.time() - began:.1f} s", flush=True)


def busiest_threads(pid, seconds):
    """For each second, the hundredths of it that the busiest kinds of thread ran."""
    before, rows = collections.Counter(), []
    for _ in range(seconds + 1):
        now = collections.Counter()
        for path in glob.glob(f"/proc/{pid}/task/*/stat"):
            with contextlib.suppress(OSError):
                name, rest = open(path).read().split("(", 1)[1].rsplit(")", 1)
                now[re.sub(r"[-#\d]+$", "", name)[:9]] += sum(map(int, rest.split()[11:13]))
        rows.append(" ".join(f"{name}={ticks}" for name, ticks in (now - before).most_common(5)))
        before = now
        time.sleep(1)
    print(*[f"    {second} {row}" for second, row in enumerate(rows)][1:], "", sep="\n", flush=True)


def watch_snapshots(until):
    """Notes each hundredth of a second in which some member writes a snapshot."""
    while time.time() < until:
        now = int(time.time() * 100)
        calm[now] = calm.get(now) or any(os.path.exists(n["data"] + "/snapshot/temp") for n in nodes)
        time.sleep(0.004)


def background(task, *arguments):
    threading.Thread(target=task, args=arguments, daemon=True).start()


def harm(fault):
    kind, _, down = fault.partition("+")
    leader = next((i for i in running if status(i).get("state") == "leader"), 0)
    victims = {"power": [0, 1, 2], "leader": [leader]}.get(kind, [(leader + 1) % 3])
    for i in victims:
        running[i].kill()
    for i in victims:
        running[i].wait()
        for note in glob.glob(f"/dev/shm/tern-notes-*/input-{i}_*_{nodes[i]['port']}"):
            os.remove(note)
        if kind == "wipe":
            shutil.rmtree(nodes[i]["data"])
    background(probe, time.time())
    time.sleep(float(down or 0))
    for i in victims:
        start(i)
        background(time_until_ready, i, time.time())
    if os.environ.get("THREADS"):
        background(busiest_threads, running[victims[0]].pid, 10)
        background(busiest_threads, load.pid, 10)


try:
    for i in range(3):
        start(i)
    time.sleep(1)
    pinned(cores[12:], tern, "up", "--dir", folder).wait()
    load = pinned(
        cores[12:], os.environ.get("LOAD", tern), "load", "--dir", folder, "--wait", "--warm-up=0s",
        f"--duration={seconds}s", f"--seed={int(time.time())}",
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    next(line for line in load.stdout if line.startswith("measuring"))
    began = time.time() - 5
    time.sleep(10)
    watch_snapshots(began + float(sys.argv[4].split(":")[0]) - 1)
    for step in sys.argv[4:]:
        second, fault = step.split(":")
        time.sleep(max(0, began + float(second) - time.time()))
        print(f"{time.time() - began:.1f} s, at {time.time():.2f}: {fault}", flush=True)
        harm(fault)
    print(*[line for line in load.stdout if not line.startswith("measuring")], sep="")
finally:
    for process in running.values():
        process.kill()
    subprocess.run([tern, "down", "--dir", folder])

slowest, times = collections.Counter(), collections.defaultdict(list)
for line in open(f"{folder}/record/client-0.jsonl"):
    change = json.loads(line)
    saved = [a["answered_us"] for a in change.get("attempts", []) if a["status"] == 200]
    if saved and change.get("key") and change["scheduled_us"] / 1e6 >= began:
        second = int(change["scheduled_us"] / 1e6 - began)
        millis = (min(saved) - change["scheduled_us"]) // 1000
        slowest[second] = max(slowest[second], millis)
        times[calm.get(change["scheduled_us"] // 10_000)].append(millis)
for label, some in ("during snapshots", sorted(times[True])), ("between them", sorted(times[False])):
    if some:
        print(f"{label}: {len(some)} changes, p50 {some[len(some) // 2]}, p99 {some[len(some) * 99 // 100]} ms")
print("slowest, in ms:", *[f"{second}:{ms}" for second, ms in sorted(slowest.items())])
