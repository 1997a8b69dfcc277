"""What every host does: it runs programs, counts their CPU, and goes through the loads in step with the others."""
import asyncio
import collections
import gc
import json
import os
import resource
import socket
import subprocess
from pathlib import Path

from clock import Clock, sleep_until
from plan import DEATH_SECONDS

LEAD_SECONDS = 1.5  # From a meeting until its load begins.


class Lap:
    """One load on one host."""

    def __init__(self, host, load):
        self.host, self.load, self.first = host, load, host.clock.meet()
        self.start = self.first.time - self.first.offset + LEAD_SECONDS
        sleep_until(self.start - 0.02)
        self.before, _ = host.usage()
        self.facts = {}

    async def play(self, changes, act):
        """Starts each change when it is due, whatever has become of earlier ones, and waits for all."""
        loop = asyncio.get_running_loop()

        def keep_time():  # The loop's own timers are up to a millisecond late.
            for change in changes:
                sleep_until(self.start + change.due)
                loop.call_soon_threadsafe(acting.create_task, act(change))
            self.count_usage()

        async with asyncio.TaskGroup() as acting:
            await asyncio.to_thread(keep_time)

    def count_usage(self):
        sleep_until(self.start + self.load.seconds)
        seconds, self.facts["mib"] = self.host.usage()
        self.facts["cores"] = {job: (used - self.before[job]) / self.load.seconds for job, used in seconds.items()}
        self.facts["load_average"] = os.getloadavg()[0]

    def finish(self, last=False):
        """Returns whether the run ends here."""
        meeting = self.host.clock.meet(last)
        self.facts["clock_error"] = max(self.first.error, meeting.error)
        self.drift = (meeting.offset - self.first.offset) / (meeting.time - self.first.time)
        return meeting.last

    def since_start(self, moment):
        """Turns a time of this host's into seconds by the client's clock. Only after the finish."""
        return (moment - self.start) * (1 + self.drift)


class Host:
    def __init__(self, plan, args):
        self.plan, self.name, self.scratch, self.results = plan, args.host, args.scratch, args.results
        self.ip, self.clock, self.jobs = socket.gethostbyname(args.host), Clock(plan, args.host), {}
        self.scratch.mkdir(parents=True)
        os.chdir(self.scratch)
        os.environ["PATH"] = f"{plan.prefix}/bin:{plan.prefix}/sbin:{os.environ['PATH']}"
        os.environ.update({f"{program}_{kind}DIR": str(self.scratch)
                           for program in ("OVS", "OVN") for kind in ("RUN", "LOG", "DB", "SYSCONF")})
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        gc.disable()  # Its pauses would be timed.

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for job in list(self.jobs):
            self.kill(job)

    @staticmethod
    def call(*command):
        return subprocess.check_output(list(map(str, command)), text=True)

    def spawn(self, job, *command, **environment):
        """Jobs yield to this process, which reads the clock."""
        with open(f"{job}.log", "w") as log:
            self.jobs[job] = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", "nice", "-n", "5", *map(str, command)],
                                              stdout=log, stderr=log, env=os.environ | environment)

    def kill(self, job):
        self.jobs[job].kill()
        self.jobs.pop(job).wait()

    def usage(self):
        """Each job's CPU seconds, with those of its ended children, and its resident MiB."""
        seconds, mib = collections.Counter(), collections.Counter()
        for job, process in self.jobs.items():
            if process.poll() is not None:
                raise ChildProcessError(f"{job} has ended: see {self.scratch}/{job}.log")
            fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
            seconds[job] = sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
            mib[job] = int(fields[21]) * resource.getpagesize() / 2**20
        seconds["race"] = sum(os.times()[:2])
        return seconds, mib

    def save(self, laps):
        self.results.mkdir(parents=True, exist_ok=True)
        (self.results / f"{self.name}.json").write_text(json.dumps([lap.facts for lap in laps]))


def serve_centrally(host, system):
    index, laps = host.plan.centrals.index(host.name), []
    system.start_central(host, index)
    host.clock.meet()
    for load in host.plan.loads:
        if load.death:
            system.expect_death(host)
        laps.append(lap := Lap(host, load))
        if load.death:
            sleep_until(lap.start + DEATH_SECONDS - 0.3)
            if job := system.leading_job(host):
                sleep_until(lap.start + DEATH_SECONDS)
                host.kill(job)
                lap.facts["killed"] = job
        lap.count_usage()
        if lap.finish():
            break
    host.clock.meet()
    return laps
