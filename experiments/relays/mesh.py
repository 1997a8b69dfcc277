#!/usr/bin/env python3
"""What a tenant of 100,000 ports costs one real Open vSwitch that holds all of it. Usage: mesh.py RULES.json"""
import random
import sys
import tempfile
import time

from rig import ADDRESSES, LOCATE, Switch, Tenant, change_under_traffic, deletion, report, table_of

tenant = Tenant(sys.argv[1])
own = tenant.table(1, lambda port: port["home"] == 1)
others = sorted(set(tenant.table(1)) - set(own))
random.Random(1).shuffle(others)
subnet = list(set(tenant.table(1, lambda port: port["ip"] >> 16 & 255 == 1)) - set(own))
with tempfile.TemporaryDirectory() as folder:
    switch = Switch(folder, "100.64.0.1", [], tenant)
    switch.plug(tenant.on(1))
    switch.know_all_neighbours()
    switch.timed("own ports", own)
    change_under_traffic(switch, tenant, own[-1], 0, 100, 4)
    switch.timed("fill", others)
    for slices in 1, 32:
        cpu, began = switch.cpu(), time.monotonic()
        size = switch.controller.dump(slices - 1, slices - 1)
        report("dump", one_in=slices, mb=size / 1e6, seconds=time.monotonic() - began, cpu_s=switch.cpu() - cpu)
    switch.timed("a subnet's rules replaced", [*map(deletion, subnet), *subnet])
    for conversations, rate in (0, 100), (1000, 0), (1000, 100), (10_000, 0), (10_000, 1), (10_000, 100):
        change_under_traffic(switch, tenant, others[0], conversations, rate)
    switch.run("ovs-appctl revalidator/purge")
    switch.timed("deletion one by one", [*map(deletion, others)])
    switch.timed("second fill", others)
    switch.timed("deletion by mask", [deletion(next(add for add in others if table_of(add) == table), 0xffffffff << 32)
                                      for table in (LOCATE, ADDRESSES)])
    assert switch.controller.dump() < 1e6
    switch.kill()
