"""One Open vSwitch: plugs interfaces in when they are due, times each timed port's rules, and checks the table."""
import asyncio
import collections
import re
import time

import ovsdb
from host import Lap
from plan import tunnel_ip
from rules import Monitor, Routes
from workload import TIMED_MACS, UNTIMED_MACS, Workload

QUIET_SECONDS = 1


def start_switch(host):
    host.call("ovsdb-tool", "create", "conf.db", host.plan.prefix / "share/openvswitch/vswitch.ovsschema")
    host.spawn("ovsdb-server", "ovsdb-server", "conf.db", "--remote=punix:db.sock", "-vsyslog:off")
    host.call("ovs-vsctl", "--retry", "--no-wait", "init", "--", "set", "open_vswitch", ".",
              "other_config:n-handler-threads=1", "other_config:n-revalidator-threads=1",
              "other_config:stats-update-interval=3600000")
    host.spawn("ovs-vswitchd", "ovs-vswitchd", "--pidfile", "-vsyslog:off", "--enable-dummy=system", "--disable-system",
               "--disable-system-route")
    host.call("ovs-vsctl", "add-br", "br-int", "--", "set", "bridge", "br-int", "fail_mode=secure",
              "other_config:disable-in-band=true")


def edit_bridge(how, port):
    return {"op": "mutate", "table": "Bridge", "where": [], "mutations": [["ports", how, ovsdb.ref("Port", port)]]}


class Hypervisor:
    def __init__(self, host, system):
        self.host, self.system, self.number = host, system, host.plan.hypervisors.index(host.name)
        self.work, self.routes = Workload(host.plan), None

    def has(self, place):
        return place and place.switch == self.number

    def way_to(self, place):
        return place.ofport if self.has(place) else tunnel_ip(place.switch)

    def own(self, changes):
        return [change for change in changes if self.has(change.plug) or self.has(change.unplug)]

    async def replug(self, change):
        name = change.port.name
        if self.has(change.unplug):
            return await self.database.transact([edit_bridge("delete", name)])
        await self.database.transact([
            ovsdb.insert("Interface", name, type="dummy", ofport_request=change.plug.ofport,
                         external_ids=ovsdb.pairs({"iface-id": name})),
            ovsdb.insert("Port", name, interfaces=ovsdb.ref("Interface", name)),
            edit_bridge("insert", name)])

    def no_routes(self):
        interfaces = self.host.call("ovs-vsctl", "--format=csv", "--columns=ofport,options", "find", "interface", "type=geneve")
        return Routes(self.system, {int(ofport): ip for ofport, ip in re.findall(r'(\d+),.*remote_ip="+([\d.]+)', interfaces)})

    def arrivals(self, lap, changes):
        """For each timed port of a tenant here, the seconds until a rule named it, and until packets could reach it."""
        timed = [change for change in changes if change.span and self.number in change.span]
        coming, awaited, named, reached = collections.deque(timed), {}, {}, {}
        for moment, rules in self.monitor.take(self.host):
            now = lap.since_start(moment)
            for rule, present in rules:
                self.routes.edit(rule, present)
                if present and (mac := re.search(f"dl_dst=({TIMED_MACS}[\\w:]+)", rule)):
                    named.setdefault(mac[1], now)
            while coming and coming[0].due < now + 1:
                change = coming.popleft()
                awaited[change.port.mac] = {self.way_to(change.plug)}
            for mac in [mac for mac, way in awaited.items() if mac in named and self.routes.ends(mac) == way]:
                reached[mac] = now
                del awaited[mac]

        def delay(change, times):  # A switch owes nothing once the tenant has left it.
            return min(times.get(change.port.mac, float("inf")), change.span[self.number]) - change.due

        return {"named": {change.port.name: delay(change, named) for change in timed},
                "reachable": {change.port.name: delay(change, reached) for change in timed}}

    def faults(self):
        """The ports, timed or not, that the whole table leads astray, or still has though they are deleted."""
        routes = self.no_routes()
        table = self.host.call("ovs-ofctl", "-OOpenFlow15", "--no-names", "dump-flows", "br-int").splitlines()
        for rule in table:
            routes.edit(rule)
        living = {port.mac for port in self.work.ports}
        wrong = [port.name for port, place in self.work.places.items()
                 if self.number in port.subnet.tenant.ports_on and routes.ends(port.mac) != {self.way_to(place)}]
        stale = [mac for mac in routes.links if str(mac).startswith((TIMED_MACS, UNTIMED_MACS)) and mac not in living]
        return {"wrong": wrong + stale, "rules": sum("actions=" in rule for rule in table)}

    def examine(self, lap, changes):
        while time.monotonic() < self.monitor.heard + QUIET_SECONDS:
            time.sleep(0.1)
        lap.facts |= self.arrivals(lap, changes) | self.faults()

    async def run(self):
        host, laps, dial = self.host, [], asyncio.get_running_loop().create_unix_connection
        start_switch(host)
        self.system.start_agent(host, self.number)
        _, self.database = await dial(lambda: ovsdb.Connection("Open_vSwitch"), "db.sock")
        _, self.monitor = await dial(lambda: Monitor(self.system.OUTPUT_TABLES), "br-int.mgmt")
        await asyncio.gather(*map(self.replug, self.own(self.work.first_ports)))
        await asyncio.to_thread(host.clock.meet)
        for load in host.plan.loads:
            changes = self.work.changes(load)
            own = self.own(changes)
            laps.append(lap := await asyncio.to_thread(Lap, host, load))
            await lap.play(own, self.replug)
            last = await asyncio.to_thread(lap.finish)
            self.routes = self.routes or self.no_routes()  # The tunnels are there by now.
            await asyncio.to_thread(self.examine, lap, changes)
            if last:
                break
        await asyncio.to_thread(host.clock.meet)
        return laps


def run(host, system):
    return asyncio.run(Hypervisor(host, system).run())
