"""Runs the tests, with the formatter, Error Prone and NullAway. Other arguments go to Maven."""
import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import plan
import report
from runner import LOGS, Runner
from schedule import on_own_cores

# How long each job took in an earlier run, so that the longest can start first.
SECONDS = Path(__file__).with_name("seconds.json")
SECONDS_OF_A_NEW_JOB = 60
BEGAN = time.monotonic()


def clock(moment: float) -> str:
    return "%2d:%02d" % divmod(moment - BEGAN, 60)


def say(text: str) -> None:
    print(clock(time.monotonic()), text, flush=True)


def build(lint: bool) -> bool:
    # Without its classes, the compiler and so its checks look at every file again.
    for stale in ["surefire-reports", *(["maven-status", "classes", "test-classes"] if lint else [])]:
        for folder in plan.ROOT.glob(f"*/*/target/{stale}"):
            shutil.rmtree(folder)
    # No test has that tag, but Maven fetches what running one takes. The jobs have no network.
    # With -q, Maven would not show the warnings that fail the build.
    compile_all = ["tools/mvn", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-T", "1C", "-Dgroups=none", "test"]
    steps = [compile_all + (["-Plint"] if lint else []), ["./tern", "--version"]]
    return all(subprocess.run(step).returncode == 0 for step in steps)


def run(jobs: list[plan.Job], runner: Runner) -> int:
    cores = sorted(os.sched_getaffinity(0))
    seconds = json.loads(SECONDS.read_text())
    jobs = sorted(jobs, key=lambda job: -seconds.get(job.name, SECONDS_OF_A_NEW_JOB))
    counts: Counter[str] = Counter()
    failures = []
    phases = [f"build: began at {clock(BEGAN)}, took {time.monotonic() - BEGAN:.0f} s"]
    for phase in plan.PHASES:
        if not (own := [job for job in jobs if job.needs.phase == phase]):
            continue
        say(f"Phase {phase}: {len(own)} jobs on {len(cores)} cores")
        began, held = time.monotonic(), 0.0
        for outcome in on_own_cores(own, cores, runner.run):
            if runner.stopped:
                return 130
            its_counts, its_failures = report.judge(outcome)
            counts += its_counts
            failures += its_failures
            held += outcome.seconds * len(outcome.cores)
            seconds[outcome.job.name] = round(outcome.seconds)
            say(f"{'FAIL' if its_failures else 'ok  '} {outcome.job.name}: {outcome.seconds:.0f} s"
                f" on {len(outcome.cores)} cores ({'/'.join(str(its_counts[k]) for k in ('passed', 'failed', 'skipped'))})")
        took = time.monotonic() - began
        phases.append(f"{phase}: began at {clock(began)}, took {took:.0f} s, held {held / took / len(cores):.0%} of the cores")
    (LOGS / SECONDS.name).write_text(json.dumps(seconds, indent=0, sort_keys=True) + "\n")
    print("\n".join(["", *phases, "", *([report.details(failures)] if failures else []), report.tally(counts)]))
    return 1 if failures else 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="./tern test", description=__doc__, allow_abbrev=False)
    size = parser.add_mutually_exclusive_group()
    size.add_argument("--gate", action="store_true", help="only what guards a merge, with all linters")
    size.add_argument("--all", action="store_true",
                      help="also all linters, the black-box tests, the Neutron driver's and the release's; needs root")
    parser.add_argument("--only", metavar="REGEX", help="only the jobs with this in their names, and no Java linter")
    options, maven_arguments = parser.parse_known_args()

    jobs = plan.gate() if options.gate else plan.java() + (plan.COMMANDS if options.all or options.only else [])
    jobs = [job for job in jobs if re.search(options.only or "", job.name)]
    if not jobs:
        parser.error(f"no job has '{options.only}' in its name")
    runner = Runner(maven_arguments)
    if not runner.sandboxed:
        if options.all:
            parser.error("--all needs root, and tools/sandbox to work")
        say("Without root, the jobs share the machine's network, and tests of cuts and packets are skipped.")
    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir(parents=True)
    say("Phase build")
    if not build(lint=not options.only):
        print("What FAILED: the build\n" + report.tally(Counter(failed=1)))
        return 1
    for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, lambda *_: runner.stop())
    return run(jobs, runner)


sys.exit(main())
