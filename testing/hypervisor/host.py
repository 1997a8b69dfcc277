"""One hypervisor with real taps, a cluster beside it, and two tenants whose guests come and go."""

import contextlib
import fcntl
import itertools
import json
import os
import shutil
import socket
import struct
import subprocess
import threading
import time
import urllib.request

PORTS = 120
DATAPATH_ID = "00000000000000ff"
_TUNSETIFF, _GET_FLAGS, _SET_FLAGS, _SET_MAC, _SET_QUEUE = 0x400454CA, 0x8913, 0x8914, 0x8924, 0x8943


def sh(line, check=True, stdin=None):
    done = subprocess.run(line, shell=isinstance(line, str), input=stdin, capture_output=True, text=True, timeout=170)
    if check and done.returncode:
        raise RuntimeError(f"{str(line)[:200]}: {done.stdout}{done.stderr}")
    return done.stdout.strip()


class Guest:
    """A port, and the tap that libvirt makes for it."""

    def __init__(self, tenant, number):
        self.tenant, self.name, self.label = tenant, f"p{number}", f"{number:08x}-{tenant}"
        self.mac, self.ip = f"52:54:00:00:{len(tenant):02x}:{number:02x}", f"10.0.0.{number + 10}"
        self.tap = self.end = None

    def _ioctl(self, code, data):
        with socket.socket() as handle:
            return fcntl.ioctl(handle, code, struct.pack("16s", self.tap.encode()) + data)

    def make(self, tap):
        self.tap, self.end = tap, os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self.end, _TUNSETIFF, struct.pack("16sH22x", tap.encode(), 0x1002))
        self._ioctl(_SET_MAC, struct.pack("H6s16x", 1, b"\xfe" + bytes.fromhex(self.mac.replace(":", ""))[1:]))
        self._ioctl(_SET_QUEUE, struct.pack("i20x", 10000))  # Long enough to be counted afterwards.
        return self

    def add_port(self):
        sh(["ovs-vsctl", "--timeout=60", "--", "--may-exist", "add-port", "br-int", self.tap, "--", "set", "Interface",
            self.tap, f'external-ids:attached-mac="{self.mac}"', f"external-ids:iface-id={self.label}"],
           check=self.end is not None)
        return self

    def set_up(self):
        flags, = struct.unpack_from("H", self._ioctl(_GET_FLAGS, bytes(24)), 16)
        self._ioctl(_SET_FLAGS, struct.pack("H22x", flags | 1))
        return self

    def start(self, tap):
        """In libvirt's order."""
        return self.make(tap).add_port().set_up()

    def vanish(self):
        os.close(self.end)
        self.end = None

    def remove(self):
        self.vanish()
        sh(["ovs-vsctl", "--if-exists", "del-port", self.tap])

    def number(self):
        return sh(["ovs-vsctl", "get", "interface", self.tap, "ofport"])

    def send(self, to):
        ip = struct.pack("!BBHHHBBH4s4s", 0x45, 0, 34, 1, 0, 64, 17, 0, socket.inet_aton(self.ip), socket.inet_aton(to.ip))
        checksum = 0xFFFF - (sum(struct.unpack("!10H", ip)) % 0xFFFF or 0xFFFF)
        with contextlib.suppress(OSError):
            os.write(self.end, bytes.fromhex((to.mac + self.mac).replace(":", "")) + b"\x08\x00" + ip[:10]
                     + struct.pack("!H", checksum) + ip[12:] + struct.pack("!HHHH", 5000, 5000, 14, 0) + b"secret")

    def heard(self):
        """How many datagrams have come since the last call."""
        count = 0
        with contextlib.suppress(BlockingIOError):
            while True:
                count += b"secret" in os.read(self.end, 2000)
        return count


