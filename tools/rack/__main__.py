"""Hypervisors and virtual machines for the forwarding tests, as network namespaces. It needs root.

usage: python3 tools/rack user|kernel ADDRESS FIRST_PORT HYPERVISORS

Use "kernel" only inside tools/guest: it changes a setting of the whole kernel.

Hypervisor N takes OpenFlow at FIRST_PORT + N of the address. Each line
of input is a JSON list: a method of Rack, and its arguments. Each line of output is the "result" or
the "error". Everything ends with the input. The tests' Rack class is the other end.
"""

import contextlib
import json
import os
import select
import signal
import socket
import sys
import tempfile
import traceback

import balanced
import machine
import migration
import noise
import threads
import tracing
import witness
from host import Host, wait_for
from hypervisor import CONNECTION_TABLE, OPENFLOW, Hypervisor, tunnel_ip
from relay import relay


class Rack:
    def __init__(self, folder, kernel, address, first_port, count):
        self._kernel = kernel
        self._underlay = Host()
        self._underlay.ip("link add lan up type bridge")
        self._hypervisors, self._machines, self._taps, self._ends = {}, {}, {}, []
        self._floods, self._flowing, self._pingers, self._watchers = {}, {}, {}, []
        self._interrupts = threads.named("ksoftirqd", "/proc") if kernel else []
        for number in range(count):
            name = f"hv-{number}"
            hypervisor = Hypervisor(os.path.join(folder, name), number, count, kernel, self._underlay)
            self._flowing[name] = relay((address, first_port + number), hypervisor, OPENFLOW)
            self._hypervisors[name] = hypervisor
        if kernel:
            self.resize_connection_table("hv-0", 1 << 18)  # tern-attach may not, from its namespace.

    def resize_connection_table(self, name, size):
        """The kernel has one size for all hypervisors."""
        if self._hypervisors[name].kernel:
            with open(CONNECTION_TABLE, "w") as setting:
                setting.write(str(size))
        else:
            self._hypervisors[name].control("dpctl/ct-set-maxconns", str(size))

    def close(self):
        for hypervisor in self._hypervisors.values():
            hypervisor.stop()

    def run(self, host, words):
        return {**self._hypervisors, **self._machines}[host].run(*words)

    # Hypervisors

    def tunnel_ip(self, hypervisor):
        return tunnel_ip(self._hypervisors[hypervisor].number)

    def control(self, hypervisor, command, arguments):
        return self._hypervisors[hypervisor].control(command, *arguments)

    def log(self, hypervisor):
        return self._hypervisors[hypervisor].log()

    def stop(self, hypervisor):
        self._hypervisors[hypervisor].stop()

    def restart(self, hypervisor):
        host = self._hypervisors[hypervisor]
        host.stop()
        host.start_database()
        host.start_switch()

    def restart_in_order(self, hypervisor: str, restore: str) -> None:
        """The steps of ovs-ctl's restart, once it has saved the rules in that script."""
        host = self._hypervisors[hypervisor]
        host.tell_to_exit("ovsdb-server")
        host.start_database()
        host.tell_to_exit("ovs-vswitchd")
        host.run("ovs-vsctl", "--no-wait", "set", "Open_vSwitch", ".", "other_config:flow-restore-wait=true")
        host.start_switch()
        host.run("sh", "-ec", restore)
        host.run("ovs-vsctl", "remove", "Open_vSwitch", ".", "other_config", "flow-restore-wait")

    def take_hosts_routes(self, hypervisor: str, taken: bool) -> None:
        """It counts from the switch's next start."""
        self._hypervisors[hypervisor].fixed_routes = not taken

    def hold_controllers(self, hypervisor, held):
        (self._flowing[hypervisor].clear if held else self._flowing[hypervisor].set)()

    def signal_switch(self, hypervisor, name):
        self._hypervisors[hypervisor].daemons["ovs-vswitchd"].send_signal(getattr(signal, name))

    def race_to_set_up(self, hypervisor: str, device: str, cause: list[str]) -> None:
        """Runs a command that makes the switch open a device. That is set up just before the switch writes its flags."""
        host = self._hypervisors[hypervisor]
        with tracing.about_to_write_flags(host.daemons["ovs-vswitchd"].pid, device, lambda: host.run(*cause)):
            host.ip(f"link set {device} up")

    def watch(self, hypervisor, device):
        """Listens to a device from now on, as tcpdump does."""
        with self._hypervisors[hypervisor].entered():
            self._watchers.append(socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
        self._watchers[-1].bind((device, 3))

    def connection_table(self, hypervisor):
        return self._hypervisors[hypervisor].connection_table()

    def settle(self):
        """Waits until no packet is on its way. The thread that is handed one wakes at once."""
        watched = self._interrupts + [each for host in self._hypervisors.values() for each in host.forwarders()]
        # An agent that waits for anything but its switch may have packets queued, or have no switch.
        agents = [each for host in self._hypervisors.values() for each in host.answerers()]
        if wait_for(lambda: threads.all_asleep(watched, agents), 0.5):
            return
        if self._floods:  # They rest only by luck then, so later packets must overtake.
            for _ in range(witness.HOPS):
                self._cross()
        elif not wait_for(lambda: threads.all_asleep(watched), 120):
            raise RuntimeError("the switches never came to rest")

    def _waiting(self, seconds):
        """Waits until a socket can be read: for so long, or if that is negative, until later packets have passed."""
        def wait(*ends):
            if seconds >= 0:
                select.select(ends, [], [], seconds)
            else:
                self._overtake(lambda: select.select(ends, [], [], 0)[0])
        return wait

    def _overtake(self, arrived):
        for _ in range(witness.HOPS):
            self.settle()
            if arrived():
                return
            self._cross()

    def _cross(self) -> None:
        witness.cross([host for host in self._hypervisors.values() if host.daemons])

    # Taps, whose frames the test writes and reads

    def add_tap(self, hypervisor, device):
        self._taps[hypervisor, device] = self._hypervisors[hypervisor].tap(device)

    def remove_tap(self, hypervisor, device):
        os.close(self._taps.pop((hypervisor, device)))

    def exchange(self, frames):
        """Takes and returns lists of hypervisor, device and hex."""
        for hypervisor, device, frame in frames:
            os.write(self._taps[hypervisor, device], bytes.fromhex(frame))
        self.settle()
        out = []
        poll = select.poll()
        for tap in self._taps.values():
            poll.register(tap, select.POLLIN)
        ready = dict(poll.poll(0))
        for place, tap in self._taps.items():
            with contextlib.suppress(BlockingIOError):
                while tap in ready:
                    out.append([*place, os.read(tap, 1 << 16).hex()])
        return out

    # Machines, which have a TCP/IP stack

    def add_machine(self, name, hypervisor, device, mtu, up=True):
        self._machines[name] = machine.Machine(self._hypervisors[hypervisor], device, mtu, up, self._kernel)

    def add_outside(self, name, uplink, hypervisors):
        """A machine on a network of its own, to which each of the hypervisors gets a device."""
        # A bridge that snoops sends IGMP reports of its own, which the machine would overhear.
        self._underlay.ip(f"link add {name} up type bridge mcast_snooping 0")
        for each in hypervisors:
            host = self._hypervisors[each]
            self._underlay.ip(f"link add {name}{host.number} up master {name} type veth peer {uplink} netns {host.netns}")
            host.ip(f"link set {uplink} up")
        self._machines[name] = machine.Machine(self._underlay, name + "-host", 1500, True, self._kernel)
        self._underlay.ip(f"link set {name}-host master {name}")

    def forget_macs(self, outside: str) -> None:
        self._underlay.ip(f"link set {outside} type bridge fdb_flush")

    def add_migrant(self, name, hypervisor, device, mtu):
        self._machines[name] = migration.Migrant(self._hypervisors[hypervisor], device, mtu)

    def prepare_migration(self, name, hypervisor):
        self._machines[name].prepare(self._hypervisors[hypervisor])

    def arrive(self, name, announcement):
        self._machines[name].arrive(bytes.fromhex(announcement))

    def switch_over(self, name):
        self._machines[name].switch_over()

    def start_program(self, name, words):
        """It runs until its machine is removed, or on a hypervisor until the end. Returns its process id."""
        if name in self._hypervisors:
            return self._hypervisors[name].start(os.devnull, *words).pid
        return self._machines[name].start_program(words)

    def start_pings(self, name, address, period):
        self._pingers[name] = machine.Pinger(self._machines[name], address, period)

    def stop_pings(self, name, seconds):
        return self._pingers.pop(name).stop(seconds)

    def configure(self, name, mac, cidr, gateway):
        self._machines[name].configure(mac, cidr, gateway)

    def move(self, name, hypervisor):
        self._machines[name].move(self._hypervisors[hypervisor])

    def remove_machine(self, name):
        self._machines.pop(name).close()

    def ping(self, name, address, size, seconds, ident=0):
        return self._machines[name].ping(address, size, self._waiting(seconds), ident)

    def inject(self, name, frames):
        for frame in frames:
            self._machines[name].wire.send(bytes.fromhex(frame))
        self.settle()

    def overheard(self, name):
        self.settle()
        return [frame.hex() for frame in self._machines[name].overheard()]

    def connect(self, protocol, client, client_ip, client_port, server, server_ip, port, seconds):
        """Returns the numbers of both ends and the client's port, or None. UDP sends nothing yet."""
        near = self._machines[client].open(protocol, client_port, machine.family_of(server_ip))
        far = self._machines[server].open(protocol, port, near.family)
        client_port = near.getsockname()[1]
        if protocol == "udp":
            near.connect((server_ip, port))
            far.connect((client_ip, client_port))
        elif far := machine.handshake(near, far, server_ip, self._waiting(seconds)):
            self._machines[server].keep(far)
        else:
            return None
        self._ends += [near, far]
        return [len(self._ends) - 2, len(self._ends) - 1, client_port]

    def call_any(self, protocol, client, client_port, address, servers, port, seconds):
        """Calls an address that leads to the port of one of the servers. UDP sends a first datagram."""
        near = self._machines[client].open(protocol, client_port, machine.family_of(address[0]))
        listeners = [self._machines[each].open(protocol, port, near.family) for each in servers]
        if not (found := balanced.call(near, tuple(address), listeners, self._waiting(seconds))):
            return None
        place, far = found
        self._ends += [near, self._machines[servers[place]].keep(far)]
        return {"near": len(self._ends) - 2, "far": len(self._ends) - 1, "server": place, "seen_as": far.getpeername()[0]}

    def close_end(self, end):
        """With no reset."""
        self._ends[end].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes(8))
        self._ends[end].close()
        self.settle()

    def is_refused(self, sender, seconds):
        """Whether a datagram brings its sender an ICMP error."""
        end = self._ends[sender]
        machine.say(end, 100)
        select.select([end], [], [], seconds)
        return end.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) != 0

    def transfer(self, sender, receiver, size, seconds):
        return machine.transfer(self._ends[sender], self._ends[receiver], size, seconds)

    def say(self, sender, size):
        machine.say(self._ends[sender], size)

    def leaks(self, pairs):
        """Speaks from each pair's first end, and says for each if its second end heard."""
        for sender, _ in pairs:
            self.say(sender, 100)
        self.settle()  # The stack may first have to ask for a MAC.
        self.settle()
        return [machine.hears(self._ends[receiver]) for _, receiver in pairs]

    def hoard(self, client, server, *arguments):
        return noise.hoard(self._machines[client], self._machines[server], *arguments)

    def rate(self, sender, receiver, name, *arguments):
        return noise.rate(self._ends[sender], self._ends[receiver], self._machines[name], *arguments)

    def start_flood(self, name, frames):
        self._floods[name] = noise.Flood(self._machines[name].wire, [bytes.fromhex(each) for each in frames])

    def stop_flood(self, name):
        self._floods.pop(name).stop()
        self.settle()


def serve(rack):
    for line in sys.stdin:
        method, *arguments = json.loads(line)
        try:
            answer = {"result": getattr(rack, method)(*arguments)}
        except Exception:
            answer = {"error": traceback.format_exc()}
        print(json.dumps(answer), flush=True)


def main():
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    datapath, address, first_port, count = sys.argv[1:]
    os.environ["PATH"] += ":/usr/sbin"
    with tempfile.TemporaryDirectory(prefix="tern-rack-") as folder:
        with contextlib.closing(Rack(folder, datapath == "kernel", address, int(first_port), int(count))) as rack:
            serve(rack)


main()
