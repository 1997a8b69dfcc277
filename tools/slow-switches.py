#!/usr/bin/env python3
"""Times changes that avoid slow switches, beside the usual load.

Calm turns alternate with turns in which every fourth switch runs for 10 ms in each 100.
Tenants on ten of the other switches each keep changing a port, with wait=installed.
"""
import argparse, http.client, itertools, json, multiprocessing, os, pathlib, random, signal
import subprocess, sys, tempfile, threading, time

PROBES, WIDTH, PHASES = 8, 10, 10


def starve(pids, over):
    """Wakes a tenth of them at a time."""
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        began = time.monotonic()
        for step in itertools.takewhile(lambda _: not over.is_set(), itertools.count()):
            awake = pids[step % PHASES::PHASES]
            for pid in awake:
                os.kill(pid, signal.SIGCONT)
            time.sleep(max(0, began + (step + 1) / 100 - time.monotonic()))
            for pid in awake:
                os.kill(pid, signal.SIGSTOP)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


class Probe:
    def __init__(self, cluster, number, switches):
        self.name, self.count = f"probe-{number}", 0
        self.headers = {"Authorization": "Bearer " + cluster["token"]}
        self.link = http.client.HTTPConnection(cluster["api"][number % len(cluster["api"])].split("//")[1])
        own = {"op": "put", "tenant": self.name}
        self.install([{"op": "put", "kind": "tenant", "name": self.name}, {**own, "kind": "network", "name": "n"},
                      {**own, "kind": "subnet", "name": "s", "network": "n", "cidr": "10.0.0.0/24"},
                      *({**own, "kind": "port", "name": f"p{i}", "subnet": "s", "switch": name} for i, name in enumerate(switches))])

    def install(self, ops):
        """Gives the milliseconds from the first sending."""
        began = time.monotonic()
        while True:
            self.link.request("POST", "/v1/changes?wait=installed", json.dumps({"ops": ops}).encode(), self.headers)
            answer = self.link.getresponse()
            body = json.load(answer)
            if body.get("installed"):
                return 1000 * (time.monotonic() - began)
            if answer.status not in (200, 429, 503, 504):
                raise RuntimeError(body)
            time.sleep(0.1)

    def play(self, until, times):
        while time.monotonic() < until:
            time.sleep(random.uniform(0, 0.06))
            self.count += 1
            times.append(self.install([{"op": "patch", "kind": "port", "tenant": self.name, "name": "p0", "ip": f"10.0.0.{100 + self.count % 2}"}]))


def measure(cluster, turns, seconds):
    switches = [node for node in cluster["nodes"] if node["role"] == "switch"]
    random.Random(1).shuffle(switches)
    slow, sound = switches[:len(switches) // 4], [node["name"] for node in switches[len(switches) // 4:]]
    probes = [Probe(cluster, i, random.Random(i).sample(sound, WIDTH)) for i in range(PROBES)]
    times = {"calm": [], "slow": []}
    for kind in [*times] * turns:
        over = multiprocessing.Event()
        starver = multiprocessing.Process(target=starve, args=([node["pid"] for node in slow if kind == "slow"], over))
        starver.start()
        try:
            time.sleep(1)
            threads = [threading.Thread(target=each.play, args=(time.monotonic() + seconds, times[kind])) for each in probes]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
        finally:
            over.set()
            starver.join()
    return {kind: sorted(each) for kind, each in times.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tern", default=pathlib.Path(__file__).resolve().parent.parent / "tern", help="another release's program")
    parser.add_argument("--scale", type=float, default=1, help="as for 'tern load'; 1 is 4,000 switches")
    parser.add_argument("--turns", type=int, default=3, help="of each kind")
    parser.add_argument("--seconds", type=float, default=5, help="of each turn")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory(dir="/dev/shm") as logs:
        def tern(*words):
            return [*map(str, (options.tern, *words, "--dir", folder))]

        end = pathlib.Path(folder, "end")
        try:
            subprocess.run(tern("up", "--base-port", 0, "--switch-logs", logs, "--switches", int(4000 * options.scale)), check=True, stdout=sys.stderr)
            with subprocess.Popen(tern("load", "--scale", options.scale, "--duration", "10m", "--until", end),
                                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as load:
                try:
                    if not any("measuring" in line for line in load.stdout):
                        sys.exit("the load did not start")
                    times = measure(json.loads(pathlib.Path(folder, "cluster.json").read_text()), options.turns, options.seconds)
                finally:
                    end.touch()
                    sys.stderr.write(load.stdout.read())
        finally:
            subprocess.run(tern("down"), stdout=sys.stderr)
    p99 = {kind: each[len(each) * 99 // 100] for kind, each in times.items()}
    for kind, each in times.items():
        print(f"{kind}: {len(each)} changes, p50 {each[len(each) // 2]:.1f} ms, p99 {p99[kind]:.1f} ms")
    print(f"p99 beside slow switches is {p99['slow'] / p99['calm']:.2f} times calm's")


if __name__ == "__main__":
    main()
