"""The record of a run: JSON lines, each with a `kind`, timed by the clock of the switches' logs."""

import json
import os
import time
from collections import defaultdict
from types import SimpleNamespace

SECOND = 1_000_000


def now():
    return time.time_ns() // 1000


class Record:
    """Appends lines from any thread or forked process."""

    def __init__(self, path):
        self.file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)

    def add(self, kind, **fields):
        os.write(self.file, json.dumps({"kind": kind, **fields}).encode() + b"\n")


def read(path, kind=""):
    """The lines of each kind, or of one, in the order written."""
    lines = defaultdict(list)
    with open(path) as file:
        for text in file:
            if text.startswith('{"kind": "' + kind):
                line = SimpleNamespace(**json.loads(text))
                lines[line.kind].append(line)
    return lines
