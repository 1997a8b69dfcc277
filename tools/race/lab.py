"""Two tenants on two hypervisors and a gateway, with guests that send real packets. It needs root.

The switches are those of tools/rack: in user space, or on the kernel datapath inside tools/guest.
"""
import json
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any, NamedTuple

CHECKOUT = Path(__file__).resolve().parents[2]
HOSTS = ["hv-0", "hv-1", "hv-2"]
GATEWAY = HOSTS[-1]
FAR = "198.19.0.1"  # The first of the outside machine's many addresses.
FLOATING, BALANCER_FLOATING, BALANCER = "203.0.113.80", "203.0.113.81", "10.0.1.100"
ROUTERS = {"shop": "203.0.113.70", "other": "203.0.113.71"}  # Only the first has running guests.
MTU = 1442


class Guest(NamedTuple):
    host: str
    network: str
    ip: str
    groups: list[str]


GUESTS = {
    "client": Guest("hv-0", "a", "10.0.1.10", ["web"]),
    "server": Guest("hv-1", "a", "10.0.1.11", ["web", "dns"]),
    "member": Guest("hv-1", "a", "10.0.1.12", ["web"]),
    "routed": Guest("hv-1", "b", "10.0.2.13", ["web"]),
}


def mac(ip: str) -> str:
    return "fa:16:" + ":".join(f"{int(part):02x}" for part in ip.split("."))


def label(tenant: str, guest: str) -> str:
    return f"{tenant}-{guest}"


class Lab:
    """A subclass brings the control plane."""

    name: str

    def __init__(self, kernel: bool, port: int, offload: bool) -> None:
        self.kernel, self.port, self.offload = kernel, port, offload
        self.datapath = "system" if kernel else "netdev"
        self.work = Path(tempfile.mkdtemp(prefix="lab-"))
        self._calls = str(self.work / "calls")
        subprocess.run(["cc", "-O2", "-pthread", "-o", self._calls, Path(__file__).with_name("calls.c")], check=True)
        words = ["python3", CHECKOUT / "tools/rack", *(["kernel", "10.0.2.15"] if kernel else ["user", "127.0.0.1"]),
                 str(port), str(len(HOSTS))]
        if kernel:
            jdk = subprocess.check_output([CHECKOUT / "packaging/release/libexec/jdk-home"], text=True).strip()
            forwards = [word for n in range(len(HOSTS)) for word in ("--forward", str(port + n))]
            words = [CHECKOUT / "tools/guest", "--share", self.work, "--read", jdk, *forwards, *words]
        self._rack = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, cwd=CHECKOUT)

    def start_control(self) -> None:
        raise NotImplementedError

    def change_port(self, tenant: str, name: str, ip: str | None) -> None:
        """Adds a port on the first hypervisor, or deletes it if there is no address."""
        raise NotImplementedError

    def close(self) -> None:
        self._rack.communicate()
        shutil.rmtree(self.work)

    def build(self) -> None:
        for host in HOSTS:
            self.shell(host, f"ovs-vsctl set open . other_config:max-idle=120000 other_config:hw-offload={json.dumps(self.offload)}")
            if self.offload:
                self.rack("restart", host)
        self.rack("add_outside", "outside", "up0", [GATEWAY])
        self.rack("configure", "outside", "02:00:00:00:ff:01", "203.0.113.1/24", "203.0.113.254")
        self.shell("outside", "ip link set lo up; ip route del default; ip route add local 198.19.0.0/16 dev lo")
        self.rack("start_program", "outside", [self._calls, "serve", "80"])
        self.start_control()
        for name, guest in GUESTS.items():
            self.rack("add_machine", name, guest.host, name, MTU)
            self.rack("configure", name, mac(guest.ip), guest.ip + "/24", guest.ip.rsplit(".", 1)[0] + ".1")
            self.shell(guest.host, f"ovs-vsctl add-port br-int {name} -- set interface {name} external_ids:iface-id={label('shop', name)}")
            for port in "80", "8080":
                self.rack("start_program", name, [self._calls, "serve", port])
        ways = [("client", to) for to in ("10.0.1.11", "10.0.1.12", "10.0.2.13", FAR)] + [("outside", FLOATING)]
        for _ in range(40):
            if all(self.call(who, "tcp", to, 1, "0.0.0.0", 1, 1, 5, 1)["done"] for who, to in ways):
                return
        raise RuntimeError(f"the guests never reached each other under {self.name}")

    def settle(self) -> None:
        """Under emulation, daemons take minutes to start, and would be timed with the packets."""
        for _ in range(60):
            before, after = (list(map(int, line.split()[1:])) for line in self.shell(GATEWAY, "head -1 /proc/stat; sleep 3; head -1 /proc/stat").splitlines())
            busy = 1 - (after[3] - before[3]) / (sum(after) - sum(before))
            if busy < 0.1:
                break
        print(f"{self.name}'s machine is {busy:.0%} busy with no traffic", file=sys.stderr)

    def rack(self, *call: Any) -> Any:
        print(json.dumps(call), file=self._rack.stdin, flush=True)
        answer = json.loads(self._rack.stdout.readline())
        if "error" in answer:
            raise RuntimeError(answer["error"])
        return answer["result"]

    def shell(self, host: str, script: str) -> str:
        return self.rack("run", host, ["sh", "-c", script])

    def control(self, host: str, command: str, *arguments: str) -> str:
        return self.rack("control", host, command, arguments)

    def call(self, machine: str, *words: str | int) -> dict[str, float]:
        """calls.c explains the words."""
        return json.loads(self.rack("run", machine, [self._calls, *map(str, words)]))

    def cached_flows(self, host: str, *options: str) -> list[str]:
        return [line for line in self.control(host, "dpctl/dump-flows", *options).splitlines() if "actions:" in line]

    def forget(self) -> None:
        for host in HOSTS:
            self.control(host, "revalidator/purge")
            self.control(host, "dpctl/flush-conntrack")

    def switch_seconds(self, threads: str = "") -> float:
        """How long the switches' threads have run whose names begin so."""
        script = "cd /proc/$(cat $OVS_RUNDIR/ovs-vswitchd.pid)/task; for t in *; do echo $(cat $t/comm $t/schedstat); done"
        rows = [row.split() for host in HOSTS for row in self.shell(host, script).splitlines()]
        return sum(int(nanos) for name, nanos, *_ in rows if name.startswith(threads)) / 1e9

    def lookups(self) -> int:
        total = 0
        for host in HOSTS:
            self.control(host, "revalidator/wait")
            count = 0
            tables = self.shell(host, "ovs-ofctl -O OpenFlow15 dump-tables br-int")
            for first, last, body in re.findall(r"tables? (\d+)(?:\.\.\.(\d+))?:\s+(.*)", tables):
                count = count if "ditto" in body else int(re.search(r"lookup=(\d+)", body)[1])
                total += count * (int(last or first) - int(first) + 1)
        return total
