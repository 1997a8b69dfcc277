"""Starts a cluster, plays traffic and faults against it, and gathers how it ends."""

import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path
from urllib.parse import quote

from client import OWNED, PATHS, url
from disks import Disks
from first_use import FirstUse
from heirs import Heirs
from past import Past
from upgrade import Upgrade


def command_line(pid):
    try:
        return Path("/proc/%d/cmdline" % pid).read_text()
    except OSError:
        return ""


class Run(Past, Disks, FirstUse, Heirs, Upgrade):
    def faults(self, rng):
        def one():
            return rng.choice(["leader", "leader", "follower"])

        def weak(n):
            return rng.sample([s for s in self.switches if s not in self.safe], n)

        mild = [lambda: [a, one(), "logical", "chassis"] for a in ("kill",)] + [
            lambda: ["kill", one()],
            lambda: ["pause", one(), "logical", "chassis"],
            lambda: ["pause", "leader"],
            lambda: ["wipe", one()],
            lambda: ["kill", "chassis"],
            lambda: ["kill", "logical", *weak(2)],
            lambda: ["pause", "chassis", *weak(2)],
            lambda: ["kill", "chassis", *weak(3)],
            lambda: ["stutter", one(), "chassis"],
            lambda: ["slow", one(), "logical"],
        ]
        harsh = [
            lambda: ["kill", "input:all"],
            lambda: ["kill", "controllers"],
            lambda: ["kill", "chassis:all", *weak(2)],
            lambda: ["kill", "logical:all"],
            lambda: ["pause", "input:2"],
            lambda: ["kill", "input:2"],
            lambda: ["pause", "chassis:2"],
        ]
        if self.o.cuts:
            mild += [lambda a=a: [a, one(), "logical", "chassis"] for a in ("cut", "cut-in", "cut-out")] + [
                lambda: ["cut", "leader"],
                lambda: ["cut-switches", "chassis"],
                lambda: ["cut", "leader", "--from", "follower"],
                lambda: ["cut", one(), "--from", "chassis:all"],
                lambda: ["cut", "chassis", "--from", "input:all"],
                lambda: ["cut", "chassis", "--from", "chassis"],
                lambda: ["cut", "logical", "--from", "chassis:all"],
                lambda: ["delay", one(), "chassis", "--delay", "80ms"],
                lambda: ["lose", one(), "chassis", "--loss", "5"],
            ]
        while not self.stop.wait(rng.uniform(0.3, 2)):
            within, start = rng.random() > self.o.harsh, time.time()
            if self.o.old_disks and rng.random() < 0.4:
                self.go_back_in_time(rng)
                continue
            if self.o.resizes and rng.random() < 0.35:
                self.o.resizes -= 1
                words = ["resize", "--logical", 2 + self.o.resizes % 2 * 2, "--chassis", 2 + self.o.resizes % 2 * 2]
                result = self.tern(*words)
                self.note(
                    what="fault",
                    words=words,
                    within=True,
                    t0=start,
                    t1=time.time(),
                    exit=result.returncode,
                    said=result.stdout + result.stderr,
                )
                continue
            if rng.random() < 0.1:  # A switch refuses to commit for a while, beside the next fault.
                name = weak(1)[0]
                pid = next(
                    n["pid"]
                    for n in json.loads((self.folder / "c/cluster.json").read_text())["nodes"]
                    if n["name"] == name
                )

                def tell(number, pid=pid):
                    return str(self.folder) in command_line(pid) and os.kill(pid, number)

                tell(signal.SIGUSR1)
                seconds = rng.uniform(1, 8)
                threading.Timer(seconds, tell, [signal.SIGUSR2]).start()
                self.note(what="switch-fault", words=["refuse", name], t0=start, t1=time.time() + seconds)
            words, start = rng.choice(mild if within else harsh)(), time.time()
            result = self.tern("chaos", *words, "--for", "%dms" % (1000 * rng.choice(self.o.holds)))
            self.ready(40)
            self.note(
                what="fault",
                words=words,
                within=within,
                t0=start,
                t1=time.time(),
                exit=result.returncode,
                said=result.stdout + result.stderr,
            )

    def stick(self, rng):
        """A switch stays paused through several faults of controllers."""
        name = rng.choice(self.movable)
        pid = next(
            n["pid"] for n in json.loads((self.folder / "c/cluster.json").read_text())["nodes"] if n["name"] == name
        )
        if str(self.folder) in command_line(pid):
            start = time.time()
            os.kill(pid, signal.SIGSTOP)
            self.stop.wait(rng.uniform(3, 30))
            if str(self.folder) in command_line(pid):
                os.kill(pid, signal.SIGCONT)
            self.note(what="switch-fault", words=["pause", name], t0=start, t1=time.time())
        self.stop.wait(rng.uniform(1, 4))

    def loop(self, step, seed, *args):
        def body():
            rng = random.Random("%s %s" % (self.o.seed, seed))
            try:
                while True:
                    step(rng, *args)
                    if self.stop.is_set() or step.__name__.startswith("follow"):
                        return
            except Exception as error:
                self.crashed.append(repr(error))
                raise

        thread = threading.Thread(target=body, daemon=True)
        thread.start()
        return thread

    def play(self):
        o, rng = self.o, random.Random(self.o.seed)
        self.preload_hung_disk()
        if o.upgrade_from:  # The switches stand for hypervisors, which stay, so they must know both releases' rules.
            os.environ["JDK_JAVA_OPTIONS"] = "-Dtern.switch=%s" % Path("target/tern/libexec/tern-switch").resolve()
        up = self.tern(
            "up",
            "--small",
            "--switches",
            o.switches,
            "--inputs",
            o.inputs,
            "--base-port",
            os.environ.get("BASE_PORT", 0),
            *["--partitionable"] * o.cuts,
            *[x for s in ["snapshot_after_bytes=30000", "log_segment_bytes=65536"] + o.set for x in ("--set", s)],
            "--jvm=input:-Dtern.notes=%s" % self.notes,
            program=o.upgrade_from or "./tern",
        )
        os.environ.pop("JDK_JAVA_OPTIONS", None)
        if up.returncode:
            raise RuntimeError(up.stderr)
        manifest = json.loads((self.folder / "c/cluster.json").read_text())
        self.api, self.token = manifest["api"], manifest["token"]
        self.specs = {s["name"]: s for s in self.insist(rng, "setup", "GET", "/v1/switches")[1]["items"]}
        if o.full_disks:
            self.mount_small_disks()
        if o.restored:
            self.restore(rng)
        self.safe = sorted(self.specs)[-3:]
        self.switches = sorted(self.specs)
        self.movable = self.switches[:-3]
        self.alice, self.nova = (
            self.insist(rng, "setup", "POST", "/v1/tokens?role=" + q)[1]["token"]
            for q in ("operator&name=alice", "compute&name=nova")
        )
        self.change(
            rng,
            [
                dict(
                    op="put",
                    kind="external_network",
                    name="x%d" % x,
                    cidr="198.%d.0.0/22" % (18 + x),
                    switches=self.switches[x : x + 3],
                )
                for x in (0, 1)
            ],
            plain=True,
        )
        self.change(
            rng,
            [
                dict(op="put", kind="tenant", name="probe"),
                dict(op="put", kind="network", tenant="probe", name="n0"),
                dict(op="put", kind="subnet", tenant="probe", name="s0", network="n0", cidr="10.0.0.0/24"),
            ],
            plain=True,
        )
        for tenant in self.tenants:
            self.found(rng, tenant)
        if o.first_use:
            self.found_first_user(rng)
        if o.rollout:
            self.start_second_tier(rng)
        followers = [self.loop(self.follow_groups, n, n) for n in range(len(self.api))] + [
            # The token is fetched here, before any writer can delete its tenant.
            self.loop(self.follow_events, feed, feed, tenant, tenant and self.tenant_token(rng, tenant), resources)
            for feed, tenant, resources in [
                ("all", None, False),
                ("copy", None, True),
                ("probe", "probe", True),
                (self.tenants[-1], self.tenants[-1], True),
            ]
        ]
        self.loop(self.follow_maps, "maps")
        steps = (
            [self.writer] * o.writers
            + [self.reader] * 3
            + [self.prober] * 2
            + [self.operator] * o.operators
            + [self.repeater, self.token_user]
            + [self.roller] * o.rollout
            + [self.filler] * o.full_disks
            + [self.first_user] * o.first_use
            + [self.heir] * bool(o.heirs)
            + [self.upgrade] * bool(o.upgrade_from)
        )
        past = [self.historian, self.reverter]  # They come last, so that the other steps keep their seeds.
        workers = [
            self.loop(step, i)
            for i, step in enumerate(steps + ([self.faults] + [self.stick] * o.stuck) * (not o.control) + past)
        ]
        time.sleep(o.seconds)
        self.stop.set()
        [thread.join() for thread in workers]
        self.tern("chaos", "mend")
        for node in json.loads((self.folder / "c/cluster.json").read_text())[
            "nodes"
        ]:  # A paused switch may have taken its signals out of order.
            if node["role"] == "switch" and str(self.folder) in command_line(node["pid"]):
                os.kill(node["pid"], signal.SIGUSR2)
        if not o.control and not o.rollout and not o.upgrade_from and self.ready(40):
            self.drill(rng)
        self.note(what="end", ready=self.ready(40))
        calm, last, end = time.time(), None, time.time() + 90
        while time.time() - calm < 3 and time.time() < end:  # Tern's own changes come to an end.
            status = self.insist(rng, "setup", "GET", "/v1/status")[1]
            down = any(
                x["down_switches"] for x in self.insist(rng, "setup", "GET", url("external_network"))[1]["items"]
            )
            if last != status["committed"] or status["installed"] != last or down and time.time() < end - 70:
                calm, last = time.time(), status["committed"]
            time.sleep(0.3)
        self.final_group = last
        self.note(what="settled", status=status)
        for thread in followers:
            thread.join(40)
        self.done.set()
        for node in range(len(self.api)):
            self.gather(node)
        for name in self.switches:
            self.insist(rng, "rules", "GET", "/v1/switches/%s/rules" % name, switch=name)
        (self.folder / "switches").mkdir()
        for node in manifest["nodes"]:
            if node["role"] == "switch":
                shutil.copy(node["log"], self.folder / "switches")
        self.out.flush()

    def restore(self, rng):
        self.note(what="groups", node=0, start=1, groups=self.insist(rng, "setup", "GET", "/v1/groups")[1]["groups"])
        self.tern("backup", self.folder / "backup.tern"), self.tern("down")
        for n in range(len(self.api)):
            shutil.rmtree(self.folder / ("c/input-%d" % n))
        subprocess.run(
            [
                "./tern",
                "restore",
                self.folder / "backup.tern",
                "--cluster",
                self.folder / "c/deployment.json",
                "--name",
                "input-0",
                "--data",
                self.folder / "c/input-0",
            ],
            check=True,
            capture_output=True,
        )
        self.tern("up")
        self.api = json.loads((self.folder / "c/cluster.json").read_text())["api"]
        self.insist(rng, "setup", "GET", "/v1/tenants")
        self.first = self.insist(rng, "setup", "GET", "/v1/status")[1]["committed"] + 1
        (self.folder / "history-began").write_text(str(self.first - 1))

    def gather(self, node):
        for kind in PATHS:
            after = ""
            while after is not None:
                path = (
                    ("/v1/resources?kind=%s&" % kind if kind in OWNED else url(kind) + "?")
                    + "limit=200"
                    + (after and "&after=" + quote(after))
                )
                status, answer, _ = self.call("final", node, "GET", path, kind=kind)
                after = answer.get("next") if status == 200 else None
        after = "0-0"
        while after:
            status, answer, _ = self.call("audit", node, "GET", "/v1/audit?after=" + after)
            after = answer.get("next") if status == 200 else None
        for _ in range(3):
            status, data, _ = self.raw(node, "GET", "/v1/backup")
            applied = self.raw(node, "GET", "/v1/members")[1]
            if status == 200:
                (self.folder / ("backup-%d" % node)).write_bytes(data)
                self.note(
                    what="backup",
                    node=node,
                    index=applied["applied_index"],
                    digest=hashlib.sha256(data[data.index(b"TCFG") :]).hexdigest(),
                )
