"""OVN's side: its daemons with their tuning, the changes as northbound transactions, and how to read its rules."""
import asyncio
import collections
import json
import re
import socket
import time
from pathlib import Path

from ovsdb import Connection, insert, mutate, pairs, ref, row_id, update
from plan import switch_name, tunnel_ip

DATABASES = {"nb": "OVN_Northbound", "sb": "OVN_Southbound"}
CALM_ELECTION_MS = 16_000  # So that no load deposes a leader.
JEMALLOC = {"LD_PRELOAD": "libjemalloc.so.2"}
# A client backs off for 1, 2, 4 and 8 s once it has tried its whole list. A long list spares it that.
NORTHD_LIST_REPEATS = 1500
PORT = "Logical_Switch_Port"


class Ovn:
    OUTPUT_TABLES = 54, 89  # To tunnels and to interfaces, in release 26.09.

    def __init__(self, plan):
        self.plan = plan

    def prepare(self):
        """OVN needs no files."""

    def port(self, database, raft=False):
        return self.plan.base_port + 20 + list(DATABASES).index(database) + 2 * raft

    def addresses(self, database, raft=False):
        return [f"tcp:{socket.gethostbyname(host)}:{self.port(database, raft)}" for host in self.plan.centrals]

    def start_central(self, host, index):
        """Both leaders and ovn-northd are on the first host, which saves OVN some trips."""
        for short, database in DATABASES.items():
            members, file = self.addresses(short, raft=True), f"{short}.db"
            if index == 0:
                host.call("ovsdb-tool", "-vconsole:err", f"--election-timer={CALM_ELECTION_MS}", "create-cluster", file,
                          self.plan.prefix / f"share/ovn/ovn-{short}.ovsschema", members[0])
            else:
                self.await_member(host, short, index - 1)
                host.call("ovsdb-tool", "join-cluster", file, database, members[index], members[0])
            listener = {f"ptcp:{self.port(short)}:{host.ip}": {"inactivity-probe": 0}}
            Path(f"{short}.json").write_text(json.dumps({"remotes": listener, "databases": {file: {}}}))
            host.spawn(short, "ovsdb-server", f"--config-file={short}.json", f"--unixctl={short}.ctl", "-vsyslog:off", **JEMALLOC)
            self.await_member(host, short, index)
        if index == 0:
            host.call("ovn-nbctl", f"--db={self.addresses('nb')[0]}", "init", "--", "set", "NB_Global", ".",
                      "options:use_logical_dp_groups=true", "options:ignore_lsp_down=true",
                      "options:enable_chassis_nb_cfg_update=false", "options:northd_probe_interval=0")
            host.spawn("northd", "ovn-northd", "--n-threads=4", "-vsyslog:off", f"--ovnnb-db={','.join(self.addresses('nb'))}",
                       f"--ovnsb-db={','.join(self.addresses('sb') * NORTHD_LIST_REPEATS)}", **JEMALLOC)

    def await_member(self, host, short, index):
        host.call("ovsdb-client", "-vconsole:off", "--timeout=120", "wait", self.addresses(short)[index], DATABASES[short], "connected")

    def start_agent(self, host, number):
        members = self.addresses("sb")[:1 if self.plan.leader_only else None]
        settings = {"system-id": switch_name(number), "hostname": switch_name(number),
                    "ovn-remote": ",".join(members), "ovn-encap-type": "geneve",
                    "ovn-encap-ip": tunnel_ip(number), "ovn-monitor-all": str(self.plan.monitor_all).lower(),
                    "ovn-remote-probe-interval": 0, "ovn-openflow-probe-interval": 0}
        host.call("ovs-vsctl", "set", "open_vswitch", ".", *(f'external_ids:{key}="{value}"' for key, value in settings.items()))
        self.await_member(host, "sb", -1)
        host.spawn("agent", "ovn-controller", "-vsyslog:off")

    @staticmethod
    def raft(host, command, *arguments):
        return host.call("ovs-appctl", "-t", host.scratch / "sb.ctl", f"cluster/{command}", DATABASES["sb"], *arguments)

    def leading_job(self, host):
        return "sb" if "Role: leader" in self.raft(host, "status") else None

    def expect_death(self, host):
        if self.leading_job(host):
            self.raft(host, "change-election-timer", self.plan.election_ms)

    def link(self, rule):
        """A MAC leads to a port's key in its datapath, and that to an interface or a tunnel."""
        if found := re.search(r"metadata=(\w+),dl_dst=([\w:]+) actions=set_field:(\w+)->reg15", rule):
            return found[2], (found[1], found[3])
        found = re.search(r"table=(\d+).*[ ,]reg15=(\w+),metadata=(\w+)(?: actions=(?:.*output:(\d+))?|$)", rule)
        if found and int(found[1]) in self.OUTPUT_TABLES:
            return (found[3], found[2]), found[4] and int(found[4])
        return None

    async def connect(self):
        api = Northbound()
        _, api.database = await asyncio.get_running_loop().create_connection(
            lambda: Connection(DATABASES["nb"], api.hear), self.plan.centrals[0], self.port("nb"))
        await api.database.call("monitor", 0, {PORT: {"columns": ["up"], "select": {
            "initial": False, "insert": False, "delete": False}}})
        return api


