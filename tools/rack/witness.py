"""Proves a refusal by later packets that pass, where a silence would prove nothing on a slow machine."""

import contextlib
import itertools
import socket

from hypervisor import tunnel_ip

# A handshake's three segments, each through a gateway and two relays.
HOPS = 12


def cross(hypervisors):
    """Sends a datagram from each hypervisor to each other, and returns when all have arrived.

    They queue behind the tunnels' packets. In user space they also pass both switches' one forwarding thread.
    """
    with contextlib.ExitStack() as opened:
        ends = [opened.enter_context(host.socket(socket.AF_INET, socket.SOCK_DGRAM)) for host in hypervisors]
        for host, end in zip(hypervisors, ends):
            end.bind((tunnel_ip(host.number), 0))
            end.settimeout(120)
        for sender, receiver in itertools.permutations(ends, 2):
            sender.sendto(b"", receiver.getsockname())
            receiver.recv(1)
