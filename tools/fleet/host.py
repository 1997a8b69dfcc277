"""One host's share of each step."""
import json
import os
import resource
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from plan import CONTROLLERS, Plan

PATIENCE_SECONDS = 1800
NEW_START = "--- started"


def wait_for(what, condition):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(0.5)
    sys.exit(f"gave up waiting for {what}")


def birth(pid):
    """When a running process began, which tells it from a later one with its number."""
    state, *fields = Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()
    return None if state == "Z" else fields[18]


class Host:
    def __init__(self, args):
        self.args = args
        self.plan = Plan(args.plan)
        self.role, self.index = self.plan.place(args.host)
        self.name = f"{self.role}-{self.index}"
        self.results, self.record, self.served = args.results, args.scratch / "record", args.scratch / "served"
        self.until = args.scratch / "until"
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        self.tls = ssl.create_default_context(cafile=args.plan / "tls/ca.pem")
        for folder in (self.results, self.record, self.served):
            folder.mkdir(parents=True, exist_ok=True)

    def get(self, path):
        """Asks this host's own controller."""
        url = f"https://{self.args.host}:{self.plan.controller_port}{path}"
        with urllib.request.urlopen(url, context=self.tls, timeout=2) as answer:
            return answer.read().decode()

    def pid(self, job):
        """None unless the job runs. Its command line would not tell, being empty during an exec."""
        try:
            pid, born = (self.args.scratch / f"{job}.pid").read_text().split()
            return int(pid) if birth(pid) == born else None
        except OSError:
            return None

    def pids(self):
        return list(filter(None, (self.pid(file.stem) for file in self.args.scratch.glob("*.pid"))))

    def spawn(self, job, *command, log=None):
        if self.pid(job):
            return
        with open(self.results / f"{log or job}.log", "a") as out:
            print(NEW_START, file=out, flush=True)
            child = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=out, stderr=out,
                                     start_new_session=True)
        (self.args.scratch / f"{job}.pid").write_text(f"{child.pid} {birth(child.pid)}")

    def said(self, job, words):
        """Whether the job has logged the words. It is an error if the job ended without."""
        running = self.pid(job)
        log = (self.results / f"{job}.log").read_text().rpartition(NEW_START)[2]
        if not running and words not in log:
            sys.exit(f"{job} ended: {log[-500:]}")
        return words in log

    def tern(self, *words):
        access = json.loads((self.args.plan / "cluster.json").read_text())
        os.environ.update(TERN_API=",".join(access["api"]), TERN_TOKEN=access["token"],
                          TERN_CA=str(self.args.plan / access["ca"]))
        return list(map(str, [self.args.tern, *words]))

    def jdk(self):
        finder = self.args.tern.resolve().parents[1] / "libexec/jdk-home"
        return Path(subprocess.check_output([finder], text=True).strip()) / "bin"

    def start(self):
        if self.role in CONTROLLERS:
            command = [self.args.tern, self.role, "--cluster", self.args.plan / "deployment.json", "--name", self.name]
            if self.role == "input":
                command += ["--data", self.args.data] + ([] if self.args.data.exists() else ["--found"])
            self.spawn(self.name, *command)
        elif self.role == "switches":
            numbers = self.plan.switch_numbers(self.index)
            self.spawn(self.name, *self.tern(
                "switches", "--first", numbers.start, "--count", len(numbers), "--host", self.args.host,
                "--base-port", self.plan.switch_port, "--plaintext", "--logs", self.args.scratch / "switches",
                "--register", "--patience", "5m", *self.plan.zone_option(self.args.host), *self.plan.switch_options))
        self.spawn("watch", sys.executable, sys.argv[0], "watch", "--host", self.args.host, "--plan", self.args.plan,
                   "--scratch", self.args.scratch, "--results", self.results)
        if self.role == "switches":
            wait_for("the switches to be registered", lambda: self.said(self.name, "Running"))

    def load(self):
        if self.role != "generator":
            return
        self.spawn("load", *self.tern(
            "load", "--shape", self.plan.shape, "--scale", self.plan.scale, "--parts", len(self.plan.roles["generator"]),
            "--part", self.index, "--record", self.record, "--until", self.until, *self.args.options))
        wait_for("the warm-up to end", lambda: self.said("load", "measuring"))
        (self.results / "began").write_text(str(time.time()))

    def profile(self):
        if self.role in CONTROLLERS:
            subprocess.run([self.jdk() / "jcmd", str(self.pid(self.name)), "JFR.start", "settings=profile",
                            f"duration={self.args.seconds}s", f"filename={self.results.resolve()}/{time.time():.0f}.jfr"],
                           check=True, stdout=subprocess.DEVNULL)

    def stop(self):
        for pid in self.pids():
            os.kill(pid, signal.SIGTERM)
        wait_for("the jobs to end", lambda: not self.pids())
        for folder in () if self.args.keep else (self.args.scratch, self.args.data):
            shutil.rmtree(folder, ignore_errors=True)