def acl(name, match, direction="to-lport", action="allow-related", priority=1002):
    return insert("ACL", name, match=match, direction=direction, action=action, priority=priority)


def opening(group, port):
    return [acl(f"{group}-{port}", f"outport == @{group} && ip4 && tcp.dst == {port}"),
            mutate("Port_Group", group, "acls", "insert", ref("ACL", f"{group}-{port}"))]


def founding(tenant):
    name = tenant.name
    for subnet in tenant.subnets:
        gateway, uplink = f"{subnet.name}-gateway", f"{subnet.name}-uplink"
        yield insert("Logical_Router_Port", gateway, mac=f"0a:02:00:00:00:{subnet.index:02x}", networks=f"{subnet.prefix()}.1/24")
        yield insert(PORT, uplink, type="router", addresses="router", options=pairs({"router-port": gateway}))
        yield insert("Logical_Switch", subnet.name, ports=ref(PORT, uplink))
    yield insert("Logical_Router", name,
                 ports=["set", [ref("Logical_Router_Port", f"{subnet.name}-gateway") for subnet in tenant.subnets]],
                 options=pairs({"always_learn_from_arp_request": "false", "dynamic_neigh_routers": "true"}))
    yield acl(f"{name}-drop", f"outport == @{name} && ip", action="drop", priority=1001)
    yield acl(f"{name}-out", f"inport == @{name} && ip4", direction="from-lport")
    yield acl(f"{name}-peers", f"outport == @{name} && ip4 && ip4.src == ${name}_ip4")
    yield insert("Port_Group", name, acls=["set", [ref("ACL", f"{name}-{each}") for each in ("drop", "out", "peers")]])
    yield from opening(name, 443)


def operations(change):
    subnet, group, port = change.subnet, change.subnet.tenant.name, change.port

    def addresses(of):
        return dict.fromkeys(("addresses", "port_security"), f"{of.mac} {change.prefix}.{of.last_octet}")

    def binding():
        return pairs({"requested-chassis": switch_name(change.plug.switch)})

    def membership(how):
        return [mutate(table, name, "ports", how, ref(PORT, port.name))
                for table, name in (("Logical_Switch", subnet.name), ("Port_Group", group))]

    match change.kind:
        case "add":
            return [insert(PORT, port.name, options=binding(), **addresses(port)), *membership("insert")]
        case "delete":
            return membership("delete")
        case "move":
            return [update(PORT, port.name, options=binding())]
        case "rule" if change.opened:
            return opening(group, change.opened)
        case "rule":
            return [mutate("Port_Group", group, "acls", "delete", ref("ACL", f"{group}-{change.closed}"))]
        case "renumber":
            return [update("Logical_Router_Port", f"{subnet.name}-gateway", networks=f"{change.prefix}.1/24"),
                    *(update(PORT, member.name, **addresses(member)) for member in change.members)]


class Northbound:
    """One connection to the leader. Changes that fall due during a transaction share the next."""

    def __init__(self):
        self.ups, self.turn, self.batch = collections.defaultdict(asyncio.Future), asyncio.Lock(), []
        self.retries = {}

    def hear(self, tables):
        for row, versions in tables[PORT].items():
            if versions["new"]["up"] is True and not self.ups[row].done():
                self.ups[row].set_result(time.monotonic())

    def up(self, port):
        return self.ups[row_id(PORT, port.name)]

    async def populate(self, work):
        await self.database.transact([each for tenant in work.tenants for each in founding(tenant)]
                                     + [each for change in work.first_ports for each in operations(change)])
        await asyncio.gather(*(self.up(change.port) for change in work.first_ports))

    async def send(self, change):
        if not self.batch:
            self.committed = asyncio.create_task(self.commit())
        self.batch += operations(change)
        await self.committed

    async def commit(self):
        async with self.turn:
            batch, self.batch = self.batch, []
            await self.database.transact(batch)
