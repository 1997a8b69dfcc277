"""Reads off a switch's rules where a packet for each MAC would go, and since when."""
import asyncio
import collections
import re
import struct
import time
from pathlib import Path

from workload import TIMED_MACS

OPENFLOW_15, HELLO, ERROR, ECHO, ECHO_REPLY, REQUEST, REPLY = 6, 0, 1, 2, 3, 18, 19
FLOW_MONITOR, EVERY_EVENT_WITH_ACTIONS, ALL_TABLES = 16, 0x1f, 0xff
HEADER = struct.Struct("!BBHI")
ANY_RULE = struct.pack("!HH4x", 1, 4)
TO_TIMED_MAC = struct.pack("!HHI6s6s4x", 1, 20, 0x8000070c, bytes.fromhex(TIMED_MACS.replace(":", "")), b"\xff\xff")


class Routes:
    """The chains of rules that lead from a MAC to an interface or a tunnel. A system says what a rule links."""

    def __init__(self, system, tunnels):
        self.link, self.links = system.link, collections.defaultdict(dict)
        for ofport, ip in tunnels.items():
            self.links[ofport]["tunnel"] = ip

    def edit(self, rule, present=True):
        if link := self.link(rule):
            source, target = link
            identity = re.sub(r"^.*?table=|cookie=\S+", "", rule.partition("actions=")[0])
            self.links[source].pop(identity, None)
            if present and target:
                self.links[source][identity] = target
        return link

    def ends(self, source):
        targets = self.links.get(source)
        return set().union(*map(self.ends, targets.values())) if targets else {source}


class Monitor(asyncio.Protocol):
    """Has the switch report edits of those rules. During a load it only keeps the reports, with their times."""

    def __init__(self, tables):
        self.watched = [(ALL_TABLES, TO_TIMED_MAC)] + [(table, ANY_RULE) for table in tables]
        self.unread, self.reports, self.heard = b"", [], 0

    def connection_made(self, transport):
        self.transport = transport
        self.send(HELLO, b"")
        for number, (table, match) in enumerate(self.watched):
            self.send(REQUEST, struct.pack("!H6xIqHBx", FLOW_MONITOR, number, -1, EVERY_EVENT_WITH_ACTIONS, table) + match)

    def send(self, kind, body, xid=0):
        self.transport.write(HEADER.pack(OPENFLOW_15, kind, HEADER.size + len(body), xid) + body)

    def data_received(self, data):
        now = time.monotonic()
        self.unread += data
        while len(self.unread) >= HEADER.size:
            _, kind, length, xid = HEADER.unpack_from(self.unread)
            if len(self.unread) < length:
                return
            message, self.unread = self.unread[:length], self.unread[length:]
            if kind == REPLY:
                self.reports.append((now, message))
                self.heard = now
            elif kind == ECHO:
                self.send(ECHO_REPLY, message[HEADER.size:], xid)
            elif kind == ERROR:
                raise SystemExit("the switch refuses to be monitored")

    def take(self, host):
        """Yields each report's time, and its rules, each with whether it is there now."""
        reports, self.reports = self.reports, []
        Path("reports").write_bytes(b"".join(message for _, message in reports))
        texts = re.split(r"^OFPST.*", host.call("ovs-ofctl", "ofp-parse", "reports"), flags=re.MULTILINE)[1:]
        for (moment, _), text in zip(reports, texts, strict=True):
            yield moment, [(rule, "event=DELETED" not in rule) for rule in text.splitlines()]
