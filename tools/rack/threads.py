"""Tells when threads of other processes have nothing left to do."""

import contextlib
import functools
import os
import re

_SWITCHES = re.compile(rb"ctxt_switches:\s(\d+)")

# epoll_wait and epoll_pwait on x86-64, and the latter on ARM
_AWAITING_EVENTS = b"232", b"281", b"22"


@functools.lru_cache(256)
def _open(path):
    """Under emulation, to open these each time took longer than the packets did."""
    return open(path, "rb", buffering=0)


def _read(path):
    try:
        return os.pread(_open(path).fileno(), 4096, 0)
    except ProcessLookupError:
        _open.cache_clear()  # Another thread may have that number by now.
        return os.pread(_open(path).fileno(), 4096, 0)


def named(prefix, parent):
    """The folders of the threads, among those in a folder of /proc, whose names start so."""
    found = []
    for number in filter(str.isdigit, os.listdir(parent)):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if _read(f"{parent}/{number}/comm").startswith(prefix.encode()):
                found.append(f"{parent}/{number}")
    return found


def _look(folders):
    """How often each has been switched out, or None as soon as one is awake."""
    seen = []
    for folder in folders:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            status = _read(folder + "/status")
            if status.partition(b"State:\t")[2][:1] not in b"SITZ":
                return None
            seen += _SWITCHES.findall(status, status.find(b"ctxt_switches"))
    return seen


def _awaits_events(folder):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return _read(folder + "/syscall").split()[0] in _AWAITING_EVENTS
    return True


def all_asleep(folders, listeners=()):
    """Whether they all slept, or stood still, at one moment. One look could miss work that passes among them."""
    first = _look(folders)
    return first is not None and all(map(_awaits_events, listeners)) and first == _look(folders)
