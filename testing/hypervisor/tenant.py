"""A tenant on the local cluster's own hypervisors, whose guests have Linux's stack and keep connections open."""

import contextlib
import ctypes
import datetime
import json
import os
import select
import socket
import struct
import threading
import time

from host import sh

SWITCHES = 3
_NETWORK_NAMESPACE = 0x40000000


def _run_folder(host, switch):
    return f"{host.folder}/cluster/ovs/{switch}"


def _on(host, switch, line):
    return sh(f"export OVS_RUNDIR={_run_folder(host, switch)}; {line}")


def _lay_cables(host):
    """Joins the switches by a Linux bridge. Their own dummy wires carry one packet in two turns of a switch's main loop, which
    is too few while it commits bundles, and drop the rest uncounted."""
    sh("ip link add lan up type bridge")
    for number in range(SWITCHES):
        cable = f"cable{number}"
        _on(host, f"hv-{number}",
            f"set -e; ovs-vsctl add-port br-phys {cable} -- set interface {cable} type=tap; ip link set {cable} master lan up;"
            f" ovs-ofctl add-flow br-phys priority=5,in_port={cable},actions=LOCAL;"
            f" ovs-ofctl add-flow br-phys priority=4,actions=output:{cable}")


def _overflows():
    """The taps whose queues to a switch have dropped packets."""
    devices = json.loads(sh("ip -s -j link"))
    for name in os.listdir("/run/netns"):
        devices += json.loads(sh(f"ip -n {name} -s -j link"))
    return {each["ifname"]: count for each in devices if (count := each["stats64"]["tx"]["dropped"])}


class Stack:
    """A network namespace with one interface on a switch."""

    def __init__(self, run_folder, name, label):
        self.name = name
        sh(f"OVS_RUNDIR={run_folder} ovs-vsctl add-port br-int {name} -- set interface {name} type=tap external_ids:iface-id={label}")

    def configure(self, ip, gateway, mac=None):
        self.ip = ip
        sh(f"set -e; ip netns add {self.name}; ip link set {self.name} netns {self.name}; ip -n {self.name} -batch -",
           stdin=f"link set {self.name} mtu 1400 {'address ' + mac if mac else ''} up\n"
                 f"address add {ip}/24 dev {self.name}\nroute add default via {gateway}\n")
        return self

    def socket(self, kind, family=socket.AF_INET):
        enter = ctypes.CDLL(None).setns
        with open("/proc/thread-self/ns/net") as home, open("/run/netns/" + self.name) as inside:
            assert enter(inside.fileno(), _NETWORK_NAMESPACE) == 0
            made = socket.socket(family, kind)
            assert enter(home.fileno(), _NETWORK_NAMESPACE) == 0
        made.settimeout(10)
        return made


