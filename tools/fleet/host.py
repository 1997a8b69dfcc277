"""One host's share of each step."""
import gzip
import json
import os
import resource
import shutil
import signal
import ssl
import subprocess
import sys
import tarfile
import time
import urllib.request
from pathlib import Path

from plan import CONTROLLER_PORT, CONTROLLERS, FILES_PORT, SWITCH_PORT, Plan

PATIENCE_SECONDS = 540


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


def pack(folder, out):
    with tarfile.open(fileobj=out, mode="w|") as archive:
        archive.add(folder, ".")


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
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        self.tls = ssl.create_default_context(cafile=args.plan / "tls/ca.pem")
        for folder in (self.results, self.record, self.served):
            folder.mkdir(parents=True, exist_ok=True)

    def get(self, path):
        """Asks this host's own controller."""
        url = f"https://{self.args.host}:{CONTROLLER_PORT}{path}"
        with urllib.request.urlopen(url, context=self.tls, timeout=2) as answer:
            return answer.read().decode()

    def pid(self, job):
        """None unless the job runs. Its command line would not tell, being empty during an exec."""
        try:
            pid, born = (self.args.scratch / f"{job}.pid").read_text().split()
            return int(pid) if birth(pid) == born else None
        except OSError:
            return None

    def spawn(self, job, *command, log=None):
        if self.pid(job):
            return
        with open(self.results / f"{log or job}.log", "a") as out:
            child = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=out, stderr=out,
                                     start_new_session=True)
        (self.args.scratch / f"{job}.pid").write_text(f"{child.pid} {birth(child.pid)}")

    def said(self, job, words):
        """Whether the job has logged the words. It is an error if the job ended without."""
        running = self.pid(job)
        log = (self.results / f"{job}.log").read_text()
        if not running and words not in log:
            sys.exit(f"{job} ended: {log[-500:]}")
        return words in log

    def tern(self, *words):
        access = json.loads((self.args.plan / "cluster.json").read_text())
        os.environ.update(TERN_API=",".join(access["api"]), TERN_TOKEN=access["token"],
                          TERN_CA=str(self.args.plan / access["ca"]))
        return [self.args.tern, *words]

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
                "--base-port", SWITCH_PORT, "--plaintext", "--logs", self.args.scratch / "switches",
                "--register", "--patience", "5m"))
        self.spawn("watch", sys.executable, sys.argv[0], "watch", "--host", self.args.host, "--plan", self.args.plan,
                   "--scratch", self.args.scratch, "--results", self.results)
        if self.role == "switches":
            wait_for("the switches to be registered", lambda: self.said(self.name, "Running"))

    def load(self):
        if self.role != "generator":
            return
        self.spawn("load", *self.tern(
            "load", "--scale", self.plan.switches / 4000, "--parts", len(self.plan.roles["generator"]),
            "--part", self.index, "--record", self.record, *self.args.options))
        wait_for("the warm-up to end", lambda: self.said("load", "measuring"))
        (self.results / "began").write_text(str(time.time()))

    def check(self):
        if self.role == "generator":
            wait_for("the load to end", lambda: not self.pid("load"))
            self.save_times()
            if self.index == 0:
                with open(self.record / "groups.jsonl", "rb") as groups:
                    self.serve("groups.gz", lambda out: shutil.copyfileobj(groups, out))
            return None if self.args.times_only else self.judge()
        judges = "chassis" if self.args.on_chassis else "switches"
        if self.args.times_only or self.role not in (judges, "switches"):
            return None
        logs = self.args.scratch / "switches"
        if self.role != judges:
            wait_for("the load to end", lambda: self.download(self.plan.roles["generator"][0], "groups.gz").close() or True)
            return self.serve("logs.tar.gz", lambda out: pack(logs, out))
        wait_for("the saved groups", self.fetch_groups)
        if self.args.on_chassis:
            for host in self.plan.roles["switches"][self.index::len(self.plan.roles["chassis"])]:
                wait_for(f"the logs of {host}", lambda: self.fetch_logs(host, logs))
        return self.judge("--logs", logs) if logs.exists() else None

    def save_times(self):
        """For each change that waited, and a tenth of the rest: when due, µs taken, how it ended, its 429s."""
        with open(self.record / f"client-{self.index}.jsonl") as lines, \
                gzip.open(self.results / "times.gz", "wt") as out:
            for number, line in enumerate(lines):
                waited = "wait=installed" in line
                change = json.loads(line) if waited or number % 10 == 0 else {}
                if change.get("key") and change["attempts"]:
                    # A slow change is sent to several nodes, and the first 200 ends it.
                    last = min(change["attempts"], key=lambda attempt: (attempt["status"] != 200, attempt["answered_us"]))
                    late = waited and last["status"] == 200 and not json.loads(last["answer"])["installed"]
                    end = "unsaved" if last["status"] != 200 else "late" if late else "installed" if waited else "saved"
                    print(change["scheduled_us"], last["answered_us"] - change["scheduled_us"], end,
                          sum(attempt["status"] == 429 for attempt in change["attempts"]), file=out)

    def serve(self, name, write):
        """Offers the other hosts a compressed file, once it is whole."""
        with gzip.open(self.served / "partial", "wb", compresslevel=1) as out:
            write(out)
        (self.served / "partial").rename(self.served / name)
        self.spawn("files", sys.executable, "-m", "http.server", "--bind", self.args.host,
                   "--directory", self.served, FILES_PORT)

    @staticmethod
    def download(host, name):
        return urllib.request.urlopen(f"http://{host}:{FILES_PORT}/{name}", timeout=60)

    def fetch_groups(self):
        with self.download(self.plan.roles["generator"][0], "groups.gz") as answer, \
                open(self.record / "groups.jsonl", "wb") as out:
            shutil.copyfileobj(gzip.open(answer), out)
        return True

    def fetch_logs(self, host, folder):
        with self.download(host, "logs.tar.gz") as answer, tarfile.open(fileobj=answer, mode="r|gz") as logs:
            logs.extractall(folder)
        return True

    def judge(self, *options):
        with open(self.results / "check.json", "w") as out, open(self.results / "check.log", "w") as log:
            return subprocess.run(self.tern("check", "--record", self.record, "--fetch", "-o", "json", *options),
                                  stdout=out, stderr=log).returncode

    def stop(self):
        jobs = [file.stem for file in self.args.scratch.glob("*.pid")]
        for pid in filter(None, map(self.pid, jobs)):
            os.kill(pid, signal.SIGTERM)
        wait_for("the jobs to end", lambda: not any(map(self.pid, jobs)))
        for folder in (self.args.scratch, self.args.data):
            shutil.rmtree(folder, ignore_errors=True)
