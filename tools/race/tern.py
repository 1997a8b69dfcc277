"""Tern's side: its processes with default settings, the changes as requests, and how to read its rules."""
import asyncio
import collections
import contextlib
import itertools
import json
import re
import socket
import subprocess
import time
import urllib.request
from urllib.parse import urlsplit

from plan import switch_name, tunnel_ip

OPENFLOW_OFFSET = 25
MOST_REQUESTS = 1500
RETRY_SECONDS = 0.02


def datapath_id(number):
    return f"{number + 1:016x}"


class Tern:
    OUTPUT_TABLES = 24, 241  # DELIVER and TO_INTERFACE.

    def __init__(self, plan):
        self.plan, self.bin = plan, plan.release / "bin"

    def prepare(self):
        hosts = ",".join(self.plan.centrals)
        subprocess.run([self.bin / "tern", "init", "--dir", self.plan.folder, "--plaintext", f"--base-port={self.plan.base_port}",
                        "--inputs", hosts, "--logical", hosts, "--chassis", hosts], check=True, stdout=subprocess.DEVNULL)

    def access(self):
        return json.loads((self.plan.folder / "cluster.json").read_text())

    def start_central(self, host, index):
        for layer, options in (("input", ["--data", "data", "--found"]), ("logical", []), ("chassis", [])):
            host.spawn(layer, self.bin / "tern", layer, "--cluster", self.plan.folder / "deployment.json",
                       "--name", f"{layer}-{index}", *options)

    def start_agent(self, host, number):
        host.spawn("agent", self.bin / "tern-agent", "run", "br-int", host.scratch)
        host.call("timeout", "60", "sh", "-c", "until test -s tern-agent-br-int.pid; do sleep 0.1; done")
        # The switches have no wire to probe, and metadata and names need a real device.
        host.call("ovs-vsctl", "set", "bridge", "br-int", "external_ids:tern-probes=off", "external_ids:tern-services=off")
        host.call(self.bin / "tern-attach", "--no-tls", "--datapath-id", datapath_id(number), "--listen", host.ip,
                  "--openflow-port", self.plan.base_port + OPENFLOW_OFFSET)

    def leader(self):
        access = self.access()
        request = urllib.request.Request(f"{access['api'][0]}/v1/status", headers={"Authorization": f"Bearer {access['token']}"})
        with urllib.request.urlopen(request) as answer:
            return int(json.load(answer)["leader"].removeprefix("input-"))

    def leading_job(self, host):
        return "input" if self.plan.centrals[self.leader()] == host.name else None

    def expect_death(self, host):
        """No timer changes. The first status is slow to make, so it is not left until the load."""
        self.leading_job(host)

    @staticmethod
    def link(rule):
        """A MAC leads to a tunnel's end or to a seat, a seat to a mark, and that to an interface."""
        if found := re.search(r"table=20\b.*dl_dst=([\w:]+) actions=set_field:(?:([\d.]+)->tun_dst|\w+(\w{8})->xreg1)", rule):
            return found[1], found[2] or found[3]
        if found := re.search(r"table=24\b.*reg3=0x(\w+) actions=set_field:0x(\w+)->xreg6", rule):
            return found[1], found[2].zfill(16)
        if found := re.search(r"table=241\b.*reg12=0x(\w+),reg13=0x(\w+) actions=output:(\d+)", rule):
            return found[1].zfill(8) + found[2].zfill(8), int(found[3])
        return None

    async def connect(self):
        api = Api(self.access())
        await api.post("?wait=installed&timeout=2m", [
            {"op": "put", "kind": "switch", "name": switch_name(number), "tunnel_ip": tunnel_ip(number),
             "address": f"tcp:{socket.gethostbyname(host)}:{self.plan.base_port + OPENFLOW_OFFSET}", "datapath_id": datapath_id(number)}
            for number, host in enumerate(self.plan.hypervisors)])
        api.turn_to(self.leader())
        return api


def operation(tenant, op, kind, name, **fields):
    return {"op": op, "kind": kind, "tenant": tenant.name, "name": name, **fields}


