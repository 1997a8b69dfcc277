#!/usr/bin/env python3
"""Times installs on real Open vSwitch, under a workload that OVN can be given too.

Starts a cluster and N instances of Open vSwitch, loads 15 ports a switch, and then sends changes
at each rate in turn, in an open loop. A change is timed from when it was due until its
wait=installed answer arrives, so the time includes the confirmation's way back. Interfaces are
plugged into the switches as ports come and go. No packets are sent. Prints JSON lines.

    taskset -c 0-15 tools/ovs-bench.py /tmp/run --switches 200 --rates 50 200 1000
"""

import argparse
import asyncio
import collections
import itertools
import json
import math
import os
import random
import signal
import subprocess
import time
import uuid
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

ROOT = Path(__file__).resolve().parent.parent
PORTS_PER_SWITCH, PORTS_PER_TENANT, PORTS_PER_SUBNET, SUBNET_ROOM = 15, 20, 100, 240
ZIPF_EXPONENT, WIDEST_SHARE = 0.8, 0.2
MIX = {"add_port": 30, "delete_port": 30, "move_port": 20, "toggle_rule": 18, "renumber": 2}
BASE_RULES = [{"direction": "egress"}, {"direction": "ingress", "remote_group": "all"},
              {"direction": "ingress", "protocol": "tcp", "port_min": 443, "port_max": 443}]
MOST_REQUESTS = 1500


def report(phase, **values):
    print(json.dumps({"phase": phase, **values}), flush=True)


class Switch:
    """One Open vSwitch, and the hypervisor's connection to its database."""

    def __init__(self, number, folder, port):
        self.name, self.port, self.ofports = f"hv-{number}", port, itertools.count(1)
        self.folder, self.rows, self.database = folder / self.name, {}, None
        self.datapath, self.ip = f"{number + 1:016x}", f"100.64.{number // 250}.{number % 250 + 1}"
        self.folder.mkdir(parents=True)
        with open(self.folder / "ovs.log", "w") as log:
            self.process = subprocess.Popen(
                ["nice", "-n", "15", ROOT / "packaging/release/libexec/ovs-switch", self.folder,
                 f"ptcp:{port}:127.0.0.1", self.datapath, "", self.ip, "", "--pidfile",
                 "--enable-dummy=system", "--disable-system", "--disable-system-route"],
                stdout=log, stderr=log)

    def put(self):
        return {"op": "put", "kind": "switch", "name": self.name, "tunnel_ip": self.ip,
                "address": f"tcp:127.0.0.1:{self.port}", "datapath_id": self.datapath}

    async def connect(self):
        self.database, _ = await asyncio.get_running_loop().create_unix_connection(
            DatabaseReplies, self.folder / "db.sock")
        self.transact({"op": "mutate", "table": "Open_vSwitch", "where": [], "mutations": [
            ["other_config", "insert", ["map", [["stats-update-interval", "3600000"]]]]]})

    def transact(self, *ops):
        request = {"id": 0, "method": "transact", "params": ["Open_vSwitch", *ops]}
        self.database.write(json.dumps(request).encode())

    @staticmethod
    def edit_bridge(how, row):
        return {"op": "mutate", "table": "Bridge", "where": [["name", "==", "br-int"]],
                "mutations": [["ports", how, ["uuid", row]]]}

    def plug(self, ofport):
        name, row = f"vm{ofport}", self.rows.setdefault(ofport, str(uuid.uuid4()))
        self.transact(
            {"op": "insert", "table": "Interface", "uuid-name": "new",
             "row": {"name": name, "type": "dummy", "ofport_request": ofport}},
            {"op": "insert", "table": "Port", "uuid": row,
             "row": {"name": name, "interfaces": ["named-uuid", "new"]}},
            self.edit_bridge("insert", row))

    def unplug(self, ofport):
        self.transact(self.edit_bridge("delete", self.rows.pop(ofport)))

    def rule_count(self):
        reply = subprocess.check_output(["ovs-ofctl", "-O", "OpenFlow15", "dump-aggregate",
                                         f"unix:{self.folder}/br-int.mgmt"], text=True)
        return int(reply.split("flow_count=")[1])


class DatabaseReplies(asyncio.Protocol):
    def data_received(self, data):
        if b'"error":"' in data:
            raise SystemExit(f"a switch's database refused an edit: {data}")


@dataclass(eq=False)
class Tenant:
    name: str
    homes: list
    has_extra_rule: bool = False

    def op(self, op, kind, name, **fields):
        return {"op": op, "kind": kind, "tenant": self.name, "name": name, **fields}


