#!/usr/bin/env python3
"""turns.py calm|high [SCALE]: lets the designs of knobs.patch take turns within one run. Run it from the checkout."""
import collections, glob, importlib, json, multiprocessing, os, re, struct, subprocess, sys, tempfile, threading, time, urllib.request

sys.path.insert(0, "tools")
tool = importlib.import_module("slow-switches")
KNOBS = ["all_reports", "all_ticks", "unlogged", "whole_places", "gap"]
high, scale = sys.argv[1] == "high", float(sys.argv[2]) if sys.argv[2:] else 1
PLAN = ([{}, {"all_reports": 1}, {"gap": 20}, {"gap": 40}] if high else
        [{}, {"all_reports": 1}, {"unlogged": 1}, {"slow": 1}, {"slow": 1, "whole_places": 1}])


def counts(nodes):
    found = collections.Counter(seconds=time.monotonic())
    for node in nodes:
        if node["role"] == "chassis":
            page = urllib.request.urlopen(f"http://{node['host']}:{node['port']}/metrics").read().decode()
            found["bundles"] += sum(map(float, re.findall(r"(?m)^tern_chassis_bundles_total\S* (\S+)", page)))
        for task in glob.glob(f"/proc/{node['pid']}/task/*") if node["role"] != "switch" else []:
            try:
                name, seconds = open(task + "/comm").read(), int(open(task + "/schedstat").read().split()[0]) / 1e9
            except OSError:
                continue
            found[re.match("[A-Za-z]*", name)[0]] += seconds
            found["all"] += 0 if "Compiler" in name else seconds
    return found


def play(plan, rounds, seconds, nodes, probes, slow, knobs):
    used, times = collections.defaultdict(collections.Counter), collections.defaultdict(list)
    for design in plan * rounds:
        os.pwrite(knobs, struct.pack("<5i", *(design.get(each, 0) for each in KNOBS)), 0)
        over = multiprocessing.Event()
        starver = multiprocessing.Process(target=tool.starve, args=(slow if "slow" in design else [], over))
        starver.start()
        time.sleep(0.4)
        before = counts(nodes)
        threads = [threading.Thread(target=each.play, args=(time.monotonic() + seconds, times[str(design)])) for each in probes]
        [each.start() for each in threads]
        time.sleep(seconds)
        used[str(design)] += counts(nodes) - before
        [each.join() for each in threads]
        over.set()
        starver.join()
    for design, use in used.items():
        each = sorted(times[design]) or [0]
        print(design, f"n {len(each)} p50 {each[len(each) // 2]:.1f} p99 {each[len(each) * 99 // 100]:.1f}",
              *(f"{name} {use[name] / use['seconds']:.2f}" for name in ("all", "driver", "compute", "installs", "bundles")), flush=True)


with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory(dir="/dev/shm") as logs:
    os.environ.update(TERN_DIR=folder, TERN_KNOBS=logs + "/knobs")
    knobs = os.open(logs + "/knobs", os.O_CREAT | os.O_RDWR)
    os.ftruncate(knobs, 4096)
    try:
        subprocess.run(f"./tern up --base-port 0 --switch-logs {logs} --switches {int(4000 * scale)}".split(), check=True, capture_output=True)
        cluster = json.load(open(folder + "/cluster.json"))
        nodes = cluster["nodes"]
        switches = [node for node in nodes if node["role"] == "switch"]
        tool.random.Random(1).shuffle(switches)
        slow, sound = [node["pid"] for node in switches[:len(switches) // 4]], [node["name"] for node in switches[len(switches) // 4:]]
        probes = [tool.Probe(cluster, i, tool.random.sample(sound, 10)) for i in range(3 if high else 6)]
        with subprocess.Popen(f"./tern load --scale {scale} --rate {int((12000 if high else 2000) * scale)} --duration 5m --until {folder}/end".split(),
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as load:
            try:
                any("measuring" in line for line in load.stdout)
                time.sleep(12 if high else 0)
                play(PLAN, 3, 2.2, nodes, probes, slow, knobs)
            finally:
                open(folder + "/end", "w").close()
                print(*(line for line in load.stdout if "measured" in line), end="")
        if not high:
            time.sleep(1)
            play([{"idle": 1}, {"all_ticks": 1}], 2, 1.5, nodes, [], [], knobs)
    finally:
        subprocess.run(["./tern", "down"], capture_output=True)