class Connection:
    """After the client's first word only the server speaks, so it passes only while switches remember the connection."""

    def __init__(self, kind, client, servers, address, port=0):
        """Whichever of the servers gets the call takes it. Several need a fixed port."""
        self.name = f"{'TCP' if kind == socket.SOCK_STREAM else 'UDP'} from {client.name} to {address}"
        self.sent, self.heard, self.failures = [], bytearray(), []
        self.stream, self.unsent, self.full = kind == socket.SOCK_STREAM, b"", 0
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        self.client, listeners = client.socket(kind, family), [each.socket(kind, family) for each in servers]
        for each in listeners:
            each.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            each.bind(("", port))
            if self.stream:
                each.listen()
        target = address, listeners[0].getsockname()[1]
        self.client.connect(target) if self.stream else self.client.sendto(b".", target)
        called = select.select(listeners, [], [], 10)[0]
        assert called, self.name + " must arrive"
        listener = called[0]
        if self.stream:
            self.server = listener.accept()[0]
            self.server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        else:
            listener.connect(listener.recvfrom(1)[1])
            self.server = listener
        self.client.setblocking(False)
        self.server.setblocking(False)
        self.gaps_at_first = self._gaps()

    def _gaps(self):
        """What each end of a stream has sent and the other has not got, by tcpi_segs_out and tcpi_segs_in."""
        if not self.stream:
            return 0, 0
        client, server = (struct.unpack_from("II", end.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 144), 136)
                          for end in (self.client, self.server))
        return server[0] - client[1], client[0] - server[1]

    def lost_segments(self):
        """TCP would hide these, and no datagram goes the client's way to the server. A delayed ACK may still be on its way."""
        deadline = time.monotonic() + 3
        while True:
            lost = sum(max(0, now - first) for now, first in zip(self._gaps(), self.gaps_at_first))
            if not lost or time.monotonic() > deadline:
                return lost
            time.sleep(0.05)

    def speak(self):
        self.sent.append(datetime.datetime.now().time().isoformat("microseconds"))
        self.unsent += self.sent[-1].encode() + b" "
        self._flush()
        self.full += bool(self.unsent)
        self.listen()

    def _flush(self):
        """A stream's socket is full once a switch has stood still for about 0.3 s. The rest then waits, as in any program."""
        try:
            if self.unsent:
                self.unsent = self.unsent[self.server.send(self.unsent):]
        except OSError as error:
            if not (self.stream and isinstance(error, BlockingIOError)):
                self.unsent = b""
                self.failures.append(f"{self.sent[-1]}: send: {error}")

    def listen(self):
        try:
            while data := self.client.recv(65536):
                self.heard += data
        except BlockingIOError:
            pass
        except OSError as error:
            self.failures.append(f"{datetime.datetime.now().time()}: recv: {error}")

    def missing(self):
        """When those were sent that have not come."""
        self._flush()
        self.listen()
        return sorted(set(self.sent) - set(self.heard.decode().split()))


