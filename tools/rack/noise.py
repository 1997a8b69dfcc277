"""What a tenant with no manners does from its machines."""

import contextlib
import itertools
import os
import signal
import socket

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
