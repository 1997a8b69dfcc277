#!/usr/bin/env python3
"""Times installs on many real Open vSwitch that share this machine and carry packets.

Starts a cluster and N instances of Open vSwitch, loads 15 ports a switch, and then sends changes
at each rate in turn, in an open loop. A change is timed from when it was due until its
wait=installed answer arrives, so the time includes the confirmation's way back. Interfaces are
plugged into the switches as ports come and go: by label, or by number for a release up to 0.2.0.
An added port is also timed until it is up. Guests keep flows alive in each datapath, which every
change must revalidate. Prints JSON lines, with the cores that each kind of process used.

    tools/ovs-bench.py /tmp/run --switches 200 --warm-up 400 --rates 100 400 [--release FOLDER]
"""

import argparse
import asyncio
import collections
import contextlib
import itertools
import json
import math
import os
import random
import re
import signal
import subprocess
import time
import urllib.request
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
PACKET_PERIOD = 5
DATABASE_ABOVE = 32  # Up to release 0.3.0, a switch's database listens so many ports above OpenFlow.


def report(phase, **values):
    print(json.dumps({"phase": phase, **values}), flush=True)


class Switch:
    """One Open vSwitch, and the hypervisor's connection to its database."""

    def __init__(self, release, number, folder, base_port):
        self.name, self.ofports = f"hv-{number}", itertools.count(1)
        self.port = port = base_port + number // DATABASE_ABOVE * DATABASE_ABOVE + number
        self.labels = (release / "bin/tern-attach").exists()
        self.folder, self.rows, self.database, self.control = folder / self.name, {}, None, None
        self.datapath, self.ip = f"{number + 1:016x}", f"100.64.{number // 250}.{number % 250 + 1}"
        self.folder.mkdir(parents=True)
        with open(self.folder / "ovs.log", "w") as log:
            self.process = subprocess.Popen(
                ["nice", "-n", "15", release / "libexec/ovs-switch", self.folder,
                 f"ptcp:{port}:127.0.0.1", self.datapath, "", self.ip, "", "--pidfile",
                 "--enable-dummy=system", "--disable-system", "--disable-system-route"],
                stdout=log, stderr=log)

    def put(self):
        database = {"ovsdb": f"tcp:127.0.0.1:{self.port + DATABASE_ABOVE}"} if self.labels else {}
        return {"op": "put", "kind": "switch", "name": self.name, "tunnel_ip": self.ip, **database,
                "address": f"tcp:127.0.0.1:{self.port}", "datapath_id": self.datapath}

    async def listening(self):
        while self.process.poll() is None:
            with contextlib.suppress(ConnectionRefusedError):
                return (await asyncio.open_connection("127.0.0.1", self.port))[1].close()
            await asyncio.sleep(0.1)
        raise SystemExit(f"a switch has ended: see {self.folder}/ovs.log")

    async def connect(self):
        dial = asyncio.get_running_loop().create_unix_connection
        self.database, _ = await dial(Replies, self.folder / "db.sock")
        self.control, _ = await dial(Replies, self.folder / f"ovs-vswitchd.{self.process.pid}.ctl")
        self.transact({"op": "mutate", "table": "Open_vSwitch", "where": [], "mutations": [
            ["other_config", "insert", ["map", [["stats-update-interval", "3600000"]]]]]})

    def transact(self, *ops):
        request = {"id": 0, "method": "transact", "params": ["Open_vSwitch", *ops]}
        self.database.write(json.dumps(request).encode())

    @staticmethod
    def edit_bridge(how, row):
        return {"op": "mutate", "table": "Bridge", "where": [["name", "==", "br-int"]],
                "mutations": [["ports", how, ["uuid", row]]]}

    def plug(self, ofport, label):
        """Returns the fields that bind a port to the new interface."""
        name, row = f"vm{ofport}", self.rows.setdefault(ofport, str(uuid.uuid4()))
        known_by = ({"external_ids": ["map", [["iface-id", label]]]} if self.labels
                    else {"ofport_request": ofport})
        self.transact(
            {"op": "insert", "table": "Interface", "uuid-name": "new",
             "row": {"name": name, "type": "dummy", **known_by}},
            {"op": "insert", "table": "Port", "uuid": row,
             "row": {"name": name, "interfaces": ["named-uuid", "new"]}},
            self.edit_bridge("insert", row))
        return {"switch": self.name, **({"iface_id": label} if self.labels else {"ofport": ofport})}

    def receive(self, ofport, packet):
        request = {"id": 0, "method": "netdev-dummy/receive", "params": [f"vm{ofport}", packet]}
        self.control.write(json.dumps(request).encode())

    def unplug(self, ofport):
        self.transact(self.edit_bridge("delete", self.rows.pop(ofport)))

    def rule_count(self):
        reply = subprocess.check_output(["ovs-ofctl", "-O", "OpenFlow15", "dump-aggregate",
                                         f"unix:{self.folder}/br-int.mgmt"], text=True)
        return int(reply.split("flow_count=")[1])