class Host:
    """It must have network and process namespaces of its own. With saved rules, it runs no cluster."""

    def __init__(self, folder, release, rules, cluster="--switches 0 --inputs 1"):
        self.folder, self.release, self.rules = folder, release, rules
        self.slowness = 4 if rules else 1
        self.bank, self.other = ([Guest(tenant, number) for number in range(PORTS)] for tenant in ("bank", "other"))
        self.app, self.unused, self.daemons = self.bank[0], iter(range(1, PORTS)), {}
        os.environ.update({f"OVS_{kind}DIR": folder for kind in ("RUN", "DB", "LOG")}, TERN_DIR=folder + "/cluster")
        sh("ip link set lo up; sysctl -qw net.ipv6.conf.default.disable_ipv6=1; mount -t sysfs sysfs /sys; ovsdb-tool create")
        self.start_database()
        self.start_switch()
        self.attach()
        if rules:
            self.load(rules)
        else:
            self._start_cluster(cluster)
        self.app.start("app")
        self.running(30)[0].remove()

    def spawn(self, name, line):
        with open(f"{self.folder}/{name}.log", "a") as log:
            self.daemons[name] = subprocess.Popen(line.split(), stdout=log, stderr=log)

    def kill(self, name):
        self.daemons[name].kill()
        self.daemons.pop(name).wait()

    def stop_switch(self) -> None:
        """As ovs-ctl does."""
        sh("ovs-appctl exit")
        self.daemons.pop("switch").wait()

    def start_database(self):
        self.spawn("database", f"ovsdb-server --remote=punix:{self.folder}/db.sock --pidfile"
                                " --remote=db:Open_vSwitch,Open_vSwitch,manager_options")
        sh("ovs-vsctl --retry --timeout=60 --no-wait init")

    def start_switch(self):
        self.spawn("switch", "ovs-vswitchd --pidfile" + ("" if self.rules else " --disable-system"))

    def await_switch(self):
        self.until(lambda: "dpid" in sh("ovs-ofctl show br-int", check=False), 20)

    def attach(self):
        return sh(f"{self.release}/bin/tern-attach --no-tls --listen 127.0.0.1 --datapath-id {DATAPATH_ID}"
                  f" --datapath-type {'system' if self.rules else 'netdev'}")

    def agent(self):
        with open(self.folder + "/tern-agent-br-int.pid") as pid:
            return int(pid.read())

    def dump(self):
        """The controllers' rules."""
        return sh("ovs-ofctl -O OpenFlow15 --no-stats --no-names dump-flows br-int | grep -vE 'table=(239|24[0-9]),'")

    def load(self, rules):
        sh("ovs-ofctl -O OpenFlow15 --bundle add-flows br-int -", stdin=rules)

    def tern(self, words, check=True):
        return sh(f"{self.release}/bin/tern {words}", check)

    def api(self, path, body=None, member=0):
        with open(self.folder + "/cluster/cluster.json") as file:
            cluster = json.load(file)
        request = urllib.request.Request(cluster["api"][member % len(cluster["api"])] + path, body and json.dumps(body).encode(),
                                         {"Authorization": "Bearer " + cluster["token"]})
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60))

    def change(self, *ops):
        assert self.api("/v1/changes?wait=installed&timeout=40s", {"ops": [{"op": "put", **op} for op in ops]})["installed"]

    def _start_cluster(self, options):
        self.tern(f"up --small --logical 2 --chassis 2 {options}")
        self.change({"kind": "switch", "name": "hv", "datapath_id": DATAPATH_ID, "tunnel_ip": "198.51.100.1",
                      "address": "tcp:127.0.0.1:6653", "ovsdb": "tcp:127.0.0.1:6640"})
        for guests in self.bank, self.other:
            own = {"tenant": guests[0].tenant}
            self.change(
                {"kind": "tenant", "name": own["tenant"]}, {"kind": "network", "name": "n", **own},
                {"kind": "subnet", "name": "s", "network": "n", "cidr": "10.0.0.0/16", **own},
                {"kind": "security_group", "name": "g", "rules": [{"direction": "ingress"}, {"direction": "egress"}], **own},
                *({"kind": "port", "name": each.name, "subnet": "s", "switch": "hv", "ip": each.ip, "mac": each.mac,
                   "iface_id": each.label, "security_groups": ["g"], **own} for each in guests))

    @contextlib.contextmanager
    def busy(self, *tenants):
        """Edits each tenant's group "egress" without pause, so that its switches keep getting bundles. Yields the answers."""
        stop, saved = threading.Event(), []

        def run(tenant):
            for turn in itertools.takewhile(lambda _: not stop.wait(0.005), itertools.count()):
                rule = {"direction": "egress", "protocol": "tcp", "port_min": 1 + turn % 1000, "remote_cidr": "192.0.2.0/24"}
                with contextlib.suppress(OSError):  # Input controllers restart in turn.
                    saved.append(self.api("/v1/changes", {"ops": [{"op": "put", "kind": "security_group", "tenant": tenant,
                                          "name": "egress", "rules": [{"direction": "egress"}, rule]}]}, turn))

        threads = [threading.Thread(target=run, args=(tenant,)) for tenant in tenants]
        for each in threads:
            each.start()
        try:
            yield saved
        finally:
            stop.set()
            for each in threads:
                each.join()

    def up(self, guest):
        return self.api(f"/v1/tenants/{guest.tenant}/ports/{guest.name}")["up"]

    def troubles(self):
        return [each["reason"] for each in self.api("/v1/status")["lagging_switches"]]

    def sleep(self, seconds):
        time.sleep(seconds * self.slowness)

    def until(self, condition, seconds, step=0.02):
        """Returns how long it took, or None."""
        start = time.monotonic()
        while time.monotonic() - start < seconds * self.slowness:
            if condition():
                return time.monotonic() - start
            self.sleep(step)
        return None

    def reaches(self, sender, receiver, seconds=5):
        receiver.heard()
        return self.until(lambda: sender.send(receiver) or receiver.heard(), seconds, 0.0005) is not None

    def running(self, seconds=10, name="vnet{}"):
        """Starts one of the bank's guests. Returns it, and another tenant's with the same address."""
        number = next(self.unused)
        self.bank[number].start(name.format(number))
        assert self.reaches(self.app, self.bank[number], seconds), "the rightful guest must hear it"
        return self.bank[number], self.other[number]

    @contextlib.contextmanager
    def stream(self, to, listen=False):
        """The bank's app sends a datagram each millisecond. Yields how many were sent and heard."""
        stop, counts = threading.Event(), {"sent": 0, "heard": 0}

        def run():
            while not stop.wait(0.001 * self.slowness):
                self.app.send(to)
                counts["sent"] += 1
                counts["heard"] += listen and to.heard()

        thread = threading.Thread(target=run)
        thread.start()
        try:
            yield counts
        finally:
            stop.set()
            thread.join()
            self.sleep(0.05)

    def save_rules(self):
        """Returns the script that restores them, as in 'ovs-ctl restart'."""
        return sh(os.path.dirname(shutil.which("ovs-vsctl")) + "/../share/openvswitch/scripts/ovs-save save-flows br-int")
