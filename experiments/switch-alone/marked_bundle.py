#!/usr/bin/env python3
"""Has each bundle send a frame to a device of the host, whose counter then tells of it after the switch has died.

usage: marked_bundle.py netdev|system      for "system", inside tools/guest
"""
import socket, statistics, struct, sys, time
from bare import START, folder, sh, start

RULE = bytes.fromhex("00" * 16 + "09000000000000 01 ffffffff ffffffff ffffffff 00000000 0001000400000000")
MARK = bytes.fromhex("ffffffff 00100000 0001000c 80000004 fffffffd 00000000 00000010 00000001 0000000000000000") + bytes(60)


def message(kind, body):
    return struct.pack("!BBHI", 6, kind, 8 + len(body), 1) + body


def commit(bundles, *parts):
    """The median time of a bundle, in µs. Each must be confirmed."""
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(folder.name + "/b.mgmt")
        link.sendall(message(0, b""))
        link.recv(99)
        times = []
        for _ in range(bundles):
            began = time.monotonic()
            link.sendall(b"".join(message(34, struct.pack("!IHH", 1, 0, 3) + each) for each in parts)
                         + message(33, struct.pack("!IHH", 1, 4, 3)))
            assert link.recv(99)[1] == 33
            times.append(time.monotonic() - began)
        return round(statistics.median(times) * 1e6)


def marks():
    return next(int(line.split()[2]) for line in open("/proc/net/dev") if line.split()[0] == "marks:")


start(sys.argv[1])
sh("ip link add marks up type ifb; ovs-vsctl add-port b marks -- set interface marks ofport_request=1")
plain, marked = [message(14, RULE)], [message(14, RULE), message(13, MARK)]
for _ in range(3):
    print(f"a bundle takes {commit(500, *plain)} µs, and {commit(500, *marked)} with a mark", flush=True)
sh(f"kill -KILL $(cat $OVS_RUNDIR/ovs-vswitchd.pid); sleep 1; rm $OVS_RUNDIR/ovs-vswitchd.pid; {START}; ovs-vsctl set bridge b external_ids:up=1")
print(f"after the switch's death, the device tells of {marks()} of 1500 bundles", flush=True)

sh("ip link add slow up type veth peer slowg; ip link set slowg up; ovs-vsctl add-port b slow -- set interface slow ofport_request=2;"
   "tc qdisc replace dev slow root handle 1: htb default 1; tc class add dev slow parent 1: classid 1:1 htb rate 1kbit")
commit(900, message(13, MARK.replace(bytes.fromhex("0000001000000001"), bytes.fromhex("0000001000000002"))))
before = marks()
commit(20, *marked)
print(f"while another port's queue is long, it tells of {marks() - before} of 20 confirmed ones")
