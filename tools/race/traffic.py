"""What each system's rules cost real packets. The systems take turns, and each result is a line of JSON."""
import contextlib
import json
import re
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

from lab import BALANCER, BALANCER_FLOATING, FAR, FLOATING, GUESTS, HOSTS, Lab
from lab_ovn import OvnLab
from lab_tern import TernLab

Result = dict[str, Any]
CLIENTS = 2000
CHANGES_A_SECOND = 100
PASSING_PORTS = 50


class Path(NamedTuple):
    caller: str
    target: str


PATHS = {
    "switched": Path("client", GUESTS["server"].ip),
    "routed": Path("client", GUESTS["routed"].ip),
    "balanced": Path("client", BALANCER),
    "floating": Path("outside", FLOATING),
    "source-nat": Path("client", FAR),
    "balanced-outside": Path("outside", BALANCER_FLOATING),
}


def change_ports(lab: Lab, seconds: int) -> None:
    start = time.monotonic()
    for n in range(CHANGES_A_SECOND * seconds):
        time.sleep(max(0, start + n / CHANGES_A_SECOND - time.monotonic()))
        turn, port = divmod(n, PASSING_PORTS)
        lab.change_port("other", f"passing-{port}", None if turn % 2 else f"10.0.2.{100 + port}")


def neighbours(lab: Lab) -> Iterator[Result]:
    """Outside clients each send a datagram a second to a floating IP, while another tenant's ports come and go."""
    seconds = 10
    lab.forget()
    lab.call("outside", "talk", FLOATING, FAR, CLIENTS, CLIENTS, 2)
    flows, before, start = sum(len(lab.cached_flows(host)) for host in HOSTS), lab.switch_seconds("revalidator"), time.monotonic()
    with ThreadPoolExecutor() as pool:
        changes = pool.submit(change_ports, lab, seconds)
        result = lab.call("outside", "talk", FLOATING, FAR, CLIENTS, CLIENTS, seconds)
        changes.result()
    took = time.monotonic() - start
    yield {"cached_flows": flows, **result, "changes_a_second": round(CHANGES_A_SECOND * seconds / took),
           "revalidator_cores": round((lab.switch_seconds("revalidator") - before) / took, 3)}


def connections(lab: Lab) -> Iterator[Result]:
    """Each run begins with an empty cache, and each connection has a new address outside."""
    for name in "floating", "source-nat", "balanced-outside":
        path = PATHS[name]
        ends = [path.target, 1, FAR, 60000] if path.caller == "outside" else [path.target, 60000, "0.0.0.0", 1]
        lab.forget()
        before = lab.switch_seconds()
        result = lab.call(path.caller, "tcp", *ends, 25000, 5 if lab.kernel else 2, 8)
        yield {"path": name, **result, "switch_us": round((lab.switch_seconds() - before) / max(1, result["done"]) * 1e6),
               "cached_flows": sum(len(lab.cached_flows(host)) for host in HOSTS)}


def tables(lab: Lab) -> Iterator[Result]:
    """How many tables all switches consult to translate a packet of an open connection."""
    round_trips = 2000
    for name, path in PATHS.items():
        before = lab.lookups()
        lab.call(path.caller, "long", path.target, round_trips)
        yield {"path": name, "tables": round((lab.lookups() - before) / (2 * round_trips))}


def refusals(lab: Lab, host: str) -> Iterator[str]:
    """What the translator to tc said of each busy flow: nothing if it accepted it.

    It tests last whether the kernel shares recirculation with tc, which Debian's does not.
    """
    busy = {re.search(r"ufid:[\w-]+", flow)[0] for flow in lab.cached_flows(host, "-m") if int(re.search(r"packets:(\d+)", flow)[1]) > 40}
    last: dict[str, str] = {}
    waiting: dict[str, list[str]] = {}
    log = lab.shell(host, "grep -a handler $OVS_RUNDIR/ovs.log; true")
    for module, thread, text in re.findall(r"\|(\w+)\((handler\d+)\)\|\w+\|(.*)", log):
        if module == "netdev_offload_tc":
            last[thread] = "" if "recirc_id sharing" in text else text
        elif "failed to offload" in text:
            waiting.setdefault(thread, []).append(last.pop(thread, "no reason"))
        elif "put[" in text and waiting.get(thread):
            verdict, flow = waiting[thread].pop(0), re.search(r"ufid:[\w-]+", text)[0]
            if flow in busy:
                busy.remove(flow)
                yield verdict
    yield from ("not in the log" for _ in busy)


def offload(lab: Lab) -> Iterator[Result]:
    for host in HOSTS:
        lab.control(host, "vlog/disable-rate-limit")
        lab.control(host, "vlog/set", "netdev_offload_tc:console:dbg", "dpif_netlink:console:dbg", "dpif:console:dbg")
    for name, path in PATHS.items():
        lab.forget()
        for host in HOSTS:
            lab.shell(host, ": >$OVS_RUNDIR/ovs.log")
        lab.call(path.caller, "long", path.target, 60)
        verdicts = [verdict for host in HOSTS for verdict in refusals(lab, host)]
        yield {"path": name, "accepted": verdicts.count(""), "refused": [verdict for verdict in verdicts if verdict]}


MEASURES: dict[str, Callable[[Lab], Iterator[Result]]] = {each.__name__: each for each in (neighbours, connections, tables, offload)}


def run(measures: list[str], kernel: bool, rounds: int, base_port: int) -> None:
    if "neighbours" in measures and kernel:
        raise SystemExit("'neighbours' needs the datapath in user space")
    if "offload" in measures and not (kernel and len(measures) == 1):
        raise SystemExit("'offload' needs --kernel, and a run of its own")
    with contextlib.ExitStack() as stack:
        labs = [stack.enter_context(contextlib.closing(system(kernel, base_port + 100 * n, "offload" in measures)))
                for n, system in enumerate([TernLab, OvnLab])]
        with ThreadPoolExecutor() as pool:
            list(pool.map(Lab.build, labs))
            if kernel and "connections" in measures:
                list(pool.map(Lab.settle, labs))
        for measure in measures:
            for _ in range(rounds):
                for lab in labs:
                    for result in MEASURES[measure](lab):
                        print(json.dumps({"system": lab.name, "measure": measure, **result}), flush=True)
