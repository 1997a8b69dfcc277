"""Races Tern against OVN: the same Open vSwitch, the same changes, and one clock, read at the switches.

A plan is one run of one system. Copy its folder to every host, run the step 'host' on all of them at
once by any means, and gather their results for the report. 'local' does that on this machine alone.
README.md, beside this file, explains what is measured.
"""
import argparse
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import client
import hypervisor
import plan
import report
import traffic
from host import Host, serve_centrally
from ovn import Ovn
from tern import Tern

SYSTEMS = {"tern": Tern, "ovn": Ovn}
ROLES = {"client": client.run, "central": serve_centrally, "hypervisor": hypervisor.run}


def folder(text):
    return Path(text).resolve()


def arguments():
    parser = argparse.ArgumentParser(prog="tools/race", description=__doc__)
    steps = parser.add_subparsers(dest="step", required=True)

    making = steps.add_parser("plan", help="describe a run")
    making.add_argument("system", choices=SYSTEMS)
    making.add_argument("plan", type=folder, help="a new folder")
    making.add_argument("--prefix", type=folder, required=True, help="where Open vSwitch and OVN 26.09 are installed")
    making.add_argument("--release", type=folder, default=folder(__file__).parents[2] / "target/tern", help="Tern, unpacked")
    making.add_argument("--loads", type=plan.Load.parse, nargs="+", required=True, metavar="RATE:SECONDS",
                        help="in order, until one is far too much; begin with one that warms up")
    either = making.add_mutually_exclusive_group()
    either.add_argument("--death", action="store_true", help="kill the leader during the last load")
    either.add_argument("--leader-only", action="store_true",
                        help="give ovn-controller only the southbound leader; claims through followers starve under load")
    making.add_argument("--election-ms", type=int, default=100, help="OVN's timer for that; the default is Tern's own")
    making.add_argument("--monitor-all", action="store_true", help="set ovn-monitor-all")
    making.add_argument("--span", type=float, default=0.2, help="the share of the hypervisors that a tenant may be on")
    making.add_argument("--seed", type=int, required=True)
    making.add_argument("--base-port", type=int, default=8400)
    where = making.add_mutually_exclusive_group(required=True)
    where.add_argument("--hosts", nargs="+", help="the client, three for the controllers, and the hypervisors")
    where.add_argument("--hypervisors", dest="hosts", metavar="N", type=plan.loopback_hosts, help="for a local run")

    hosting = steps.add_parser("host", help="do this host's share of a run")
    hosting.add_argument("plan", type=folder)
    hosting.add_argument("--host", default=socket.gethostname(), help="this host, as the plan names it")
    hosting.add_argument("--scratch", type=folder, required=True, help="a new folder with a short path, for data and logs")
    hosting.add_argument("--results", type=folder, required=True)

    local = steps.add_parser("local", help="run every host here, each hypervisor on a core of its own, and report")
    local.add_argument("plan", type=folder)

    reporting = steps.add_parser("report", help="print a line of JSON for each load")
    reporting.add_argument("plan", type=folder)
    reporting.add_argument("results", type=folder, help="a folder with every host's results below it")

    sending = steps.add_parser("traffic", help="send real packets under both systems in turn, with Debian's OVN; needs root and no plan")
    sending.add_argument("measures", nargs="+", choices=traffic.MEASURES)
    sending.add_argument("--kernel", action="store_true", help="on the kernel's datapath, in QEMU")
    sending.add_argument("--rounds", type=int, default=3)
    sending.add_argument("--base-port", type=int, default=8400)
    return parser.parse_args()


def run_locally(run):
    cores, count = sorted(os.sched_getaffinity(0)), len(run.hypervisors)
    if len(cores) <= count:
        sys.exit(f"{count} hypervisors need more than {len(cores)} cores")
    own = {name: [core] for name, core in zip(run.hypervisors, cores)}
    hosts = [subprocess.Popen(["taskset", "-c", ",".join(map(str, own.get(name, cores[count:]))), sys.executable,
                               sys.argv[0], "host", run.folder, "--host", name, "--scratch", run.folder / name,
                               "--results", run.folder / "results"]) for name in run.hosts]
    try:
        if any(os.wait()[1] for _ in hosts):
            sys.exit("a host failed")
    finally:
        for host in hosts:
            host.terminate()
    report.show(run, run.folder / "results")


def main():
    args = arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if args.step == "plan":
        return SYSTEMS[args.system](plan.make(args)).prepare()
    if args.step == "traffic":
        return traffic.run(args.measures, args.kernel, args.rounds, args.base_port)
    run = plan.Plan(args.plan)
    match args.step:
        case "local":
            run_locally(run)
        case "report":
            report.show(run, args.results)
        case "host":
            with Host(run, args) as host:
                host.save(ROLES[run.role(args.host)](host, SYSTEMS[run.system](run)))


main()
