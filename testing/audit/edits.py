"""Edits switches' tables by hand, with ovs-ofctl, and recognises those edits in their logs."""

import re
import subprocess

from record import now

STRAY_MATCH = "table=0,priority=60000"
STRAY = STRAY_MATCH + " actions=drop"
ALTERED = "table=10,priority=0 actions=drop"
VERSION = re.compile(r"table=250,.*metadata=(0x[0-9a-f]+)")
COMMANDS = {
    "stray": ("add-flow", STRAY),
    "alter": ("add-flow", ALTERED),
    "delete": ("del-flows", "table=20"),
    "flush": ("del-flows",),
    "unversion": ("del-flows", "table=250"),
    "restore": ("add-flows", "-", "--bundle"),
}


class Editor:
    def __init__(self, manifest, record):
        self.record, self.saved = record, {}
        self.addresses = {node["name"]: f"tcp:{node['host']}:{node['port']}" for node in manifest["nodes"]}

    def ofctl(self, switch, command, *words, text=""):
        return subprocess.run(["ovs-ofctl", "-O", "OpenFlow15", "--no-names", "--timeout=10",
                               command, self.addresses[switch], *words],
                              input=text, capture_output=True, text=True, check=True).stdout

    def turn(self, client, rng, switch):
        """An edit. Flows are saved in one turn, and restored in a later one."""
        how = rng.choice(list(COMMANDS))
        if how != "restore" or switch in self.saved:
            self.edit(switch, how)
        else:
            flows = self.ofctl(switch, "dump-flows", "--no-stats")
            if VERSION.search(flows):
                self.saved[switch] = flows

    def edit(self, switch, how):
        flows, start = self.saved.pop(switch) if how == "restore" else "", now()
        try:
            self.ofctl(switch, *COMMANDS[how], text="delete\n" + flows)
        finally:
            self.record.add("edit", switch=switch, how=how, start=start, end=now(),
                            version=flows and int(VERSION.search(flows)[1], 16))


def made(edit, line):
    """Whether a line of a switch's log is this edit's, and not a controller's."""
    if not edit.start <= line["time_us"] <= edit.end:
        return False
    if edit.how in ("stray", "alter"):
        return line["from"] == line["to"] and line["add"] == [COMMANDS[edit.how][1]]
    if edit.how == "delete":
        return (line["from"] == line["to"] and not line["add"]
                and all(match.startswith("table=20,") for match in line["del"]))
    return line["to"] == (edit.version or 0)
