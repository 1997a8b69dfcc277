#!/usr/bin/env python3
"""Lets a guest send only while a device that is stacked on its own, and vanishes with it, is a live port.

usage: witness.py netdev|system 'macvlan mode source'|'vlan id 4094'      for "system", inside tools/guest
"""
import socket, sys, time
from bare import sh, start


def plug(name, number):
    sh(f"ovs-vsctl --if-exists del-port {name}; ovs-vsctl add-port b {name} -- set interface {name} ofport_request={number}")


def guest(name, number):
    sh(f"ip link add {name} up type veth peer {name}g; ip link set {name}g up")
    plug(name, number)


def sent():
    time.sleep(2)
    sender, receiver = (socket.socket(socket.AF_PACKET, socket.SOCK_RAW) for _ in range(2))
    sender.bind(("tap0g", 0x88B5))
    receiver.bind(("peerg", 0x88B5))
    receiver.settimeout(2)
    for _ in range(20):
        sender.send(bytes.fromhex("02000000000202000000000188b5") + bytes(46))
        time.sleep(0.02)
    count = 0
    try:
        while receiver.recv(99):
            count += 1
    except TimeoutError:
        return count


start(sys.argv[1])
guest("peer", 1)
sh("ovs-ofctl add-flow b 'in_port=2,actions=bundle_load(eth_src,0,active_backup,ofport,reg0[0..15],members:3),resubmit(,1)';"
   "ovs-ofctl add-flow b table=1,reg0=3,actions=output:1")
for how, script in (("destroyed", "ip link delete tap0"),
                    ("renamed", "for end in '' g; do ip link set tap0$end down; ip link set tap0$end name former$end up; done")):
    guest("tap0", 2)
    sh(f"ip link add link tap0 name witness up type {sys.argv[2]}")
    plug("witness", 3)
    own = sent()
    sh("ovs-vsctl del-port tap0;" + script)
    guest("tap0", 2)
    print(f"of 20, the guest sends {own}; once its device is {how}, a namesake sends {sent()}", flush=True)
    sh("ovs-vsctl del-port tap0; ip link delete tap0")