class Tenant:
    """Clients allow only egress, and the server only ingress. The last switch is the gateway, if the release has any."""

    def __init__(self, host, way_out):
        self.host, self.own = host, {"tenant": "shop"}
        os.makedirs("/run/netns", exist_ok=True)
        sh("mount -t tmpfs tmpfs /run/netns")
        _lay_cables(host)
        host.change(
            {"kind": "tenant", "name": "shop"}, {"kind": "router", "name": "r", **self.own},
            *({"kind": "network", "name": f"n{n}", **self.own} for n in (1, 2)),
            *({"kind": "subnet", "name": f"s{n}", "network": f"n{n}", "router": "r", "cidr": f"10.0.{n}.0/24", **self.own}
              for n in (1, 2)),
            *({"kind": "security_group", "name": way, "rules": [{"direction": way}], **self.own} for way in ("ingress", "egress")))
        server = self.boot("server", "hv-1", 1, "ingress")
        self.pairs = [(self.boot(name, switch, subnet, "egress"), [server], server.ip)
                      for name, switch, subnet in (("near", "hv-0", 1), ("routed", "hv-2", 2))]
        if way_out:
            outside = Stack(_run_folder(host, "hv-2"), "outside", "uplink/public").configure("203.0.113.1", "203.0.113.2")
            host.change(
                {"kind": "external_network", "name": "public", "cidr": "203.0.113.0/24", "switches": ["hv-2"]},
                {"kind": "router", "name": "r", "external_network": "public", **self.own},
                {"kind": "floating_ip", "name": "f", "external_network": "public", "ip": "203.0.113.80", "port": "server", **self.own})
            self.pairs += [(self.pairs[0][0], [outside], outside.ip), (outside, [server], "203.0.113.80")]

    def add_balancer_and_ipv6(self) -> None:
        """Adds routed calls over IPv6, and calls from inside and outside to a balancer with members on two switches."""
        (near, (server,), _), (routed, *_), _, (outside, *_) = self.pairs
        members, ports = [server, self.boot("second", "hv-0", 1, "ingress")], range(8000, 8004)
        self.host.change(
            *({"op": "patch", "kind": "subnet", "name": f"s{n}", "cidr6": f"fd00:{n}::/64", **self.own} for n in (1, 2)),
            *({"kind": "security_group", "name": way + "6", "rules": [{"direction": way, "family": "ipv6"}], **self.own}
              for way in ("ingress", "egress")),
            {"kind": "port", "name": "front", "subnet": "s1", "ip": "10.0.1.100", "ip6": "fd00:1::100", **self.own},
            {"kind": "floating_ip", "name": "front", "external_network": "public", "ip": "203.0.113.81", "port": "front", **self.own},
            {"kind": "load_balancer", "name": "front", "port": "front", "members": [each.name for each in members],
             "listeners": [{"protocol": protocol, "port": port} for protocol in ("tcp", "udp") for port in ports], **self.own})
        ip6 = {}
        for stack, subnet, way in (*((each, 1, "ingress") for each in members), (routed, 2, "egress")):
            self.host.change({"op": "patch", "kind": "port", "name": stack.name, "security_groups": [way, way + "6"], **self.own})
            ip6[stack] = self.host.api("/v1/tenants/shop/ports/" + stack.name)["ip6"]
            sh(f"ip -n {stack.name} -batch -", stdin=f"address replace {ip6[stack]}/64 dev {stack.name} nodad\n"
                                                     f"route replace ::/0 via fd00:{subnet}::1 metric 1\n")
        # An advertisement may have given a guest that address first. While Linux still tries it, calls go from the link-local one.
        settled = self.host.until(lambda: not any(sh(f"ip -n {each.name} -6 address show tentative") for each in ip6), 10)
        assert settled is not None, "the guests must take their IPv6 addresses"
        callers = (near, "10.0.1.100"), (routed, "10.0.1.100"), (routed, "fd00:1::100"), (outside, "203.0.113.81")
        self.pairs += [(routed, [server], ip6[server]),
                       *((client, members, address, port) for (client, address), port in zip(callers, ports))]

    def boot(self, name, switch, subnet, group):
        self.host.change({"kind": "port", "name": name, "subnet": f"s{subnet}", "switch": switch, "iface_id": name,
                          "security_groups": [group], **self.own})
        stack, path = Stack(_run_folder(self.host, switch), name, name), "/v1/tenants/shop/ports/" + name
        # Release 0.3.0 makes the device anew when it gives it its number.
        up = self.host.until(lambda: sh(f"ip link set {name} up", check=False) or self.host.api(path)["up"], 30)
        assert up is not None, name + " must come up"
        port = self.host.api(path)
        return stack.configure(port["ip"], f"10.0.{subnet}.1", port["mac"])

    def connect(self):
        return [Connection(kind, *pair) for pair in self.pairs for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM)]

    @contextlib.contextmanager
    def talking(self):
        """Servers send every 5 ms. Yields a list, which afterwards names the connections that lost any."""
        connections, stop, losses = self.connect(), threading.Event(), []

        def run():
            while not stop.wait(0.005):
                for each in connections:
                    each.speak()

        thread = threading.Thread(target=run)
        thread.start()
        try:
            yield losses
        finally:
            stop.set()
            thread.join()
        self.host.until(lambda: not any(each.missing() for each in connections), 3)
        losses += [f"{each.name} lost {len(lost)} of {len(each.sent)}, from {lost[0]} to {lost[-1]}"
                   for each in connections if (lost := each.missing())]
        losses += [f"{each.name} had {len(each.failures)} failed calls, from {each.failures[0]} to {each.failures[-1]}"
                   for each in connections if each.failures]
        losses += [f"{each.name} lost {count} segments" for each in connections if (count := each.lost_segments())]
        for each in connections:
            if each.full:
                print(f"     {each.name}: {each.full} messages waited for room in the socket", flush=True)
        if losses:
            losses.append(f"dropped by taps: {_overflows()}")

    def revocation_holds(self):
        """Takes the server's group away, with a connection open."""
        connection = Connection(socket.SOCK_DGRAM, *self.pairs[0])
        connection.speak()
        before = self.host.until(lambda: not connection.missing(), 5)
        self.host.change({"kind": "security_group", "name": "ingress", "rules": [], **self.own})
        time.sleep(0.2)
        connection.speak()
        after = self.host.until(lambda: not connection.missing(), 1)
        self.host.change({"kind": "security_group", "name": "ingress", "rules": [{"direction": "ingress"}], **self.own})
        return before is not None and after is None
