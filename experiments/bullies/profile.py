#!/usr/bin/env python3
"""Runs the bully benchmark, and says where the CPU went before and after the bullies began.

usage: profile.py FOLDER [--jfr] [BENCH OPTION...], from the root of a checkout
"""
import collections, glob, json, os, re, subprocess, sys, time

folder, *options = sys.argv[1:]
os.makedirs(folder, exist_ok=True)
if "--jfr" in options:
    options.remove("--jfr")
    options.append("--jvm=-XX:StartFlightRecording=settings=profile,filename=%s/{name}.jfr" % folder)


def ticks():
    """CPU so far, by process and thread. The generator's side counts as `bench`."""
    found = {}
    for process in glob.glob("/proc/[0-9]*"):
        try:
            line = open(process + "/cmdline").read()
            role = re.search(r"(?:Daemon\0(\w+)|Tern\0(bench))", line)
            for task in glob.glob(process + "/task/*") if role and folder in line else []:
                name, rest = open(task + "/stat").read().split("(", 1)[1].rsplit(")", 1)
                group = (role[1] or role[2]) + "/" + re.sub(r"[-#\d]+", "", name)
                found[group, task] = sum(map(int, rest.split()[11:13]))
        except OSError:
            pass
    return time.time(), found


def cores(start, end):
    total, most = collections.Counter(), collections.Counter()
    for key, used in end[1].items():
        share = (used - start[1].get(key, 0)) / 100 / (end[0] - start[0])
        total[key[0]] += share
        most[key[0]] = max(most[key[0]], share)
    return total, most


bench = subprocess.Popen(
    ["./tern", "bench", "--scenario", "bully", "--duration", "40s", "--dir", folder + "/run",
     "--json", folder + "/report.json", *options],
    stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
marks, lines = [], []
for line in bench.stdout:
    lines.append(line)
    if "changes a second" in line and "Sending" in line:
        time.sleep(8)
        marks.append(ticks())
    elif "The bullies begin" in line:
        marks.append(ticks())
        for seconds in 3, 24:
            time.sleep(seconds)
            marks.append(ticks())
open(folder + "/bench.log", "w").writelines(lines)
for line in lines:
    if re.match(r"before|on |the bull|ack|\w+ +got|input|logical|chassis", line):
        print(re.sub(" +", " ", line), end="")
print(lines[-1][-90:], end="")
check = json.load(open(folder + "/report.json"))["check"]
seconds = next(value for key, value in check.items() if key.lower().startswith("per"))
print("p50/p99 by second:", *("%.0f/%.0f" % tuple(list(each.values())[1:3]) for each in seconds))
(calm, _), (onset, most), (later, _) = map(cores, marks, marks[1:])
print("cores: calm, the first 3 s (busiest thread), later")
print("all", *("%.1f" % each.total() for each in (calm, onset, later)))
for name, used in onset.most_common(20):
    print("%s %.2f %.2f (%.1f) %.2f" % (name, calm[name], used, most[name], later[name]))

jfr = subprocess.check_output(["release/libexec/jdk-home"], text=True).strip() + "/bin/jfr"
since, until = (time.strftime("%H:%M:%S", time.localtime(mark[0])) for mark in marks[1:3])
for role in "input", "chassis", "logical":
    threads = collections.defaultdict(collections.Counter)
    for path in sorted(glob.glob("%s/%s*.jfr" % (folder, role)))[:3]:
        text = subprocess.run(
            [jfr, "print", "--events", "ExecutionSample", "--stack-depth", "64", path],
            capture_output=True, text=True).stdout
        for sample in text.split("jdk.ExecutionSample")[1:]:
            if since <= re.search(r"startTime = (\S+)", sample)[1] <= until:
                counts = threads[re.sub(r"[-\d]+", "", re.search(r'Thread = "(.*?)"', sample)[1])]
                counts.update({"*", *re.findall(r"dev\.tern\.[a-z.]+([\w$]+\.\w+)\(", sample)})
    for name, counts in sorted(threads.items(), key=lambda each: -each[1]["*"])[:5]:
        shown = counts.most_common(42 if role == "input" else 12)
        print("##", role, name, *("%s %d" % each for each in shown))
