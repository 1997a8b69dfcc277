"""Runs a load test on several machines, checks it, and reports its times.

Make a plan, and copy its folder to every host. Then run each of the steps start, load, finish,
check and stop on all hosts at once, by any means. A host does its own share of a step, and returns when the
next step may begin. Gather the hosts' results folders for the report.
"""
import argparse
import socket
import sys
from pathlib import Path

import check
import faults
import floor
import plan
import report
import watch
from host import Host

TERN = Path(__file__).resolve().parents[2] / "target/tern/bin/tern"
HOST_STEPS = {
    "start": "start this host's controller or switches; also after a crash",
    "load": "start 'tern load' with the options after --, and return when it begins to measure",
    "profile": "record this host's controller with JFR, into its results",
    "crash": "kill all that this host runs",
    "replace": "put a new host in the place of a lost logical or chassis controller's",
    "finish": "wait for the load to end, and save its times and its record",
    "check": "do this host's share of the check, with the options after --; Tern may be stopped by then",
    "floor": "run the floor on these hosts, with its client's options after --; only while Tern is stopped",
    "stop": "stop all that this host runs, and delete its data",
    "watch": "sample this host and its round trips until stopped; start runs this",
}


def arguments():
    parser = argparse.ArgumentParser(prog="tools/fleet", description=__doc__)
    steps = parser.add_subparsers(dest="step", required=True)

    making = steps.add_parser("plan", help="give each host a role, and make the cluster's files")
    making.add_argument("--generators", type=int, default=1)
    making.add_argument("--logical", type=int, default=3)
    making.add_argument("--chassis", type=int, default=8)
    making.add_argument("--switches", type=int, help="default: those of the shape; the load is scaled to them")
    making.add_argument("--shape", choices=plan.SWITCHES_AT_SCALE_1, default="site")
    making.add_argument("--zones", type=int, default=0, help="host i of each role but generators is in zone-K, K = i mod ZONES")
    making.add_argument("--shared-rules", action="store_true", help="a host's switches hold each rule once, as a giant tenant needs")
    making.add_argument("--base-port", type=int, default=8400)
    making.add_argument("hosts", nargs="+", help="3 inputs, generators, logical, chassis, then hosts of switches")

    for name, text in HOST_STEPS.items():
        step = steps.add_parser(name, help=text)
        step.add_argument("--host", default=socket.gethostname(), help="this host, as the plan names it")
        step.add_argument("--only", metavar="WORD,...", help="skip this host, unless a word is its role, zone or node")
        step.add_argument("--data", type=Path, default="fleet-data", help="an input controller's disk")
        step.add_argument("--scratch", type=Path, default="fleet-scratch", help="for switch logs and records")
        step.add_argument("--results", type=Path, default="fleet-results")
    for name in ("load", "floor", "check"):
        steps.choices[name].add_argument("options", nargs="*")
    steps.choices["profile"].add_argument("--seconds", type=int, default=20)
    steps.choices["replace"].add_argument("old")
    steps.choices["replace"].add_argument("new")
    steps.choices["finish"].add_argument("--now", action="store_true", help="end the load first")
    steps.choices["stop"].add_argument("--keep", action="store_true", help="keep the data, for a later check")

    reporting = steps.add_parser("report", help="print times, CPU and memory, and the joined check")
    reporting.add_argument("--window", action="append", default=[], metavar="FROM:TO",
                           help="seconds since measuring began; default: the whole run")
    reporting.add_argument("--fault", action="append", default=[], metavar="FROM:BACK:TO",
                           help="when a fault began, when it was undone, and until when nothing else happened")
    reporting.add_argument("gathered", type=Path, help="a folder with every host's results below it")

    for name, step in steps.choices.items():
        step.add_argument("--tern", type=Path, default=TERN)
        if name != "report":
            step.add_argument("--plan", type=Path, default="fleet-plan", help="the plan's folder")
    return parser.parse_args()


def main():
    args = arguments()
    if getattr(args, "only", None):
        host = Host(args)
        if not {host.role, host.name, host.plan.zones.get(args.host)} & set(args.only.split(",")):
            return None
    match args.step:
        case "plan":
            return plan.make(args)
        case "report":
            return report.show(args)
        case "floor":
            return floor.run(Host(args))
        case "crash":
            return faults.crash(Host(args))
        case "replace":
            return faults.replace(args)
        case "finish":
            return check.finish(Host(args))
        case "check":
            return check.run(Host(args))
        case "watch":
            return watch.run(Host(args))
        case step:
            return getattr(Host(args), step)()


sys.exit(main())
