"""Which host does what."""
import json
import subprocess
import sys

FILE = "plan.json"
CONTROLLERS = ("input", "logical", "chassis")
SWITCHES_AT_SCALE_1 = {"site": 4000, "region": 15000}


def make(args):
    hosts, roles = args.hosts, {}
    for role, count in (("input", 3), ("generator", args.generators), ("logical", args.logical),
                        ("chassis", args.chassis)):
        roles[role], hosts = hosts[:count], hosts[count:]
    roles["switches"] = hosts
    if not hosts or len(set(args.hosts)) < len(args.hosts):
        sys.exit("name each host once, and enough of them that some are left for the switches")
    zones = {host: f"zone-{index % args.zones}" for role, members in roles.items()
             for index, host in enumerate(members) if args.zones and role != "generator"}
    command = [args.tern, "init", "--dir", args.plan, "--base-port", str(args.base_port),
               "--inputs", ",".join(roles["input"]), "--logical", ",".join(roles["logical"]),
               "--chassis", ",".join(roles["chassis"])]
    for zone in sorted(set(zones.values())):
        if within := [host for role in CONTROLLERS for host in roles[role] if zones[host] == zone]:
            command += ["--zone", f"{zone}={','.join(within)}"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    (args.plan / FILE).write_text(json.dumps({
        "roles": roles, "zones": zones, "shape": args.shape, "port": args.base_port, "shared_rules": args.shared_rules,
        "switches": args.switches or SWITCHES_AT_SCALE_1[args.shape]}))
    for role, members in roles.items():
        print(f"{role}: {' '.join(members)}")


class Plan:
    def __init__(self, folder):
        self.file = folder / FILE
        self.saved = saved = json.loads(self.file.read_text())
        self.roles, self.zones, self.shape, self.switches = (saved[key] for key in ("roles", "zones", "shape", "switches"))
        self.controller_port, self.probe_port, self.files_port, self.switch_port = (
            saved["port"] + offset for offset in (0, 10, 11, 20))
        self.switch_options = ["--shared-rules"] if saved["shared_rules"] else []
        self.scale = self.switches / SWITCHES_AT_SCALE_1[self.shape]

    def place(self, host):
        """The host's role, and its index among those with that role."""
        for role, members in self.roles.items():
            if host in members:
                return role, members.index(host)
        sys.exit(f"the plan has no host {host}; give --host")

    def add(self, host, like):
        """Gives a new host the role and zone of another, and the next index."""
        members = self.roles[self.place(like)[0]]
        if host not in members:
            members.append(host)
        self.zones[host] = self.zones.get(like)
        self.file.write_text(json.dumps(self.saved))

    def zone_option(self, host):
        return ["--zone", self.zones[host]] if self.zones.get(host) else []

    def switch_numbers(self, index):
        hosts = len(self.roles["switches"])
        return range(self.switches * index // hosts, self.switches * (index + 1) // hosts)

    def next_hop(self, role):
        """The hosts to which a change goes from this role."""
        following = {"generator": "input", "input": "logical", "logical": "chassis", "chassis": "switches"}
        return self.roles.get(following.get(role), [])
