"""A virtual machine: Linux's own TCP/IP stack, behind a veth whose other end is on a hypervisor."""

import contextlib
import fcntl
import os
import select
import socket
import struct
import termios
import time

from host import Host, wait_for

_ALL_PROTOCOLS = socket.htons(3)
_SO_RCVBUFFORCE = 33


class Machine(Host):
    def __init__(self, hypervisor, device, mtu, up):
        super().__init__()
        self.hypervisor, self.device = hypervisor, device
        self.sockets = []
        hypervisor.ip(f"link add {device} {'up' if up else 'down'} type veth peer eth0 mtu {mtu} netns {self.netns}")
        if not hypervisor.kernel:
            self.compute_checksums("eth0")
        self.wire = self.keep(self.socket(socket.AF_PACKET, socket.SOCK_RAW, _ALL_PROTOCOLS))
        self.wire.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, 1 << 22)

    def configure(self, mac, cidr, gateway):
        self.ip("address flush dev eth0", f"link set eth0 address {mac} up",
                f"address add {cidr} dev eth0", f"route replace default via {gateway}")
        self.wire.bind(("eth0", 0))

    def move(self, hypervisor):
        self.hypervisor.ip(f"link set {self.device} netns {hypervisor.netns}")
        hypervisor.ip(f"link set {self.device} up")
        self.hypervisor = hypervisor

    def keep(self, opened):
        self.sockets.append(opened)
        return opened

    def overheard(self):
        """The frames that have come in since the last call, whoever they were for."""
        frames = []
        while select.select([self.wire], [], [], 0)[0]:
            frame, (_, _, direction, *_) = self.wire.recvfrom(1 << 16)
            if direction != socket.PACKET_OUTGOING:
                frames.append(frame)
        return frames

    def open(self, protocol, port):
        end = self.keep(self.socket(socket.AF_INET, {"tcp": socket.SOCK_STREAM, "udp": socket.SOCK_DGRAM}[protocol]))
        end.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        end.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        # Closing resets a connection, so that no end lingers to speak in a later test.
        end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        if protocol == "tcp":
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        end.bind(("", port))
        return end

    def ping(self, address, size, seconds):
        self.sysctl("ipv4/ping_group_range", "0 0")
        data = os.urandom(size)
        with self.socket(socket.AF_INET, socket.SOCK_DGRAM, socket.IPPROTO_ICMP) as end:
            end.settimeout(seconds)
            with contextlib.suppress(OSError):
                end.sendto(b"\x08".ljust(8, b"\0") + data, (address, 0))
                return end.recv(1 << 16)[8:] == data
        return False

    def close(self):
        for opened in self.sockets:
            opened.close()
        # The kernel would remove the veth with the namespace, but some time later.
        self.ip("link delete eth0")
        super().close()


def handshake(near, listener, address, seconds):
    """Returns the server's end of a new TCP connection, or None."""
    with listener:
        listener.listen()
        try:
            near.settimeout(seconds)
            near.connect((address, listener.getsockname()[1]))
            listener.settimeout(seconds)
            return listener.accept()[0]
        except OSError:
            near.close()
            return None


def transfer(sender, receiver, size, seconds):
    """Whether that many random bytes arrive unchanged, and TCP acknowledges them."""
    data, sent, got = os.urandom(size), 0, bytearray()
    deadline = time.monotonic() + seconds
    sender.setblocking(False)
    with contextlib.suppress(OSError):
        while len(got) < size and (left := deadline - time.monotonic()) > 0:
            readable, writable, _ = select.select([receiver], [sender] if sent < size else [], [], left)
            if writable:
                sent += sender.send(data[sent:sent + (1 << 16)])
            if readable:
                part = receiver.recv(1 << 16)
                if not part:
                    break
                got += part
    return got == data and wait_for(lambda: not _unacknowledged(sender), seconds)


def say(end, size):
    with contextlib.suppress(OSError):
        end.send(bytes(size))


def hears(end):
    with contextlib.suppress(OSError):
        end.setblocking(False)
        return bool(end.recv(1 << 16))
    return False


def _unacknowledged(end):
    return struct.unpack("i", fcntl.ioctl(end, termios.TIOCOUTQ, bytes(4)))[0]