@dataclass(eq=False)
class Subnet:
    tenant: Tenant
    index: int
    size: int = 0
    moves: int = 0

    def put(self):
        name, cidr = f"s{self.index}", f"10.{self.moves % 256}.{self.index}.0/24"
        return self.tenant.op("put", "subnet", name, network=name, router="r", cidr=cidr)


@dataclass(eq=False)
class Port:
    name: str
    subnet: Subnet
    switch: Switch = None
    ofport: int = 0
    busy: bool = False  # A change to it is on its way, and a second one could overtake that.

    def bind(self, switch):
        self.switch, self.ofport = switch, next(switch.ofports)
        switch.plug(self.ofport)
        return {"switch": switch.name, "ofport": self.ofport}


@dataclass
class Workload:
    """Each kind of change returns its operation, and the port that it occupies if any."""
    switches: list
    rng: random.Random
    ports: list = field(default_factory=list)
    serial: itertools.count = field(default_factory=itertools.count)

    def tenants(self):
        """Yields each tenant's operations. Sizes are Zipf; ports go to the emptiest switches."""
        total = PORTS_PER_SWITCH * len(self.switches)
        weights = [rank ** -ZIPF_EXPONENT for rank in range(1, total // PORTS_PER_TENANT + 1)]
        sizes = [int(total * weight / sum(weights)) for weight in weights]
        spare, load = total - sum(sizes), collections.Counter()
        span = max(2, round(WIDEST_SHARE * len(self.switches)))
        for rank, size in enumerate(sizes):
            size += rank < spare
            emptiest = sorted(self.switches, key=lambda s: (load[s], self.rng.random()))[:span]
            tenant = Tenant(f"t{rank}", emptiest if size >= span else self.switches)
            subnets = [Subnet(tenant, i) for i in range(math.ceil(size / PORTS_PER_SUBNET))]
            ops = [{"op": "put", "kind": "tenant", "name": tenant.name},
                   tenant.op("put", "router", "r"),
                   tenant.op("put", "security_group", "all", rules=BASE_RULES)]
            for subnet in subnets:
                ops += [tenant.op("put", "network", f"s{subnet.index}"), subnet.put()]
            for subnet in itertools.islice(itertools.cycle(subnets), size):
                switch = min(emptiest, key=load.__getitem__)
                load[switch] += 1
                ops.append(self.create(subnet, switch)[0])
            yield ops

    def pick(self, fits=lambda port: True):
        """Any port, so that a tenant changes in proportion to its size."""
        for _ in range(100_000):
            port = self.rng.choice(self.ports)
            if fits(port):
                return port
        raise SystemExit("every port has a change on its way: the rate is far too high")

    def create(self, subnet, switch):
        port = Port(f"p{next(self.serial)}", subnet)
        self.ports.append(port)
        subnet.size += 1
        return subnet.tenant.op("put", "port", port.name, subnet=f"s{subnet.index}",
                                security_groups=["all"], **port.bind(switch)), port

    def add_port(self):
        subnet = self.pick(lambda port: port.subnet.size < SUBNET_ROOM).subnet
        return self.create(subnet, self.rng.choice(subnet.tenant.homes))

    def delete_port(self):
        port = self.pick(lambda port: not port.busy and port.subnet.size > 2)
        self.ports.remove(port)
        port.subnet.size -= 1
        port.switch.unplug(port.ofport)
        return port.subnet.tenant.op("delete", "port", port.name), port

    def move_port(self):
        port = self.pick(lambda port: not port.busy)
        tenant = port.subnet.tenant
        port.switch.unplug(port.ofport)
        target = self.rng.choice([each for each in tenant.homes if each is not port.switch])
        return tenant.op("patch", "port", port.name, **port.bind(target)), port

    def toggle_rule(self):
        tenant, number = self.pick().subnet.tenant, 1024 + next(self.serial) % 60_000
        tenant.has_extra_rule ^= True
        extra = [{**BASE_RULES[-1], "port_min": number, "port_max": number}] * tenant.has_extra_rule
        return tenant.op("put", "security_group", "all", rules=BASE_RULES + extra), None

    def renumber(self):
        subnet = self.pick().subnet
        subnet.moves += 1
        return subnet.put(), None


class Api:
    """Posts changes over kept connections, to each input controller in turn."""

    def __init__(self, cluster):
        self.servers = itertools.cycle(map(urlsplit, cluster["api"]))
        self.token, self.idle, self.refusals = cluster["token"], collections.deque(), 0
        self.room = asyncio.Semaphore(MOST_REQUESTS)

    async def connection(self):
        while self.idle:
            reader, writer = self.idle.pop()
            if not reader.at_eof():
                return reader, writer
        server = next(self.servers)
        return await asyncio.open_connection(server.hostname, server.port)

    async def post(self, body):
        reader, writer = await self.connection()
        writer.write(f"POST /v1/changes?wait=installed&timeout=60s HTTP/1.1\r\nHost: tern\r\n"
                     f"Authorization: Bearer {self.token}\r\nContent-Type: application/json\r\n"
                     f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        answer = await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
        self.idle.append((reader, writer))
        return int(head.split()[1]), json.loads(answer)

    async def install(self, ops):
        async with self.room:
            while True:
                status, answer = await self.post(json.dumps({"ops": ops}))
                if status == 200 and answer["installed"]:
                    return
                if status not in (429, 503):
                    raise RuntimeError(f"not installed: {status} {answer}")
                self.refusals += 1
                await asyncio.sleep(0.05)


def cpu_seconds(pids):
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def summary(seconds):
    ordered = sorted(seconds)
    ranks = {"p50_ms": 0.5, "p99_ms": 0.99, "max_ms": 1}
    return {"n": len(seconds), **{name: round(1000 * ordered[math.ceil(share * len(ordered)) - 1], 1)
                                  for name, share in ranks.items() if ordered}}


async def open_loop(api, work, rate, seconds, pids):
    times = collections.defaultdict(list)

    async def send(kind, op, port, due):
        await api.install([op])
        times[kind].append(time.monotonic() - due)
        if port:
            port.busy = False

    cpu_before, api.refusals = {role: cpu_seconds(each) for role, each in pids.items()}, 0
    start = due = time.monotonic()
    async with asyncio.TaskGroup() as sending:
        while due < start + seconds:
            await asyncio.sleep(max(0, due - time.monotonic()))
            now = min(time.monotonic(), start + seconds)
            while due <= now:
                kind, = work.rng.choices(list(MIX), MIX.values())
                op, port = getattr(work, kind)()
                if port:
                    port.busy = True
                sending.create_task(send(kind, op, port, due))
                due += work.rng.expovariate(rate)
    elapsed = time.monotonic() - start
    return {"rate": rate, "all": summary(sum(times.values(), [])),
            "add_port": summary(times["add_port"]), "renumber": summary(times["renumber"]),
            "refusals": api.refusals, "load_average": round(os.getloadavg()[0], 1),
            "cores": {role: round((cpu_seconds(each) - cpu_before[role]) / elapsed, 2)
                      for role, each in pids.items()}}


async def measure(args, switches):
    cluster = json.loads((args.folder / "cluster.json").read_text())
    pids = collections.defaultdict(list, harness=[os.getpid()])
    for node in cluster["nodes"]:
        pids[node["role"]].append(node["pid"])
    pids["vswitchd"] = [switch.process.pid for switch in switches]
    api, work = Api(cluster), Workload(switches, random.Random(args.seed))
    await api.install([switch.put() for switch in switches])
    for switch in switches:
        await switch.connect()
    ops = sum(work.tenants(), [])
    await asyncio.sleep(3)  # The interfaces are plugged before the clock starts.
    start = time.monotonic()
    await api.install(ops)
    report("cold", seconds=round(time.monotonic() - start, 2), ports=len(work.ports),
           rules=sum(switch.rule_count() for switch in switches))
    if args.warm_up:
        report("warm-up", **await open_loop(api, work, args.warm_up, args.seconds, pids))
    for rate in args.rates:
        report("load", **await open_loop(api, work, rate, args.seconds, pids))


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=lambda text: Path(text).resolve(), help="a new folder")
    parser.add_argument("--switches", type=int, default=50)
    parser.add_argument("--rates", type=int, nargs="+", default=[10, 50, 200, 1000])
    parser.add_argument("--seconds", type=float, default=20, help="at each rate")
    parser.add_argument("--warm-up", type=int, default=0, help="a rate to run at first")
    parser.add_argument("--base-port", type=int, default=24000)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    args.folder.mkdir()
    tern, switches = ROOT / "tern", []
    try:
        for number in range(args.switches):
            switches.append(Switch(number, args.folder / "ovs", args.base_port + 400 + number))
        subprocess.run([tern, "up", "--dir", args.folder, "--switches=0",
                        f"--base-port={args.base_port}"], check=True, stdout=subprocess.DEVNULL)
        asyncio.run(measure(args, switches))
    finally:
        for switch in switches:
            switch.process.kill()
        subprocess.run([tern, "down", "--dir", args.folder], stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
