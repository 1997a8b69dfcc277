"""Bare Open vSwitch in user space, with dummy ports only, and the giant tenant's rules from Rules.java."""
import json
import os
import random
import re
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

GATEWAY_MAC, TUNNEL, GUESTS = 0x027472000000, 65279, 1
LOCATE, ADDRESSES = 20, 35
ERROR, ECHO, MULTIPART_REPLY, BUNDLE_CONTROL = 1, 2, 19, 33


def report(what, **values):
    print(what, json.dumps({name: round(value, 3) for name, value in values.items()}), flush=True)


def spread(seconds):
    ordered = sorted(seconds)
    return {"p50_ms": 1000 * ordered[len(ordered) // 2], "p99_ms": 1000 * ordered[len(ordered) * 99 // 100]}


def dial(address):
    for _ in range(3000):
        peer = socket.socket(socket.AF_INET if isinstance(address, tuple) else socket.AF_UNIX)
        if peer.connect_ex(address) == 0:
            return peer
        peer.close()
        time.sleep(0.01)
    raise SystemExit(f"nothing listens at {address}")


class Tenant:
    def __init__(self, file):
        data = json.loads(Path(file).read_text())
        self.ports, self.rules = {port["key"]: port for port in data["ports"]}, data["rules"]
        self.messages = {name: bytes.fromhex(text) for name, text in data.items() if isinstance(text, str)}

    def on(self, switch):
        return [port for port in self.ports.values() if port["home"] == switch]

    def table(self, switch, knows=lambda port: True):
        """The adds for a switch, if it is told of only some ports."""
        chosen = (rule["here" if rule["home"] == switch != 0 else "elsewhere"] for rule in self.rules
                  if not rule["port"] or knows(self.ports[rule["port"]]))
        return [bytes.fromhex(add) for add in chosen if add]


def table_of(add):
    return add[40]


def deletion(add, mask=None):
    """Deletes the add's rule, or with a mask all of its table whose cookies agree with its own."""
    match = add[64:64 + (int.from_bytes(add[66:68], "big") + 7) // 8 * 8] if mask is None else b"\0\1\0\4\0\0\0\0"
    message = bytearray(add[:64] + match)
    struct.pack_into("!H", message, 2, len(message))
    struct.pack_into("!H", message, 18, len(message) - 16)
    struct.pack_into("!QBB", message, 32, mask or 0, table_of(add), 4 if mask is None else 3)
    message[52:60] = b"\xff" * 8
    return bytes(message)


class Controller:
    """Monitors the switch and fences each bundle, as a chassis controller does."""

    def __init__(self, address, tenant):
        self.socket, self.messages = dial(address), tenant.messages
        self.answers = self.socket.makefile("rb")
        self.socket.sendall(b"\6\0\0\x08\0\0\0\0" + b"".join(self.messages[name] for name in ("monitor", "version", "commit")))
        self.until(BUNDLE_CONTROL)

    def until(self, kind):
        """Returns how many bytes came."""
        size = 0
        while True:
            head = self.answers.read(8)
            body = self.answers.read(int.from_bytes(head[2:4], "big") - 8)
            size += len(body)
            assert head[1] != ERROR, body[:4].hex()
            if head[1] == ECHO:
                self.socket.sendall(b"\6\3" + head[2:] + body)
            elif head[1] == kind and (kind != MULTIPART_REPLY or body[:4] == b"\0\1\0\0"):
                return size

    def bundle(self, mods):
        """Returns the seconds from the last byte sent, for which the switch is silent."""
        self.socket.sendall(b"".join([self.messages["begin"], *mods, self.messages["end"], self.messages["commit"]]))
        sent = time.monotonic()
        self.until(BUNDLE_CONTROL)
        return time.monotonic() - sent

    def dump(self, cookie=0, mask=0):
        self.socket.sendall(struct.pack("!BBHIH6xB3xii4xQQHH4x", 6, 18, 56, 2, 1, 255, -1, -1, cookie, mask, 1, 4))
        return self.until(MULTIPART_REPLY)


def underlay_mac(ip):
    return "02:00:" + socket.inet_aton(ip).hex(":")


class Switch:
    """All its guests are behind one port, whose frames come and go on a Unix socket."""

    def __init__(self, folder, ip, peers, tenant):
        self.folder, self.ip = Path(folder, ip), ip
        self.folder.mkdir(parents=True)
        self.env = os.environ | {f"OVS_{name}DIR": str(self.folder) for name in ("RUN", "DB", "LOG", "SYSCONF")}
        self.run("ovsdb-tool create")
        self.processes = [self.start(f"ovsdb-server --remote=punix:{self.folder}/db.sock")]
        dial(f"{self.folder}/db.sock").close()
        self.processes.append(self.start("ovs-vswitchd --enable-dummy=system --disable-system --disable-system-route --pidfile"))
        self.run(f"""ovs-vsctl set Open_vSwitch . other_config:n-handler-threads=1 other_config:n-revalidator-threads=2
            -- add-br br-int -- set bridge br-int fail_mode=secure
            -- add-port br-int tunnel -- set interface tunnel type=geneve options:remote_ip=flow options:key=flow ofport_request={TUNNEL}
            -- add-port br-int guests -- set interface guests type=dummy options:pstream=punix:guests ofport_request={GUESTS}
            -- add-br br-phys -- set bridge br-phys fail_mode=secure other_config:hwaddr={underlay_mac(ip)}
            -- add-port br-phys wire -- set interface wire type=dummy options:pstream=punix:../{ip}.wire""")
        for command in (f"netdev-dummy/ip4addr br-phys {ip}/10", f"netdev-dummy/ip4addr wire {ip}/10", f"ovs/route/add {ip}/10 br-phys"):
            self.run("ovs-appctl " + command)
        self.add_flows(["priority=3,in_port=wire,actions=LOCAL"], "br-phys")
        for number, peer in enumerate(peers):
            self.run(f"ovs-vsctl add-port br-phys to{number} -- set interface to{number} type=dummy options:stream=unix:../{peer}.wire")
            self.run(f"ovs-appctl tnl/neigh/set br-phys {peer} {underlay_mac(peer)}")
            self.add_flows([f"priority=2,eth_dst={underlay_mac(peer)},actions=output:to{number}"], "br-phys")
        self.controller = Controller(f"{self.folder}/br-int.mgmt", tenant)
        self.guests = dial(f"{self.folder}/guests")

    def start(self, command):
        return subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *command.split(), "-vconsole:off", "-vsyslog:off", "--log-file"],
                                env=self.env, cwd=self.folder)

    def run(self, command, text=None):
        return subprocess.check_output(command.split(), env=self.env, input=text, text=True)

    def add_flows(self, flows, bridge="br-int"):
        self.run(f"ovs-ofctl -O OpenFlow15 --bundle add-flows {bridge} -", "\n".join(flows))

    def plug(self, ports):
        """Stands in for the agent."""
        marks = {mac_text(port): port["mark"] % 2 ** 64 for port in ports}
        self.add_flows([f"table=240,in_port={GUESTS},eth_src={mac},actions=set_field:{mark}->xreg6" for mac, mark in marks.items()]
                       + [f"table=241,xreg6={mark},actions=output:{GUESTS}" for mark in marks.values()])

    def know_all_neighbours(self):
        """Tunnels to switches that do not exist are then cached like any other, and end in br-phys."""
        control = dial(f"{self.folder}/ovs-vswitchd.{self.processes[1].pid}.ctl")
        for host in range(3, 1001):
            ip = f"100.64.{host >> 8}.{host & 255}"
            control.sendall(json.dumps({"id": 0, "method": "tnl/neigh/set", "params": ["br-phys", ip, underlay_mac(ip)]}).encode())
            control.recv(1000)

    def send(self, frame):
        self.guests.settimeout(None)
        self.guests.sendall(len(frame).to_bytes(2, "big") + frame)

    def receive(self, seconds=5):
        self.guests.settimeout(seconds)
        try:
            return self.guests.recv(int.from_bytes(self.guests.recv(2), "big"))
        except TimeoutError:
            return None

    def cpu(self, thread=""):
        return sum(int((task / "schedstat").read_text().split()[0]) for task in Path(f"/proc/{self.processes[1].pid}/task").iterdir()
                   if (task / "comm").read_text().startswith(thread)) / 1e9

    def megabytes(self, kind="VmRSS"):
        return int(re.search(kind + r":\s+(\d+)", Path(f"/proc/{self.processes[1].pid}/status").read_text())[1]) / 1000

    def timed(self, what, mods):
        cpu, began = self.cpu("ovs-vswitchd"), time.monotonic()
        silent = self.controller.bundle(mods)
        report(what, flow_mods=len(mods), mb_sent=sum(map(len, mods)) / 1e6, seconds=time.monotonic() - began, silent_s=silent,
               main_cpu_s=self.cpu("ovs-vswitchd") - cpu, resident_mb=self.megabytes(), peak_mb=self.megabytes("VmHWM"))
        time.sleep(2)

    def kill(self):
        for process in self.processes[::-1]:
            process.kill()
            process.wait()


def mac_text(port):
    return port["mac"].to_bytes(6, "big").hex(":")


def datagram(source, target, ports=(5000, 6000), serial=0):
    mac = target["mac"] if source["ip"] >> 16 == target["ip"] >> 16 else GATEWAY_MAC
    header = bytearray(struct.pack("!BxH4xBB2xII", 0x45, 46, 64, 17, source["ip"], target["ip"]))
    struct.pack_into("!H", header, 10, -int.from_bytes(header, "big") % 0xffff)
    return (mac.to_bytes(6, "big") + source["mac"].to_bytes(6, "big") + b"\x08\0" + header
            + struct.pack("!HHH2x10xQ", *ports, 26, serial))


def change_under_traffic(switch, tenant, add, conversations, rate, seconds=10):
    """Guests send on each conversation every 5 s, while one rule is deleted and added by turns."""
    rng, stop = random.Random(1), threading.Event()
    local, remote = tenant.on(1), [port for port in tenant.ports.values() if port["home"] > 2]
    frames = [datagram(rng.choice(local), rng.choice(remote)) for _ in range(conversations)]

    def talk():
        began, sent = time.monotonic(), 0
        while not stop.wait(0.002):
            while sent < (time.monotonic() - began) * conversations / 5 and not stop.is_set():
                switch.send(frames[sent % conversations])
                sent += 1

    talking = threading.Thread(target=talk, daemon=True)
    talking.start()
    time.sleep(8 if conversations else 0)
    main, revalidators, began, times = switch.cpu("ovs-vswitchd"), switch.cpu("revalidator"), time.monotonic(), []
    for turn in range(rate * seconds):
        time.sleep(max(0, began + turn / rate - time.monotonic()))
        times.append(-time.monotonic())
        switch.controller.bundle([add if turn % 2 else deletion(add)])
        times[-1] += time.monotonic()
    time.sleep(max(0, began + seconds - time.monotonic()))
    took, shown = time.monotonic() - began, switch.run("ovs-appctl upcall/show")
    report("traffic", conversations=conversations, bundles_a_second=rate, **(spread(times) if times else {}),
           cached_flows=int(re.search(r"current (\d+)", shown)[1]), pass_ms=int(re.search(r"duration\s*: (\d+)", shown)[1]),
           flow_limit=int(re.search(r"limit (\d+)", shown)[1]),
           main_cores=(switch.cpu("ovs-vswitchd") - main) / took, revalidator_cores=(switch.cpu("revalidator") - revalidators) / took)
    stop.set()
    talking.join()
