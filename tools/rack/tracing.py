"""Holds a process at the start of a system call, so that a test can force a race."""

import contextlib
import ctypes
import os
import signal
import time
from collections.abc import Callable, Iterator

_SEIZE, _INTERRUPT, _TO_NEXT_CALL, _DETACH = 0x4206, 0x4207, 24, 17
_MARK_CALLS = 1
_SIOCSIFFLAGS = 0x8914
_libc = ctypes.CDLL(None, use_errno=True)


def _ptrace(request: int, pid: int, data: int = 0) -> None:
    if _libc.ptrace(*map(ctypes.c_long, (request, pid, 0, data))) == -1:
        raise OSError(ctypes.get_errno(), "ptrace")


def _writes_flags(pid: int, device: str) -> bool:
    with open(f"/proc/{pid}/syscall") as call, open(f"/proc/{pid}/mem", "rb") as memory:
        _, _, request, argument, *_ = (int(word, 0) for word in call.read().split())
        name = device.encode() + b"\0"
        return request == _SIOCSIFFLAGS and os.pread(memory.fileno(), len(name), argument) == name


@contextlib.contextmanager
def about_to_write_flags(pid: int, device: str, cause: Callable[[], object]) -> Iterator[None]:
    """Runs `cause`, and then holds the process's main thread just before it writes the device's flags."""
    _ptrace(_SEIZE, pid, _MARK_CALLS)
    _ptrace(_INTERRUPT, pid)
    os.waitpid(pid, 0)
    try:
        cause()
        pending, deadline = 0, time.monotonic() + 120
        while True:
            _ptrace(_TO_NEXT_CALL, pid, pending)
            stop = os.WSTOPSIG(os.waitpid(pid, 0)[1])
            if stop == signal.SIGTRAP | 0x80 and _writes_flags(pid, device):
                break
            if time.monotonic() > deadline:
                raise RuntimeError(f"the flags of {device} were never written")
            pending = 0 if stop & 0x7f == signal.SIGTRAP else stop
        yield
    finally:
        _ptrace(_DETACH, pid)