class Replies(asyncio.Protocol):
    def data_received(self, data):
        if b'"error":"' in data and b"no such dummy netdev" not in data:  # Just unplugged.
            raise SystemExit(f"a switch refused a request: {data}")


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
        return switch.plug(self.ofport, self.name)

    def path(self):
        return f"/v1/tenants/{self.subnet.tenant.name}/ports/{self.name}"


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

    async def call(self, request, body=""):
        reader, writer = await self.connection()
        writer.write(f"{request} HTTP/1.1\r\nHost: tern\r\n"
                     f"Authorization: Bearer {self.token}\r\nContent-Type: application/json\r\n"
                     f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        answer = await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
        self.idle.append((reader, writer))
        return int(head.split()[1]), json.loads(answer)

    async def install(self, ops):
        async with self.room:
            while True:
                status, answer = await self.call("POST /v1/changes?wait=installed&timeout=60s",
                                                 json.dumps({"ops": ops}))
                if status == 200 and answer["installed"]:
                    return
                if status not in (429, 503):
                    raise RuntimeError(f"not installed: {status} {answer}")
                self.refusals += 1
                await asyncio.sleep(0.05)


class Guests:
    """Each port sends a datagram to a neighbour in turn. A datapath keeps its flow for 10 s."""

    def __init__(self, api, work):
        self.api, self.work = api, work

    async def run(self, period):
        while True:
            subnets = collections.defaultdict(list)
            for port in self.work.ports:
                subnets[port.subnet].append(port)
            for subnet, ports in subnets.items():
                began = time.monotonic()
                await self.send(subnet.tenant, ports)
                share = period * len(ports) / len(self.work.ports)
                await asyncio.sleep(share - (time.monotonic() - began))

    async def send(self, tenant, ports):
        _, page = await self.api.call(f"GET /v1/tenants/{tenant.name}/ports")
        saved = {item["name"]: item for item in page["items"]}
        ports = [port for port in ports if port.name in saved]
        for port, peer in zip(ports, ports[1:] + ports[:1]):
            source, target = saved[port.name], saved[peer.name]
            port.switch.receive(
                port.ofport, f"eth(src={source['mac']},dst={target['mac']}),eth_type(0x0800),"
                f"ipv4(src={source['ip']},dst={target['ip']},proto=17,tos=0,ttl=64,frag=no),"
                "udp(src=5000,dst=5000)")
            await asyncio.sleep(0.001)


class Meter:
    """Counts CPU seconds by kind of process, with ended children's, and the bundles sent."""
    HELPERS = ("ovsdb-server", "tern-guard", "tern-upkeep", "java")

    def __init__(self, nodes, switches):
        self.nodes, self.switches = nodes, switches

    def cpu(self):
        seconds = collections.Counter(harness=time.process_time())
        for node in self.nodes:
            self.count(seconds, node["pid"], node["role"])
        for switch in self.switches:
            self.count(seconds, switch.process.pid, "ovs-vswitchd")
        return seconds

    def count(self, seconds, pid, kind):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name, _, fields = Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(")")
            if name in self.HELPERS and kind in (*self.HELPERS, "ovs-vswitchd"):
                kind = "agent" if name == "java" else name
            seconds[kind] += sum(map(int, fields.split()[11:15])) / os.sysconf("SC_CLK_TCK")
            for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
                self.count(seconds, child, kind)

    def bundles(self):
        counts = collections.Counter()
        for node in self.nodes:
            if node["role"] == "chassis":
                with urllib.request.urlopen(f"http://127.0.0.1:{node['port']}/metrics") as page:
                    for name, value in re.findall(r"^tern_chassis_(bundles|barriers)_total\S* (\S+)",
                                                  page.read().decode(), re.MULTILINE):
                        counts[name] += round(float(value))
        return counts


def summary(seconds):
    ordered = sorted(seconds)
    ranks = {"p50_ms": 0.5, "p99_ms": 0.99, "max_ms": 1}
    return {"n": len(seconds), **{name: round(1000 * ordered[math.ceil(share * len(ordered)) - 1], 1)
                                  for name, share in ranks.items() if ordered}}


async def open_loop(api, work, rate, seconds, meter):
    times, until_up = collections.defaultdict(list), []

    async def send(kind, op, port, due):
        await api.install([op])
        times[kind].append(time.monotonic() - due)
        if kind == "add_port" and port.switch.labels:
            _, answer = await api.call(f"GET {port.path()}?wait=up&timeout=60s")
            if not answer.get("up"):
                raise RuntimeError(f"not up: {answer}")
            until_up.append(time.monotonic() - due)
        if port:
            port.busy = False

    bundles_before, cpu_before, api.refusals = meter.bundles(), meter.cpu(), 0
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
            "up": summary(until_up), "refusals": api.refusals,
            "load_average": round(os.getloadavg()[0], 1),
            "cores": {kind: round((used - cpu_before[kind]) / elapsed, 2)
                      for kind, used in meter.cpu().items()},
            **(meter.bundles() - bundles_before)}


