#!/usr/bin/env python3
"""Delivers to a guest through a second device, whose tc filter is bound to the guest's own.

usage: run.py netdev|system [SECONDS]      as root; for "system", inside tools/guest

On a bare Open vSwitch, it shows what a namesake gets and can send, and what the hop costs.
"""
import os, signal, socket, statistics, subprocess, sys, tempfile, time

if os.getpid() != 1:
    os.execvp("unshare", ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
TYPE, SECONDS = sys.argv[1], float(sys.argv[2]) if len(sys.argv) > 2 else 2
FRAME = bytes.fromhex("02000000000202000000000188b5") + b"MARKER".ljust(46)
folder = tempfile.mkdtemp()
os.environ.update({f"OVS_{kind}DIR": folder for kind in ("RUN", "DB", "LOG")}, PATH=os.environ["PATH"] + ":/usr/sbin")


def sh(script):
    return subprocess.run(["sh", "-ec", script], check=True, text=True, stdout=subprocess.PIPE).stdout


def pair(name):
    sh(f"ip link add {name} up type veth peer {name}g; ip link set {name}g up")


def plug(name, number):
    sh(f"ovs-vsctl -- --if-exists del-port {name} -- add-port b {name} -- set interface {name} ofport_request={number}")


def bind(gate, device):
    sh(f"ip link add {gate} up type ifb; tc qdisc add dev {gate} clsact;"
       f"tc filter add dev {gate} egress u32 match u32 0 0 action mirred egress redirect dev {device}")


def deliver(number):
    sh(f"ovs-ofctl add-flow b in_port=1,actions=output:{number}; ovs-appctl revalidator/purge")


def wire(device):
    end = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    end.bind((device, 0x88B5))
    return end


def arrivals(source, target):
    with wire(source) as sender, wire(target) as receiver:
        for _ in range(20):
            sender.send(FRAME)
            time.sleep(0.02)
        receiver.settimeout(1)
        count = 0
        try:
            while receiver.recv(99):
                count += 1
        except TimeoutError:
            return count


def received():
    return next(int(line.split()[2]) for line in open("/proc/net/dev") if line.split()[0] == "tap0g:")


def switch_nanos():
    return int(open(f"/proc/{switch.pid}/schedstat").read().split()[0])


def cost(source):
    """Nanoseconds of CPU for each delivered frame: the switch's in user space, and otherwise the sender's."""
    clock = switch_nanos if TYPE == "netdev" and source == "srcg" else time.thread_time_ns
    with wire(source) as sender:
        frames, began, end = received(), clock(), time.monotonic() + SECONDS
        while time.monotonic() < end:
            for _ in range(100):
                sender.send(FRAME)
        return (clock() - began) / (received() - frames)


def compare(title, unit, **ways):
    runs = [{name: way() for name, way in ways.items()} for _ in range(5)]
    for name in ways:
        each = [run[name] for run in runs]
        print(f"{title}, {name}: {statistics.median(each):.0f} {unit} ({min(each):.0f} to {max(each):.0f})", flush=True)


def replace():
    switch.send_signal(signal.SIGSTOP)
    sh("ip link delete tap0")
    pair("tap0")
    switch.send_signal(signal.SIGCONT)
    sh("ovs-vsctl del-port tap0")
    plug("tap0", 2)


def plugging(bound, numbers=iter(range(100, 200))):
    number = next(numbers)
    pair(f"t{number}")
    began = time.monotonic()
    plug(f"t{number}", number)
    if bound:
        bind(f"g{number}", f"t{number}")
        plug(f"g{number}", number + 100)
    return (time.monotonic() - began) * 1000


sh("sysctl -qw net.ipv6.conf.default.disable_ipv6=1 || :; ovsdb-tool create;"
   "ovsdb-server --remote=punix:$OVS_RUNDIR/db.sock --detach --pidfile -vconsole:off; ovs-vsctl --no-wait init")
switch = subprocess.Popen(["ovs-vswitchd", "--pidfile", "-vconsole:off"])
sh(f"ovs-vsctl add-br b -- set bridge b datapath_type={TYPE} fail_mode=secure")
for number, name in enumerate(["src", "tap0"], 1):
    pair(name)
    plug(name, number)
bind("gate", "tap0")
plug("gate", 3)
sh("ovs-ofctl add-flow b in_port=2,actions=output:1")

compare("no switch", "ns", direct=lambda: cost("tap0"), bound=lambda: cost("gate"))
compare("through the switch", "ns", direct=lambda: deliver(2) or cost("srcg"), bound=lambda: deliver(3) or cost("srcg"))
for name, number in ("bound", 3), ("direct", 2):
    deliver(number)
    own = arrivals("srcg", "tap0g")
    replace()
    print(f"{name}, of 20: the guest gets {own}; its namesake gets {arrivals('srcg', 'tap0g')}, and sends {arrivals('tap0g', 'srcg')}")
compare("plugging in", "ms", direct=lambda: plugging(False), bound=lambda: plugging(True))
sh(f"rm -r {folder}")
