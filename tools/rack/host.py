"""A network namespace with no name. It ends with this process, however that ends."""

import array
import contextlib
import ctypes
import fcntl
import os
import signal
import socket
import struct
import subprocess
import time

_libc = ctypes.CDLL(None, use_errno=True)
_CLONE_NEWNET = 0x40000000
_PR_SET_PDEATHSIG = 1
_TUNSETIFF, _TAP_WITHOUT_HEADER = 0x400454CA, 0x1002
_SIOCSIFFLAGS, _UP = 0x8914, 1
_SIOCETHTOOL, _ETHTOOL_STXCSUM = 0x8946, 0x17


def _checked(result):
    if result:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _current():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def _returning():
    home = _current()
    try:
        yield
    finally:
        _checked(_libc.setns(home, _CLONE_NEWNET))
        os.close(home)


def end_with_parent():
    _libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def wait_for(condition, seconds):
    """Polls, and says whether the condition came to hold."""
    start = time.monotonic()
    while not condition():
        waited = time.monotonic() - start
        if waited > seconds:
            return False
        time.sleep(min(0.05, max(0.005, waited / 3)))
    return True


class Host:
    def __init__(self, environment=()):
        self.environment = {**os.environ, **dict(environment)}
        with _returning():
            _checked(_libc.unshare(_CLONE_NEWNET))
            self._namespace = _current()
        # Otherwise each new interface would chatter.
        with contextlib.suppress(FileNotFoundError):
            self.sysctl("ipv6/conf/default/disable_ipv6", 1)

    @property
    def netns(self):
        """The namespace, as `ip` takes it."""
        return f"/proc/{os.getpid()}/fd/{self._namespace}"

    @contextlib.contextmanager
    def entered(self):
        with _returning():
            _checked(_libc.setns(self._namespace, _CLONE_NEWNET))
            yield

    def sysctl(self, name, value):
        with self.entered(), open("/proc/sys/net/" + name, "w") as setting:
            setting.write(str(value))

    def socket(self, *kind):
        with self.entered():
            return socket.socket(*kind)

    def run(self, *words, feed=""):
        with self.entered():
            ended = subprocess.run(words, input=feed, text=True, env=self.environment, timeout=120,
                                   stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        if ended.returncode:
            raise RuntimeError(f"{' '.join(words)} {feed}: {ended.stdout}")
        return ended.stdout

    def ip(self, *commands):
        self.run("ip", "-batch", "-", feed="\n".join(commands) + "\n")

    def start(self, log, *words):
        with self.entered(), open(log, "a") as output:
            return subprocess.Popen(words, env=self.environment, stdin=subprocess.DEVNULL,
                                    stdout=output, stderr=output, preexec_fn=end_with_parent)

    def compute_checksums(self, device):
        """A veth leaves checksums to hardware, which the user-space datapath does not stand in for."""
        request = array.array("I", [_ETHTOOL_STXCSUM, 0])
        with self.socket() as any_socket:
            fcntl.ioctl(any_socket, _SIOCETHTOOL,
                        struct.pack("16sP", device.encode(), request.buffer_info()[0]).ljust(40, b"\0"))

    def tap(self, device):
        """Makes a tap, as QEMU does, and returns the machine's end of it."""
        with self.entered():
            end = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(end, _TUNSETIFF, struct.pack("16sH22x", device.encode(), _TAP_WITHOUT_HEADER))
        with self.socket() as any_socket:
            fcntl.ioctl(any_socket, _SIOCSIFFLAGS, struct.pack("16sH22x", device.encode(), _UP))
        return end

    def close(self):
        os.close(self._namespace)
