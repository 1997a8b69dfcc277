"""A virtual machine: Linux's own TCP/IP stack, behind a veth whose other end is on a hypervisor."""

import contextlib
import fcntl
import os
import select
import socket
import struct
import termios
import threading
import time

from host import Host, wait_for

_ALL_PROTOCOLS = socket.htons(3)
_SO_RCVBUFFORCE = 33


def family_of(address):
    return socket.AF_INET6 if ":" in address else socket.AF_INET


class Machine(Host):
    def __init__(self, hypervisor, device, mtu, up, kernel):
        super().__init__()
        self.hypervisor, self.device = hypervisor, device
        self.sockets, self.programs = [], []
        self.make_interface(mtu, up)
        if not kernel:
            self.compute_checksums("eth0")
        self.wire = self.keep(self.socket(socket.AF_PACKET, socket.SOCK_RAW, _ALL_PROTOCOLS))
        self.wire.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, 1 << 22)

    def make_interface(self, mtu, up):
        self.hypervisor.ip(
            f"link add {self.device} {'up' if up else 'down'} type veth peer eth0 mtu {mtu} netns {self.netns}")

    def start_program(self, words):
        self.programs.append(self.start(os.devnull, *words))
        return self.programs[-1].pid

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

    def open(self, protocol, port, family=socket.AF_INET):
        end = self.keep(self.socket(family, {"tcp": socket.SOCK_STREAM, "udp": socket.SOCK_DGRAM}[protocol]))
        end.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        end.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        # Closing resets a connection, so that no end lingers to speak in a later test.
        end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        if protocol == "tcp":
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        end.bind(("", port))
        return end

    def ping(self, address, size, wait, ident):
        """With an id of 0, Linux chooses one. `wait` returns when a socket can be read, or gives up."""
        self.sysctl("ipv4/ping_group_range", "0 0")
        data = os.urandom(size)
        family = family_of(address)
        protocol, request = (socket.IPPROTO_ICMP, b"\x08") if family == socket.AF_INET else (socket.IPPROTO_ICMPV6, b"\x80")
        with self.socket(family, socket.SOCK_DGRAM, protocol) as end:
            end.setblocking(False)
            end.bind(("", ident))
            with contextlib.suppress(OSError):
                end.sendto(request.ljust(8, b"\0") + data, (address, 0))
                wait(end)
                return end.recv(1 << 16)[8:] == data
        return False

    def close(self):
        for program in self.programs:
            program.terminate()
            program.wait()
        for opened in self.sockets:
            opened.close()
        # The kernel would remove the veth with the namespace, but some time later.
        self.ip("link delete eth0")
        super().close()


class Pinger:
    """Pings at a steady rate, from a thread of its own."""

    def __init__(self, machine, address, period):
        machine.sysctl("ipv4/ping_group_range", "0 0")
        self._end = machine.socket(socket.AF_INET, socket.SOCK_DGRAM, socket.IPPROTO_ICMP)
        self._sent, self._answered, self._sending = 0, {}, True
        self._began = time.monotonic()
        self._thread = threading.Thread(target=self._run, args=(address, period), daemon=True)
        self._thread.start()

    def _run(self, address, period):
        while self._sending:
            with contextlib.suppress(OSError):
                self._end.sendto(struct.pack("B7xI", 8, self._sent), (address, 0))
            self._sent += 1
            self._listen(period, lambda: False)

    def _listen(self, seconds, enough):
        deadline = time.monotonic() + seconds
        while not enough() and (left := deadline - time.monotonic()) > 0:
            if select.select([self._end], [], [], left)[0]:
                with contextlib.suppress(OSError):
                    self._answered.setdefault(struct.unpack("8xI", self._end.recv(99))[0], time.monotonic())

    def stop(self, seconds):
        """Waits that long for late answers. Gives the counts, and the longest time between answers."""
        self._sending = False
        self._thread.join()
        times = [self._began, *sorted(self._answered.values()), time.monotonic()]
        self._listen(seconds, lambda: len(self._answered) == self._sent)
        self._end.close()
        return {"sent": self._sent, "lost": sorted(set(range(self._sent)) - set(self._answered)),
                "gap": max((b - a for a, b in zip(times, times[1:])))}


def handshake(near, listener, address, wait):
    """Returns the server's end of a new TCP connection, or None."""
    with listener:
        listener.listen()
        try:
            near.setblocking(False)
            listener.setblocking(False)
            with contextlib.suppress(BlockingIOError):
                near.connect((address, listener.getsockname()[1]))
            wait(listener, near)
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
