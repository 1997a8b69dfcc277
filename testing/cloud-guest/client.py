"""What a guest of `crowd` does, for ten seconds. usage: client.py SERVICE_IP rest|flood|poll|hoard|measure"""

import contextlib
import socket
import sys
import threading
import time

SERVICE, END = sys.argv[1], time.monotonic() + 10
QUERY = bytes.fromhex("0001 0100 0001 0000 0000 0000") + b"\2db\4shop\10internal\0\0\1\0\1"


def running():
    return time.monotonic() < END


def resolve():
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        link.settimeout(1)
        link.sendto(QUERY, (SERVICE, 53))
        return link.recv(512).endswith(socket.inet_aton("10.0.1.20"))


def fetch():
    with socket.create_connection((SERVICE, 80), 5) as link:
        link.sendall(b"GET / HTTP/1.0\r\n\r\n")
        return link.makefile("rb").read().startswith(b"HTTP/1.1 200")


def works(request):
    with contextlib.suppress(OSError):
        return request()


def rest():
    pass


def flood():
    """Fifty times its allowance, which the user-space switch can still carry."""
    link = socket.socket(type=socket.SOCK_DGRAM)
    while running():
        for _ in range(20):
            link.sendto(QUERY, (SERVICE, 53))
        time.sleep(0.002)


def poll():
    def again():
        while running():
            works(fetch)
    for _ in range(15):
        threading.Thread(target=again).start()


def hoard():
    held = []
    while running():
        held = held[-900:] + [socket.socket()]
        held[-1].setblocking(False)
        held[-1].connect_ex((SERVICE, 80 if len(held) % 2 else 53))
        time.sleep(0.002)


def measure():
    times = {resolve: [], fetch: []}
    while running():
        for request, taken in times.items():
            began = time.monotonic()
            taken.append(1000 * (time.monotonic() - began) if works(request) else None)
        time.sleep(0.025)
    for request, taken in times.items():
        good = sorted(filter(None, taken))
        print(f"{request.__name__} {len(good)} of {len(taken)}, median {good[len(good) // 2]:.1f} ms, worst {good[-1]:.0f}.", end=" ")


globals()[sys.argv[2]]()