async def measure(args, switches):
    cluster = json.loads((args.folder / "cluster.json").read_text())
    meter = Meter(cluster["nodes"], switches)
    api, work = Api(cluster), Workload(switches, random.Random(args.seed))
    for switch in switches:
        await switch.listening()
    await api.install([switch.put() for switch in switches])
    for switch in switches:
        await switch.connect()
    ops = sum(work.tenants(), [])
    await asyncio.sleep(3)  # The interfaces are plugged before the clock starts.
    start = time.monotonic()
    await api.install(ops)
    report("cold", seconds=round(time.monotonic() - start, 2), ports=len(work.ports),
           rules=sum(switch.rule_count() for switch in switches))
    async with asyncio.TaskGroup() as background:
        traffic = background.create_task(Guests(api, work).run(PACKET_PERIOD))
        if args.warm_up:
            report("warm-up", **await open_loop(api, work, args.warm_up, args.seconds, meter))
        for rate in args.rates:
            report("load", **await open_loop(api, work, rate, args.seconds, meter))
        traffic.cancel()


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=lambda text: Path(text).resolve(), help="a new folder")
    parser.add_argument("--release", type=lambda text: Path(text).resolve(),
                        default=ROOT / "target/tern", help="unpacked; default: that of tools/build")
    parser.add_argument("--switches", type=int, default=50)
    parser.add_argument("--rates", type=int, nargs="+", default=[10, 50, 200, 1000])
    parser.add_argument("--seconds", type=float, default=20, help="at each rate")
    parser.add_argument("--warm-up", type=int, default=0, help="a rate to run at first")
    parser.add_argument("--base-port", type=int, default=24000)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    args.folder.mkdir()
    tern, switches = args.release / "bin/tern", []
    try:
        for number in range(args.switches):
            switches.append(Switch(args.release, number, args.folder / "ovs", args.base_port + 400))
        subprocess.run([tern, "up", "--dir", args.folder, "--switches=0",
                        f"--base-port={args.base_port}"], check=True, stdout=subprocess.DEVNULL)
        asyncio.run(measure(args, switches))
    finally:
        for switch in switches:
            switch.process.kill()
        subprocess.run([tern, "down", "--dir", args.folder], stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
