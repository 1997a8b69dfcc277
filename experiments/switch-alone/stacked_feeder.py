#!/usr/bin/env python3
"""Stacks a guest's feeder on its device, so that one port both feeds the guest and shows that its device still exists.

usage: stacked_feeder.py netdev|system 'macvlan mode source'|'vlan id 4094'      for "system", inside tools/guest
"""
import os, signal, socket, sys, time
from bare import sh, start

FRAME = bytes.fromhex("02000000000202000000000188b5") + bytes(46)


def plug(name: str, number: int) -> None:
    sh(f"ovs-vsctl --if-exists del-port {name}; ovs-vsctl add-port b {name} -- set interface {name} ofport_request={number}")


def make(name: str) -> None:
    sh(f"ip link add {name} up type veth peer {name}g; ip link set {name}g up")


def boot() -> None:
    make("tap0")
    plug("tap0", 2)
    sh(f"ip link add link tap0 name feeder up type {sys.argv[2]}")
    plug("feeder", 3)
    sh("tc qdisc replace dev feeder clsact;"
       "tc filter add dev feeder egress u32 match u32 0 0 action mirred egress redirect dev tap0")
    time.sleep(2)


def end(name: str) -> socket.socket:
    link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    link.bind((name, 0x88B5))
    link.settimeout(2)
    return link


def count(receiver: socket.socket) -> int:
    frames = 0
    try:
        while receiver.recv(99):
            frames += 1
    except TimeoutError:
        pass
    return frames


def passing(source: str, target: str, frames: int = 20, gap: float = 0.02) -> int:
    sender, receiver = end(source), end(target)
    for _ in range(frames):
        sender.send(FRAME)
        time.sleep(gap)
    return count(receiver)


def clear() -> None:
    sh("ovs-vsctl del-port tap0; for each in tap0 former; do ip link delete $each 2>/dev/null || :; done")


start(sys.argv[1])
switch = int(sh("cat $OVS_RUNDIR/ovs-vswitchd.pid"))
make("peer")
plug("peer", 1)
sh("ovs-ofctl add-flow b 'in_port=2,actions=bundle_load(eth_src,0,active_backup,ofport,reg0[0..15],members:3),resubmit(,1)';"
   "ovs-ofctl add-flow b table=1,reg0=3,actions=output:1; ovs-ofctl add-flow b in_port=1,actions=output:3")

for how, script in (("destroyed", "ip link delete tap0"),
                    ("renamed", "for end in '' g; do ip link set tap0$end down; ip link set tap0$end name former$end up; done")):
    boot()
    own = passing("tap0g", "peerg"), passing("peerg", "tap0g")
    sh("ovs-vsctl del-port tap0;" + script)
    make("tap0")
    plug("tap0", 2)
    time.sleep(2)
    print(f"of 20, the guest sends and gets {own}; once its device is {how}, a namesake",
          (passing("tap0g", "peerg"), passing("peerg", "tap0g")), flush=True)
    clear()

crossed = []
for _ in range(5):
    boot()
    passing("tap0g", "peerg", 3)
    os.kill(switch, signal.SIGSTOP)
    sh("ip link delete tap0")
    make("tap0")
    os.kill(switch, signal.SIGCONT)
    crossed.append(passing("tap0g", "peerg", 2000, 0.0005))
    clear()
print("a namesake that comes before the switch has missed the device sends, of 2,000:", crossed, flush=True)

boot()
lost = []
for _ in range(5):
    sh("ip link set tap0 down; sleep 0.3; ip link set tap0 up")
    lost.append(100 - passing("tap0g", "peerg", 100))
print("as its link returns, the guest loses, of 100 in 2 s:", lost, flush=True)
sh("ovs-ofctl add-flow b in_port=2,actions=output:1")
lost = []
for _ in range(5):
    sh("ip link set tap0 down; sleep 0.3; ip link set tap0 up")
    lost.append(100 - passing("tap0g", "peerg", 100))
print("the same without the test of the feeder:", lost)
