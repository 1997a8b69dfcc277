"""What a tenant with no manners does from its machines."""

import contextlib
import itertools
import os
import select
import signal
import socket
import time

from host import end_with_parent

_TCP_REPAIR = 19
_AT_ONCE = 50
_PORTS = 50000


def _abandon(end):
    """Closes a connection without a word, so that the switches keep it for days."""
    with end, contextlib.suppress(OSError):
        end.setsockopt(socket.IPPROTO_TCP, _TCP_REPAIR, 1)


def hoard(client, server, address, service, most, seconds):
    """Opens and abandons connections, until none has opened for that long. Returns how many did."""
    opened = 0
    with server.open("tcp", service) as listener, client.entered():
        listener.listen(2 * _AT_ONCE)
        listener.settimeout(seconds)
        for first in range(2000, 2000 + min(most, _PORTS), _AT_ONCE):
            ends = [socket.socket() for _ in range(_AT_ONCE)]
            for port, end in enumerate(ends, first):
                end.setblocking(False)
                end.bind(("", port))
                end.connect_ex((address, service))
            before = opened
            with contextlib.suppress(TimeoutError):
                for _ in ends:
                    _abandon(listener.accept()[0])
                    opened += 1
            for end in ends:
                _abandon(end)
            if opened == before:
                break
    return opened


class Flood:
    """Sends the same frames over and over, from a process of its own."""

    def __init__(self, wire, frames):
        self._process = os.fork()
        if not self._process:
            end_with_parent()
            for frame in itertools.cycle(frames):
                with contextlib.suppress(OSError):
                    wire.send(frame)

    def stop(self):
        os.kill(self._process, signal.SIGKILL)
        os.waitpid(self._process, 0)


def _received(machine):
    """The time, and the bytes and packets that have reached its interface."""
    with machine.entered(), open("/proc/thread-self/net/dev", encoding="ascii") as devices:
        counts = devices.read().split("eth0:")[1].split()
    return time.monotonic(), int(counts[0]), int(counts[1])


def rate(sender, receiver, machine, size, seconds):
    """Sends pieces of that size without a pause. Returns what reaches the machine in a second, once any burst is spent."""
    sender.setblocking(True)
    flood, readings = Flood(sender, [bytes(size)]), []
    try:
        for period in seconds / 4, seconds:
            end = time.monotonic() + period
            while time.monotonic() < end:
                time.sleep(0.05)
                if select.select([receiver], [], [], 0)[0]:
                    receiver.recv(1 << 20)
            readings.append(_received(machine))
    finally:
        flood.stop()
    took, octets, packets = (last - first for first, last in zip(*readings))
    return {"kbps": octets / 125 / took, "kpps": packets / 1000 / took}
