"""One run: which system, which loads, and which host does what."""
import json
import zlib
from pathlib import Path
from typing import NamedTuple

FILE = "plan.json"
CENTRAL_HOSTS = 3
DEATH_SECONDS = 3  # From the start of its load.


class Load(NamedTuple):
    rate: int
    seconds: int
    death: bool = False

    @staticmethod
    def parse(text):
        rate, seconds = map(int, text.split(":"))
        return Load(rate, seconds)

    @property
    def patience(self):
        """For so many seconds no change touches a timed port. One that takes longer counts as missing."""
        return 10 if self.death else 3


def loopback_hosts(hypervisors):
    return [f"127.0.82.{number + 1}" for number in range(1 + CENTRAL_HOSTS + int(hypervisors))]


def make(args):
    args.loads[-1] = args.loads[-1]._replace(death=args.death)
    args.plan.mkdir(parents=True)
    (args.plan / FILE).write_text(json.dumps(vars(args), default=str))
    return Plan(args.plan)


class Plan:
    def __init__(self, folder):
        text = (folder / FILE).read_bytes()
        saved, self.id = json.loads(text), zlib.crc32(text)
        self.folder, self.prefix, self.release = folder, Path(saved["prefix"]), Path(saved["release"])
        self.system, self.hosts, self.seed, self.span, self.base_port = (
            saved[key] for key in ("system", "hosts", "seed", "span", "base_port"))
        self.election_ms, self.monitor_all, self.leader_only = (saved[key] for key in ("election_ms", "monitor_all", "leader_only"))
        self.loads = [Load(*load) for load in saved["loads"]]
        self.client, *others = self.hosts
        self.centrals, self.hypervisors = others[:CENTRAL_HOSTS], others[CENTRAL_HOSTS:]

    def role(self, host):
        return "client" if host == self.client else "central" if host in self.centrals else "hypervisor"


def switch_name(number):
    return f"hv-{number}"


def tunnel_ip(number):
    return f"198.18.{number // 250}.{number % 250 + 1}"
