"""What a host can do of a fault, and of its repair. Cuts and true power losses must come from outside."""
import os
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import files
from host import Host
from plan import Plan


def switches(host):
    """They outlive the command that started them, so they are found by the folder of their logs."""
    mark = f"\0--log\0{host.args.scratch.absolute()}/switches/".encode()
    for command in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if mark in command.read_bytes():
                yield int(command.parent.name)


def crash(host):
    for pid in [*host.pids(), *switches(host)]:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def replace(args):
    """The first generator is the operator's machine, and the new host gets its files from there."""
    plan = Plan(args.plan)
    if plan.place(args.old)[0] not in ("logical", "chassis"):
        return "only a logical or chassis host gets a successor; for any other, run 'start' on a new host of its name"
    plan.add(args.new, like=args.old)
    host, operator = Host(args), plan.roles["generator"][0]
    old, new = ("{}-{}".format(*plan.place(each)) for each in (args.old, args.new))
    if args.host == operator:
        cluster = ["--cluster", args.plan / "deployment.json"]
        subprocess.run(host.tern("node", "add", new, "--host", args.new, *plan.zone_option(args.new), *cluster),
                       check=True, stdout=subprocess.DEVNULL)
        files.offer(host, f"{new}-file", [args.plan / "deployment.json"])
        files.offer(host, f"{new}-tls", (args.plan / "tls").glob(f"{new}.*"))
        return subprocess.run(host.tern("node", "remove", old, *cluster), stdout=subprocess.DEVNULL).returncode
    if args.host == args.new:
        files.take(host, operator, f"{new}-file", args.plan)
        files.take(host, operator, f"{new}-tls", args.plan / "tls")
        host.start()
    return None
