"""A host that runs Open vSwitch, with an uplink to the other hypervisors."""

import contextlib
import json
import os
import socket
import time

import threads
from host import Host, wait_for

OPENFLOW = 6653
CONNECTION_TABLE = "/proc/sys/net/netfilter/nf_conntrack_max"


def tunnel_ip(number):
    return f"198.18.0.{number + 1}"


def tunnel_mac(number):
    return f"02:00:00:00:00:{number + 1:02x}"


def _read_json(link):
    text = b""
    while part := link.recv(1 << 20):
        text += part
        if text.endswith(b"}"):
            with contextlib.suppress(ValueError):
                return json.loads(text)
    raise ConnectionError("the daemon hung up")


class Hypervisor(Host):
    def __init__(self, folder, number, count, kernel, underlay):
        os.makedirs(folder)
        super().__init__({f"OVS_{kind}DIR": folder for kind in ("RUN", "DB", "LOG", "SYSCONF")})
        self.folder, self.number, self.kernel = folder, number, kernel
        self.peers = [other for other in range(count) if other != number]
        self.daemons = {}
        self.fixed_routes = not kernel
        self.sysctl("ipv4/conf/all/arp_ignore", 1)
        underlay.ip(f"link add to{number} up master lan type veth peer uplink netns {self.netns}")
        self.ip("link set lo up", "link set uplink up")
        self.run("ovsdb-tool", "create")
        self.start_database()
        self.run("ovs-vsctl", "--no-wait", "init", "--", "set", "Open_vSwitch", ".",
                 "other_config:n-handler-threads=1", "other_config:n-revalidator-threads=1")
        if kernel:
            self._address("uplink")
        else:
            self.compute_checksums("uplink")
            self.run("ovs-vsctl", "--no-wait", "add-br", "br-phys", "--", "add-port", "br-phys", "uplink",
                     "--", "set", "bridge", "br-phys", "datapath_type=netdev",
                     "other_config:hwaddr=" + tunnel_mac(number))
        self.start_switch()

    def _path(self, name):
        return os.path.join(self.folder, name)

    def _address(self, device):
        self.ip(f"link set {device} address {tunnel_mac(self.number)} up",
                f"address replace {tunnel_ip(self.number)}/24 dev {device}",
                *(f"neighbour replace {tunnel_ip(peer)} lladdr {tunnel_mac(peer)} dev {device}"
                  for peer in self.peers))

    def _start(self, daemon, *options):
        self.daemons[daemon] = self.start(self._path("ovs.log"), daemon, "--pidfile", "-vsyslog:off", *options)
        if not wait_for(lambda: self._answers("version", daemon=daemon), 120):
            raise RuntimeError(f"{daemon} did not start: {self.log()}")

    def _answers(self, *words, **options):
        try:
            self.control(*words, **options)
            return True
        except (OSError, RuntimeError):
            return False

    def start_database(self):
        self._start("ovsdb-server", "--remote=punix:" + self._path("db.sock"))

    def start_switch(self):
        self._start("ovs-vswitchd", *(["--disable-system-route"] if self.fixed_routes else []))
        # This returns once the bridges that the database lists exist.
        self.run("ovs-vsctl", "set", "Open_vSwitch", ".", f"external_ids:started={time.monotonic_ns()}")
        if not self.kernel:
            self._address("br-phys")
            if self.fixed_routes:
                wait_for(lambda: self._answers("ovs/route/add", f"{tunnel_ip(self.number)}/24", "br-phys"), 120)
            # A user-space tunnel drops packets until it has a route and its peer's MAC.
            wait_for(lambda: "br-phys" in self.control("ovs/route/show"), 120)
            self.control("tnl/neigh/aging", "3600")
            for peer in self.peers:
                self.control("tnl/neigh/set", "br-phys", tunnel_ip(peer), tunnel_mac(peer))

    def stop(self):
        while self.daemons:
            _, daemon = self.daemons.popitem()
            daemon.kill()
            daemon.wait()

    def tell_to_exit(self, daemon: str) -> None:
        self.control("exit", daemon=daemon)
        self.daemons.pop(daemon).wait()

    def control(self, command, *arguments, daemon="ovs-vswitchd"):
        """Does what ovs-appctl does, without the cost of a process."""
        with socket.socket(socket.AF_UNIX) as link:
            link.settimeout(120)
            link.connect(self._path(f"{daemon}.{self.daemons[daemon].pid}.ctl"))
            link.sendall(json.dumps({"id": 0, "method": command, "params": arguments}).encode())
            reply = _read_json(link)
        if reply.get("error"):
            raise RuntimeError(f"{command}: {reply['error']}")
        return reply["result"] or ""

    def connection_table(self):
        """How many connections it can track."""
        return int(self.run("cat", CONNECTION_TABLE) if self.kernel else self.control("dpctl/ct-get-maxconns"))

    def forwarders(self):
        """The /proc folders of the threads that handle packets."""
        process = f"/proc/{self.daemons['ovs-vswitchd'].pid}"
        return (threads.named("handler", process + "/task") if self.kernel else [process]) + self.answerers()

    def answerers(self):
        """The agent's thread that is handed packets."""
        with contextlib.suppress(OSError, ValueError), open(self._path("tern-agent-br-int.pid")) as file:
            return threads.named("answers", f"/proc/{int(file.read())}/task")
        return []

    def log(self):
        with open(self._path("ovs.log")) as log:
            return "".join(log.readlines()[-100:])
