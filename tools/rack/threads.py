"""Tells when threads of other processes have nothing left to do."""

import contextlib
import os
import re

_ACTIVITY = re.compile(rb"State:\s(\w)|ctxt_switches:\s(\d+)")


def _read(path):
    with open(path, "rb", buffering=0) as file:
        return file.read(4096)


def named(prefixes, parent):
    """The folders of the threads, among those in a folder of /proc, whose names have such a prefix."""
    found = []
    for number in filter(str.isdigit, os.listdir(parent)):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if _read(f"{parent}/{number}/comm").decode(errors="replace").startswith(prefixes):
                found.append(f"{parent}/{number}")
    return found


def _look(folders):
    seen = []
    for folder in folders:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            seen += _ACTIVITY.findall(_read(folder + "/status"))
    return seen


def all_asleep(folders):
    """Whether they all slept, or stood still, at one moment. One look could miss work that passes among them."""
    first = _look(folders)
    return all(state in b"SITZ" for state, _ in first) and first == _look(folders)
