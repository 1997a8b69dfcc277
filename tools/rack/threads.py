"""Tells when threads of other processes have nothing left to do."""

import contextlib
import os
import re

_ACTIVITY = re.compile(rb"State:\s(\w)|ctxt_switches:\s(\d+)")

# epoll_wait and epoll_pwait on x86-64, and the latter on ARM
_AWAITING_EVENTS = b"232", b"281", b"22"


def _read(path):
    with open(path, "rb", buffering=0) as file:
        return file.read(4096)


def named(prefix, parent):
    """The folders of the threads, among those in a folder of /proc, whose names start so."""
    found = []
    for number in filter(str.isdigit, os.listdir(parent)):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if _read(f"{parent}/{number}/comm").startswith(prefix.encode()):
                found.append(f"{parent}/{number}")
    return found


def _look(folders):
    seen = []
    for folder in folders:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            seen += _ACTIVITY.findall(_read(folder + "/status"))
    return seen


def _awaits_events(folder):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return _read(folder + "/syscall").split()[0] in _AWAITING_EVENTS
    return True


def all_asleep(folders, listeners=()):
    """Whether they all slept, or stood still, at one moment. One look could miss work that passes among them."""
    first = _look(folders)
    return all(state in b"SITZ" for state, _ in first) and all(map(_awaits_events, listeners)) and first == _look(folders)
