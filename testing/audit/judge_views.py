"""Judges the other kinds of read, and what dry runs leave behind."""

from collections import defaultdict
from ipaddress import IPv4Address

from api import TRY_AGAIN
from places import NEVER, place
from views import shows

FIRST_HOST = IPv4Address("10.0.0.2")


def views(history, verdicts):
    """Leaves on each view the `change` that it showed."""
    by_register = defaultdict(list)
    for view in history.lines["view"]:
        view.change = None
        if view.status not in TRY_AGAIN:
            by_register[view.register].append(view)
    for register, lines in by_register.items():
        order = history.order[register]
        writes = [(change.sends[0].start, min((ack.end for ack in change.acks), default=NEVER)) for change in order]
        reads = [(view.start, view.end, lambda i, view=view: shows(view, order[i], history), view) for view in lines]
        for view, index in place(writes, reads):
            verdicts.check("views", view.how, index is not None, view, index is None and history.during(view.end))
            view.change = None if index is None else order[index]


def rehearsals(history, verdicts):
    """Addresses rise through a subnet, so the nth port has the nth address unless a dry run used one."""
    for line in history.lines["rehearsal"]:
        if line.status not in TRY_AGAIN:
            count = line.count - (line.what == "after")
            verdicts.check("dry-runs", {"after": "lists read just after one, at the same node",
                                        "real": "changes with a rehearsed key, and the next address"}[line.what],
                           line.rehearsed == 200 and line.ports == [[f"p{count}", str(FIRST_HOST + count)]], line)


PARTS = [views, rehearsals]
