"""Which host does what."""
import json
import subprocess
import sys

FILE = "plan.json"
# The ports of a host: a controller's first, the probe's, a generator's files, and the first switch's.
CONTROLLER_PORT, PROBE_PORT, FILES_PORT, SWITCH_PORT = 8400, 8410, 8411, 9000
CONTROLLERS = ("input", "logical", "chassis")


def make(args):
    hosts, roles = args.hosts, {}
    for role, count in (("input", 3), ("generator", args.generators), ("logical", args.logical),
                        ("chassis", args.chassis)):
        roles[role], hosts = hosts[:count], hosts[count:]
    roles["switches"] = hosts
    if not hosts or len(set(args.hosts)) < len(args.hosts):
        sys.exit("name each host once, and enough of them that some are left for the switches")
    subprocess.run([args.tern, "init", "--dir", args.plan, "--base-port", str(CONTROLLER_PORT),
                    "--inputs", ",".join(roles["input"]), "--logical", ",".join(roles["logical"]),
                    "--chassis", ",".join(roles["chassis"])], check=True, stdout=subprocess.DEVNULL)
    (args.plan / FILE).write_text(json.dumps({"roles": roles, "switches": args.switches}))
    for role, members in roles.items():
        print(f"{role}: {' '.join(members)}")


class Plan:
    def __init__(self, folder):
        saved = json.loads((folder / FILE).read_text())
        self.roles, self.switches = saved["roles"], saved["switches"]

    def place(self, host):
        """The host's role, and its index among those with that role."""
        for role, members in self.roles.items():
            if host in members:
                return role, members.index(host)
        sys.exit(f"the plan has no host {host}; give --host")

    def switch_numbers(self, index):
        hosts = len(self.roles["switches"])
        return range(self.switches * index // hosts, self.switches * (index + 1) // hosts)

    def next_hop(self, role):
        """The hosts to which a change goes from this role."""
        following = {"generator": "input", "input": "logical", "logical": "chassis", "chassis": "switches"}
        return self.roles.get(following.get(role), [])
