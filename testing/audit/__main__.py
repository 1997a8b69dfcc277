"""Audits a new local cluster under load and faults, as a black box. It needs ovs-ofctl, and root for cuts."""

import argparse
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import record
from cluster import Cluster
from judge import judge
from judge_load import checker_excuses
from run import run
from verdicts import FAILED, INCOMPLETE, PASSED

ROOT = Path(__file__).resolve().parents[2]
TERN = ROOT / "target/tern/bin/tern"
STARTED = time.monotonic()


def say(text):
    print(f"{time.monotonic() - STARTED:4.0f} s  {text}", flush=True)


def parse():
    parser = argparse.ArgumentParser(prog="python3 testing/audit", description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=random.randrange(1_000_000), help="fixes the load and the order of faults")
    add("--scale", type=float, default=1, help="1 is 4,000 switches and 2,000 changes a second (default: 1)")
    add("--duration", type=int, default=420, help="seconds in which faults begin (default: 420)")
    add("--whole-deck", action="store_true", help="go on until each fault has been played once")
    add("--rate", type=int, help="the load's changes a second (default: by scale)")
    add("--only", type=lambda text: text.split(","), metavar="WORDS", help="only faults whose names have these words")
    add("--upgrade-from", type=Path, metavar="TERN", help="start with this older 'tern', and first upgrade it")
    add("--recovered", action="store_true", help="first force a recovery, so that groups have 16 digits")
    add("--plaintext", action="store_true", help="no TLS")
    add("--set", action="append", default=[], metavar="NAME=NUMBER", help="tuning, as for 'tern up'")
    add("--keep", action="store_true", help="keep the evidence of a run that passes, too")
    add("--judge", type=Path, metavar="FOLDER", help="run nothing, and judge a kept run again")
    return parser.parse_args()


def main():
    options = parse()
    if options.judge:
        return judge(options.judge)
    subprocess.run([ROOT / "tern", "--version"], check=True)  # Builds it, once for the whole run.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    folder, memory = (Path(tempfile.mkdtemp(prefix="tern-audit-", dir=parent)) for parent in (None, "/dev/shm"))
    cluster = Cluster(options.upgrade_from or TERN, folder, memory)
    say(f"seed {options.seed}, scale {options.scale}, in {folder} and {memory}")
    try:
        cluster.up(max(20, round(4000 * options.scale)) + 1,
                   [f"--set={setting}" for setting in options.set] + ([] if options.plaintext else ["--tls"])
                   + ([] if options.upgrade_from else ["--zones", 3]))
        say("the cluster is up")
        try:
            run(cluster, options, TERN, say)
        except (RuntimeError, TimeoutError):
            traceback.print_exc()  # The judge reports the run as unfinished, and judges what there is.
        say("judging")
        # The faults include outages that the bound does not cover, and only the audit knows when they were.
        # Nor does the checker know of edits by hand.
        logs = cluster.logs_but({line.switch for line in record.read(folder / "audit.jsonl", "edit")["edit"]})
        excuses = checker_excuses(record.read(folder / "audit.jsonl", "window")["window"])
        second = subprocess.Popen(cluster.command("check", "--fetch", "--logs", logs, *excuses),
                                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        outcome = judge(folder)
        print("\nThe load:", (folder / "load.txt").read_text().rpartition(" changes saved\n")[2], sep="\n")
        print("tern check:", second.communicate()[0], sep="\n")
        outcome = FAILED if second.returncode else outcome
    finally:
        cluster.tern("down")
    if outcome != FAILED and not options.keep:
        shutil.rmtree(folder)
        shutil.rmtree(memory)
    else:
        say(f"kept {folder} and {memory}")
    say({PASSED: "PASSED", FAILED: "FAILED", INCOMPLETE: "INCOMPLETE: nothing broke, but not all was tried"}[outcome])
    return outcome


sys.exit(main())