def group(tenant, opened=0):
    return operation(tenant, "put", "security_group", "all", rules=[
        {"direction": "egress"}, {"direction": "ingress", "remote_group": "all"},
        *({"direction": "ingress", "protocol": "tcp", "port_min": port, "port_max": port} for port in (443, opened) if port)])


def numbering(subnet, prefix):
    return operation(subnet.tenant, "put", "subnet", subnet.name, network=subnet.name, router="router", cidr=f"{prefix}.0/24")


def founding(tenant):
    yield {"op": "put", "kind": "tenant", "name": tenant.name}
    yield operation(tenant, "put", "router", "router")
    yield group(tenant)
    for subnet in tenant.subnets:
        yield operation(tenant, "put", "network", subnet.name)
        yield numbering(subnet, subnet.prefix())


def translate(change):
    tenant, port = change.subnet.tenant, change.port
    match change.kind:
        case "add":
            return operation(tenant, "put", "port", port.name, subnet=change.subnet.name, mac=port.mac, security_groups=["all"],
                             switch=switch_name(change.plug.switch), iface_id=port.name)
        case "delete":
            return operation(tenant, "delete", "port", port.name)
        case "move":
            return operation(tenant, "patch", "port", port.name, switch=switch_name(change.plug.switch))
        case "rule":
            return group(tenant, change.opened)
        case "renumber":
            return numbering(change.subnet, change.prefix)


class Api:
    """One request for each change, over kept connections to one input controller while that lives."""

    def __init__(self, access):
        self.servers, self.token = list(map(urlsplit, access["api"])), access["token"]
        self.turn_to(0)
        self.room, self.keys = asyncio.Semaphore(MOST_REQUESTS), itertools.count()
        self.ups, self.turns = collections.defaultdict(asyncio.Future), collections.defaultdict(asyncio.Lock)
        self.retries = collections.Counter()

    def turn_to(self, index):
        self.index, self.idle = index, []

    async def post(self, query, operations):
        body, key = json.dumps({"ops": operations}), next(self.keys)
        while True:
            request = (f"POST /v1/changes{query} HTTP/1.1\r\nHost: tern\r\nAuthorization: Bearer {self.token}\r\n"
                       f"Idempotency-Key: {key}\r\nContent-Length: {len(body)}\r\n\r\n{body}").encode()
            index = self.index
            try:
                status, answer = await self.exchange(request)
                if status == 200:
                    return answer
                # In an overload, a subnet's new ports can overtake the deletions that make room for them.
                if b"problem:exhausted" in answer:
                    key = next(self.keys)  # The old one would only get this answer again.
                elif status not in (429, 503, 504):
                    raise RuntimeError(f"{status} {answer} for {body}")
                self.retries[f"{status} {operations[0]['kind']}"] += 1
                await asyncio.sleep(RETRY_SECONDS)
            except (ConnectionError, asyncio.IncompleteReadError):
                self.retries["no answer"] += 1
                if index == self.index:
                    self.turn_to(index + 1)

    async def exchange(self, request):
        async with self.room:
            server, idle = self.servers[self.index % len(self.servers)], self.idle
            while idle and idle[-1][0].at_eof():
                idle.pop()
            reader, writer = idle.pop() if idle else await asyncio.open_connection(server.hostname, server.port)
            writer.write(request)
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            answer = await reader.readexactly(int(head.partition(b"content-length:")[2].split()[0]))
            idle.append((reader, writer))
            return int(head.split()[1]), answer

    def up(self, port):
        return self.ups[port]

    async def populate(self, work):
        operations = [each for tenant in work.tenants for each in founding(tenant)] + list(map(translate, work.first_ports))
        if not json.loads(await self.post("?wait=up&timeout=2m", operations))["up"]:
            raise TimeoutError("the first ports did not come up")

    async def send(self, change):
        """A port's changes must not overtake one another."""
        async with self.turns[change.port] if change.port else contextlib.nullcontext():
            if not change.span:
                await self.post("", [translate(change)])
            elif json.loads(await self.post("?wait=up&timeout=10s", [translate(change)]))["up"]:
                self.ups[change.port].set_result(time.monotonic())
