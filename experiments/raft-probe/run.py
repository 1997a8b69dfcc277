#!/usr/bin/env python3
"""Measures the replicated log alone, as three processes on loopback.

  run.py calm RATE [tuning=value ...]    latency from scheduled send to local apply, for 10 s
  run.py kill|pause RATE [tuning=value]  the worst latency at the survivors, over 20 leader faults
  run.py starved RATE [tuning=value]     30 s in which each process keeps stopping for 50 to 400 ms

Set CLASSPATH to the built consensus module and its libraries, and JAVA to a JDK 25 java.
IMAGE_MB gives snapshots a size, and WARM_S the warm-up (30 s).
"""
import os, random, shutil, signal, subprocess, sys, tempfile, threading, time

mode, rate, tuning = sys.argv[1], float(sys.argv[2]), sys.argv[3:]
folder = tempfile.mkdtemp(prefix="raft-probe")
samples, role, index, term, procs = [], {}, {}, {}, {}


subprocess.run([os.environ["JAVA"] + "c", "-d", folder, os.path.dirname(__file__) + "/Probe.java"], check=True)


def start(i):
    procs[i] = p = subprocess.Popen(
        [os.environ["JAVA"], "-XX:+UseZGC", "-Xmx1g", "--enable-native-access=ALL-UNNAMED",
         "--sun-misc-unsafe-memory-access=allow", f"-Dtern.notes={folder}-notes".replace("/tmp", "/dev/shm"),
         "-Dimage=" + os.environ.get("IMAGE_MB", "0"), "-cp", os.environ["CLASSPATH"] + ":" + folder, "Probe",
         str(i), folder, os.environ.get("PORT", "13000"), str(rate / 3), *tuning],
        stdout=subprocess.PIPE, stderr=open(f"{folder}/{i}.log", "a"), text=True,
        start_new_session=True)

    def read():
        for line in p.stdout:
            a, b, c = line.split()
            if a == "role":
                role[i], (index[i], term[i]) = b, map(int, c.split("/"))
            else:
                samples.append((i, int(a), int(b) / 1000, c))
    threading.Thread(target=read, daemon=True).start()


def settle(seconds):
    while len(role) < 3 or list(role.values()).count("leader") != 1:
        time.sleep(0.05)
    time.sleep(seconds)
    return next(i for i in role if role[i] == "leader")


def window(since, keep):
    rows = [s for s in samples if s[1] >= since and keep(s[0])]
    return sorted(s[2] for s in rows), sum(s[3] != "Applied" for s in rows)


try:
    for i in range(3):
        start(i)
    leader = settle(int(os.environ.get("WARM_S", 30)))
    if mode == "calm":
        since, first = time.monotonic_ns(), index[leader]
        time.sleep(10)
        print(f"{(index[leader] - first) / 10:.0f} entries/s")
        for name, keep in ("leader", lambda i: i == leader), ("followers", lambda i: i != leader):
            ms, failed = window(since, keep)
            print(name, *(f"p{q}={ms[int(len(ms) * q / 100)]:.2f}" for q in (50, 99, 99.9)),
                  f"max={ms[-1]:.1f} ms, {failed} not applied")
    elif mode == "starved":
        since, first, end = time.monotonic_ns(), max(term.values()), time.time() + 30

        def stutter(i):
            chance = random.Random(i)
            while time.time() < end:
                procs[i].send_signal(signal.SIGSTOP)
                time.sleep(chance.uniform(0.05, 0.4))
                procs[i].send_signal(signal.SIGCONT)
                time.sleep(chance.uniform(0.02, 0.1))
        for i in procs:
            threading.Thread(target=stutter, args=[i]).start()
        time.sleep(33)
        ms, failed = window(since, lambda i: True)
        print(f"{max(term.values()) - first} elections, {failed} of {len(ms)} not applied,",
              f"p50={ms[len(ms) // 2]:.0f} max={ms[-1]:.0f} ms")
    else:
        worst, failures = [], 0
        for _ in range(20):
            since = time.monotonic_ns() - 50_000_000
            procs[leader].send_signal(signal.SIGKILL if mode == "kill" else signal.SIGSTOP)
            time.sleep(1)
            del role[leader]
            start(leader) if mode == "kill" else procs[leader].send_signal(signal.SIGCONT)
            victim, leader = leader, settle(1)
            ms, failed = window(since, lambda i: i != victim)
            worst.append(round(ms[-1]))
            failures += failed
        print("worst ms, through to rejoining:", sorted(worst), failures, "not applied")
finally:
    for p in procs.values():
        p.kill()
        p.wait()
    if "KEEP" not in os.environ:
        shutil.rmtree(folder)
    shutil.rmtree(f"{folder}-notes".replace("/tmp", "/dev/shm"), ignore_errors=True)
