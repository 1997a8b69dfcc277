"""Connections through a load balancer, whose server is not known beforehand."""

import contextlib
import select
import socket


def call(near, address, servers, wait):
    """Connects the near socket. Returns the place of the server that hears of it, and its end, or None."""
    streams = near.type == socket.SOCK_STREAM
    if streams:
        for each in servers:
            each.listen()
    near.setblocking(False)
    near.connect_ex(address)
    if not streams:
        near.send(b"?")
    wait(*servers)
    with contextlib.ExitStack() as unused:
        found = None
        for place, each in enumerate(servers):
            heard = select.select([each], [], [], 0)[0]
            if heard and not streams:
                each.connect(each.recvfrom(1)[1])
            else:
                unused.enter_context(each)
            if heard:
                assert not found, "two servers have heard one call"
                found = place, each.accept()[0] if streams else each
        return found
