"""The parts of `measure`."""

import json
import os
import select
import socket
import struct
import sys
import time

SO_RCVBUFFORCE, SO_TIMESTAMP = 33, 29


def send(address):
    link, times = socket.socket(type=socket.SOCK_DGRAM), []
    while not os.path.exists("/run/stop"):
        times.append(time.time())
        link.sendto(b"%d" % (len(times) - 1), (address, 5000))
        time.sleep(0.002)
    link.sendto(b"end", (address, 5000))
    return times


def receive():
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
    link.bind(("", 5000))
    print("ready", flush=True)
    return [int(each) for each in iter(lambda: link.recv(99), b"end")]


def watch():
    """When the first frame came out of the destination's tap."""
    link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    link.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
    link.bind(("tap0", 3))
    while True:
        _, [(_, _, stamp)], _, (_, _, direction, *_) = link.recvmsg(2000, 99)
        if direction != socket.PACKET_OUTGOING:
            seconds, micros = struct.unpack("ll", stamp)
            return seconds + micros / 1e6


def given():
    """The numbers that the source's switch gave to its tap."""
    link, numbers = socket.socket(socket.AF_PACKET, socket.SOCK_RAW), []
    link.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
    link.bind(("tap0", 3))
    while not os.path.exists("/run/stop"):
        if select.select([link], [], [], 0.1)[0] and (frame := link.recv(2000))[36:38] == (5000).to_bytes(2, "big"):
            numbers.append(int(frame[42:].rstrip(b"\0")))
    return numbers


def judge():
    sent, heard, first, source = (json.loads(open("/run/" + name).readlines()[-1]) for name in ("sent", "heard", "tap", "given"))
    missed = set(range(len(sent))) - set(heard)
    lost = [1000 * (sent[number] - first) for number in missed]
    return {"lost before its first frame": sum(each < 0 for each in lost), "after": sum(each >= 0 for each in lost),
            "from ms": round(min(lost, default=0)), "to ms": round(max(lost, default=0)), "twice": len(heard) - len(set(heard)),
            "given to neither tap": len(missed - set(source))}


print(json.dumps(globals()[sys.argv[1]](*sys.argv[2:])))
