"""The client's clock, which every host reads over UDP, and at which they wait for one another."""
import socket
import struct
import time
from typing import NamedTuple

PORT_OFFSET = 30
QUESTION = struct.Struct("!IHH?d")  # Of which run, who asks, at which meeting, whether it wants to end the run, and when.
ANSWER = struct.Struct("!ddd?")  # When it was asked, the time here, when all had come or 0, and whether to end.
PATIENCE_SECONDS = 75
READINGS = 10


class Meeting(NamedTuple):
    time: float  # By the client's clock.
    offset: float  # What that is ahead of this host's.
    error: float  # The most that the offset can be wrong by.
    last: bool


def serve(plan):
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind((plan.client, plan.base_port + PORT_OFFSET))
    come, complete, ending = {}, {}, set()
    while True:
        question, sender = line.recvfrom(QUESTION.size)
        run, host, meeting, ends, asked = QUESTION.unpack(question)
        if run != plan.id:
            continue
        come.setdefault(meeting, set()).add(host)
        if ends:
            ending.add(meeting)
        if len(come[meeting]) == len(plan.hosts):
            complete.setdefault(meeting, time.monotonic())
        line.sendto(ANSWER.pack(asked, time.monotonic(), complete.get(meeting, 0), meeting in ending), sender)


class Clock:
    def __init__(self, plan, host):
        self.run, self.host, self.meetings = plan.id, plan.hosts.index(host), 0
        self.server = socket.gethostbyname(plan.client), plan.base_port + PORT_OFFSET

    def meet(self, last=False):
        """Waits for all hosts. The offset comes from the quickest of several round trips."""
        self.meetings += 1
        readings, deadline = [], time.monotonic() + PATIENCE_SECONDS
        with socket.socket(type=socket.SOCK_DGRAM) as line:
            line.settimeout(1)
            while len(readings) < READINGS:
                if time.monotonic() > deadline:
                    raise TimeoutError(f"not every host came to meeting {self.meetings}")
                time.sleep(0.03 if readings else 0.2)
                line.sendto(QUESTION.pack(self.run, self.host, self.meetings, last, time.monotonic()), self.server)
                try:
                    asked, there, complete, ends = ANSWER.unpack(line.recv(ANSWER.size))
                except TimeoutError:
                    continue
                one_way = (time.monotonic() - asked) / 2
                if complete:
                    readings.append(Meeting(complete, there - asked - one_way, one_way, ends))
        return min(readings, key=lambda reading: reading.error)


def sleep_until(moment):
    if (seconds := moment - time.monotonic()) > 0:
        time.sleep(seconds)
