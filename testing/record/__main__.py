"""Plays every kind of API request against a fresh cluster under faults, and has check.py judge the record.

Run it from a checkout's root. Cuts need root, and --control leaves the faults out. Options that are not listed here go to
check.py. It exits with 0 if Tern behaved rightly, 1 if not, and 2 if it could not judge.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from client import COUNTS
from heirs import WAYS
from run import Run


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(
        seed=1,
        seconds=60,
        switches=12,
        inputs=3,
        tenants=8,
        writers=10,
        pause=0.02,
        harsh=0.25,
        large=220,
        operators=2,
        resizes=0,
        ports=24,
        stuck=0,
    ).items():
        parser.add_argument("--" + name, type=type(default), default=default)
    parser.add_argument("--holds", type=float, nargs="+", default=[0.2, 1, 3, 5], help="how long a fault may last")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--no-cuts", dest="cuts", action="store_false", default=os.geteuid() == 0)
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--restored", action="store_true", help="begin with a restore, so that numbers have 16 digits")
    parser.add_argument(
        "--swaps", action="store_true", help="switches also trade datapaths, which `tern check` cannot judge"
    )
    parser.add_argument("--rollout", action="store_true", help="new rules go forward and back meanwhile")
    parser.add_argument("--upgrade-from", metavar="TERN", help="begin with this earlier release, and upgrade it meanwhile")
    parser.add_argument("--full-disks", action="store_true", help="disks fill up beside the faults; needs root")
    parser.add_argument("--old-disks", action="store_true", help="among the faults, most disks go back in time")
    parser.add_argument("--first-use", action="store_true", help="switches keep gaining and losing IPv6's base rules")
    parser.add_argument("--floods", action="store_true", help="networks gain and lose broadcast, and ports anti-spoofing")
    parser.add_argument("--heirs", nargs="+", choices=WAYS, help="an address passes between tenants, held in these ways")
    parser.add_argument("--keep", type=Path)
    options, rest = parser.parse_known_args()
    options.set += ["rollout_settle_seconds=3600"] * options.rollout
    folder = options.keep and options.keep.resolve() or Path(tempfile.mkdtemp(prefix="tern-record-"))
    folder.mkdir(exist_ok=True)
    COUNTS["port"] = options.ports
    run = Run(options, folder)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        try:
            run.play()
        finally:
            run.stop.set(), run.done.set()
            run.tern("chaos", "mend"), run.tern("down")
            shutil.rmtree(run.notes, ignore_errors=True)
            for mount in run.mounts:
                subprocess.run(["umount", "--lazy", mount])
        if run.crashed:
            raise RuntimeError(run.crashed)
        return subprocess.run([sys.executable, Path(__file__).with_name("check.py"), folder, *rest]).returncode
    except Exception as error:
        print("NO VERDICT:", repr(error))
        return 2
    finally:
        if not options.keep:
            shutil.rmtree(folder, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
