"""Runs one job on given cores, and in a sandbox where that is permitted."""
import os
import shutil
import signal
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from plan import ROOT, Job

LOGS = ROOT / "target/test-logs"
# This only keeps a job that hangs from hiding the results of the others.
LIMIT_SECONDS = 1200


@dataclass(frozen=True)
class Outcome:
    job: Job
    cores: list[int]
    seconds: float
    status: int

    @property
    def log(self) -> Path:
        return LOGS / f"{self.job.name}.log"


def keep_logs(folder: Path, kept: Path) -> None:
    """Does for a command what KeptLogs does for a test in Java."""
    for log in folder.rglob("*.log"):
        if log.parent.name != "log" and log.is_file():
            copy = kept / log.relative_to(folder)
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(log, copy)


class Runner:
    def __init__(self, maven_arguments: list[str]) -> None:
        self.maven_arguments = maven_arguments
        self.sandboxed = subprocess.run(["tools/sandbox", "true"], capture_output=True).returncode == 0
        self.running: set[subprocess.Popen[bytes]] = set()
        self.stopped = False

    def run(self, job: Job, cores: list[int]) -> Outcome:
        began = time.monotonic()
        with tempfile.TemporaryDirectory(prefix="tern-") as temporary, open(LOGS / f"{job.name}.log", "wb") as log:
            os.chmod(temporary, 0o1777)
            command = ["setpriv", "--pdeathsig", "KILL", "taskset", "-c", ",".join(map(str, cores))]
            if self.sandboxed:
                command += ["tools/sandbox"]
                command += ["--online"] if job.needs.online else []
                command += [] if job.needs.disk else ["--memory", temporary]
            command += job.command or self.maven(job, temporary)
            options = os.environ.get("MAVEN_OPTS", "") + ("" if job.command else " -XX:TieredStopAtLevel=1")
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True,
                                       env=os.environ | {"TMPDIR": temporary, "MAVEN_OPTS": options})
            self.running.add(process)
            try:
                process.wait(0 if self.stopped else LIMIT_SECONDS)
            except subprocess.TimeoutExpired:
                self.end(process)
                process.wait()
                log.write(f"\nThe job was ended after {time.monotonic() - began:.0f} s.\n".encode())
            self.running.remove(process)
            if process.returncode and job.command:
                keep_logs(Path(temporary), LOGS / job.name)
        return Outcome(job, cores, time.monotonic() - began, process.returncode)

    def maven(self, job: Job, temporary: str) -> list[str]:
        return ["tools/mvn", "--offline", "-Pcompiled", "-pl", job.module, "-am",
                "-Dtest=" + ",".join(name.replace(".", "/") for name in job.classes),
                f"-DtempDir=surefire-{job.name}", f"-Dtern.tmp={temporary}", f"-Dtern.release={ROOT}/target/tern",
                f"-Dtern.logs={LOGS}", "-Djunit.jupiter.extensions.autodetection.enabled=true",
                *self.maven_arguments, "test"]

    def stop(self) -> None:
        self.stopped = True
        for process in list(self.running):
            self.end(process)

    def end(self, process: subprocess.Popen[bytes]) -> None:
        # Without a sandbox, only a test's own shutdown hooks can stop its cluster.
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL if self.sandboxed else signal.SIGTERM)
