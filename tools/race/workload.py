"""Every change of a run, and when it is due. Each host works out the same from the plan's seed."""
import collections
import itertools
import math
import random
from dataclasses import dataclass, field
from typing import NamedTuple

from plan import DEATH_SECONDS

PORTS_PER_SWITCH, PORTS_PER_TENANT, PORTS_PER_SUBNET = 15, 20, 100
ZIPF_EXPONENT = 0.8
MIX = {"add": 0.3, "delete": 0.3, "move": 0.2, "rule": 0.18, "renumber": 0.02}
TIMED_SHARE = 1 / 3  # Of all ports, at any moment.
UNTIMED_MACS, TIMED_MACS = "0a:00", "0a:01"
FIRST_OFPORT = 2000  # Above OVN's tunnels.


@dataclass(eq=False)
class Tenant:
    name: str
    homes: list
    subnets: list = field(default_factory=list)
    ports_on: collections.Counter = field(default_factory=collections.Counter)
    open_port: int = 0


@dataclass(eq=False)
class Subnet:
    tenant: Tenant
    index: int
    moves: int = 0
    ports: dict = field(default_factory=dict)
    free: collections.deque = field(default_factory=lambda: collections.deque(range(2, 242)))

    @property
    def name(self):
        return f"{self.tenant.name}s{self.index}"

    def prefix(self):
        return f"10.{self.moves % 256}.{self.index}"


class Port(NamedTuple):
    name: str
    mac: str
    last_octet: int
    subnet: Subnet


class Place(NamedTuple):
    switch: int
    ofport: int


@dataclass(slots=True)
class Change:
    kind: str
    due: float
    subnet: Subnet
    prefix: str  # The subnet's first three octets afterwards.
    port: Port = None
    plug: Place = None
    unplug: Place = None
    opened: int = 0  # TCP ports.
    closed: int = 0
    members: tuple = ()  # The ports of a renumbered subnet.
    span: dict = None  # Of a timed port: each switch of its tenant, and when the tenant's last port leaves that.


class Workload:
    def __init__(self, plan):
        self.random, self.serial = random.Random(plan.seed), itertools.count(1)
        self.ofports = [itertools.count(FIRST_OFPORT) for _ in plan.hypervisors]
        self.size = PORTS_PER_SWITCH * len(plan.hypervisors)
        self.tenants, self.ports, self.places, self.timed, self.now = [], [], {}, {}, 0
        self.first_ports = list(self.populate(range(len(plan.hypervisors)), plan.span))

    def populate(self, switches, span):
        """Tenants' sizes follow Zipf's law, and their ports go to the emptiest switches."""
        weights = [rank ** -ZIPF_EXPONENT for rank in range(1, self.size // PORTS_PER_TENANT + 1)]
        widest, load = max(2, round(span * len(switches))), collections.Counter()
        for rank, weight in enumerate(weights):
            size = round(self.size * weight / sum(weights))
            emptiest = sorted(switches, key=lambda switch: (load[switch], self.random.random()))
            tenant = Tenant(f"t{rank}", emptiest[:min(widest, size)])
            tenant.subnets = [Subnet(tenant, index) for index in range(math.ceil(size / PORTS_PER_SUBNET))]
            self.tenants.append(tenant)
            for _, subnet, switch in zip(range(size), itertools.cycle(tenant.subnets), itertools.cycle(tenant.homes)):
                load[switch] += 1
                yield self.create(subnet, switch, UNTIMED_MACS)

    def changes(self, load):
        """Poisson arrivals, with times from the load's start. To be called once for each load, in order."""
        self.now, self.timed, changes = 0, {}, []
        self.timed_chance = TIMED_SHARE * self.size / load.patience / (MIX["add"] * load.rate)
        while self.now < load.seconds:
            for port in list(itertools.takewhile(lambda old: self.timed[old].due + load.patience < self.now, self.timed)):
                del self.timed[port]
            kind, = self.random.choices(list(MIX), MIX.values())
            if kind in ("add", "delete") and abs(len(self.ports) - self.size) > self.size / 10:
                kind = "add" if len(self.ports) < self.size else "delete"
            changes.append(getattr(self, kind)())
            following = self.now + self.random.expovariate(load.rate)
            if load.death and self.now < DEATH_SECONDS <= following:  # So that a short stall cannot go unseen.
                self.now = DEATH_SECONDS
                changes.append(self.add(timed=True))
            self.now = following
        return changes

    def pick(self, fits=lambda port: True):
        """Any port, so a tenant changes in proportion to its size."""
        return next(filter(fits, map(self.random.choice, itertools.repeat(self.ports, 100_000))))

    def change(self, kind, subnet, **details):
        return Change(kind, self.now, subnet, subnet.prefix(), **details)

    def arrive(self, port, switch):
        port.subnet.tenant.ports_on[switch] += 1
        self.places[port] = Place(switch, next(self.ofports[switch]))
        return self.places[port]

    def leave(self, port):
        place, tenant = self.places.pop(port), port.subnet.tenant
        tenant.ports_on[place.switch] -= 1
        if not tenant.ports_on[place.switch]:
            del tenant.ports_on[place.switch]
            for timed in self.timed.values():
                if timed.subnet.tenant is tenant and timed.span.get(place.switch) == math.inf:
                    timed.span[place.switch] = self.now
        return place

    def create(self, subnet, switch, macs):
        number = next(self.serial)
        port = Port(f"p{number}", f"{macs}:{number.to_bytes(4, 'big').hex(':')}", subnet.free.popleft(), subnet)
        self.ports.append(port)
        subnet.ports[port] = None
        return self.change("add", subnet, port=port, plug=self.arrive(port, switch))

    def add(self, timed=False):
        """Goes by the tenants' first sizes, or chance would make a few of them take all."""
        subnet = next(first.subnet for first in map(self.random.choice, itertools.repeat(self.first_ports))
                      if first.subnet.free)
        timed |= self.random.random() < self.timed_chance
        change = self.create(subnet, self.random.choice(subnet.tenant.homes), TIMED_MACS if timed else UNTIMED_MACS)
        if timed:
            change.span = dict.fromkeys(subnet.tenant.ports_on, math.inf)
            self.timed[change.port] = change
        return change

    def delete(self):
        port = self.pick(lambda port: port not in self.timed and len(port.subnet.ports) > 2)
        self.ports.remove(port)
        del port.subnet.ports[port]
        port.subnet.free.append(port.last_octet)
        return self.change("delete", port.subnet, port=port, unplug=self.leave(port))

    def move(self):
        port = self.pick(lambda port: port not in self.timed)
        left = self.leave(port)
        target = self.random.choice([switch for switch in port.subnet.tenant.homes if switch != left.switch])
        return self.change("move", port.subnet, port=port, unplug=left, plug=self.arrive(port, target))

    def rule(self):
        subnet = self.pick().subnet
        closed = subnet.tenant.open_port
        subnet.tenant.open_port = 0 if closed else 1024 + next(self.serial) % 60_000
        return self.change("rule", subnet, opened=subnet.tenant.open_port, closed=closed)

    def renumber(self):
        subnet = self.pick().subnet
        subnet.moves += 1
        return self.change("renumber", subnet, members=tuple(subnet.ports))
