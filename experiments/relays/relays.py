#!/usr/bin/env python3
"""The full mesh and the relays side by side, on real Open vSwitch with Tern's pipeline. Usage: relays.py RULES.json

With relays, a hypervisor has the rules of its own ports alone. A packet for any other address goes to the relays of that
address's slice, with the sender's identity and security group in Geneve options, by which the receiver judges it. A relay
holds Tern's two rules for each port of its slices, and answers ARP for them. Each slice has two relays, which BFD watches.
Of the eight slices, only the first has its relays running here.
"""
import socket
import struct
import sys
import tempfile
import time

from rig import TUNNEL, Switch, Tenant, datagram, report, spread

SLICES, HYPERVISORS, RELAYS = 8, ["100.64.0.1", "100.64.0.2"], ["100.64.9.1", "100.64.9.2"]
IDENTITY, GROUP, BFD_MS = "tun_metadata0", "tun_metadata1", 100
tenant = Tenant(sys.argv[1])


def start(folder, addresses):
    switches = [Switch(folder, ip, [peer for peer in addresses if peer != ip], tenant) for ip in addresses]
    for number, switch in enumerate(switches[:2], 1):
        switch.plug(tenant.on(number))
    return switches


def build_mesh(folder):
    switches = start(folder, HYPERVISORS)
    for number, switch in enumerate(switches, 1):
        switch.timed("hypervisor's fill", tenant.table(number))
    return switches


def watch(switch, peers):
    switch.run("ovs-ofctl add-tlv-map br-int {class=0xffff,type=0,len=8}->%s,{class=0xffff,type=1,len=4}->%s" % (IDENTITY, GROUP))
    for number, peer in enumerate(peers, 10):
        switch.run(f"""ovs-vsctl add-port br-int watch{number} -- set interface watch{number} type=geneve options:remote_ip={peer}
            options:key=flow ofport_request={number} bfd:enable=true bfd:min_rx={BFD_MS} bfd:min_tx={BFD_MS}""")
        switch.add_flows([f"priority=9,in_port={number},actions=load:{TUNNEL}->NXM_OF_IN_PORT[],resubmit(,0)"])


def build_relays(folder):
    switches = start(folder, HYPERVISORS + RELAYS)
    for number, switch in enumerate(switches[:2], 1):
        switch.timed("hypervisor's fill", tenant.table(number, lambda port: port["home"] == number))
        watch(switch, RELAYS)
        switch.run("ovs-ofctl -O OpenFlow15 add-group br-int group_id=1,type=ff,bucket=watch_port:10,output:10,bucket=watch_port:11,output:11")
        to_relay = "move:reg0[0..23]->tun_id[0..23],group:1"
        claim = "move:reg9[0]->eth_src[40],move:reg9[1]->eth_dst[40]"
        switch.add_flows([
            f"table=20,priority=0,ip,nw_dst=0.0.0.0/0.0.0.{SLICES - 1},in_port=1,actions=resubmit(,100),{claim},{to_relay}",
            f"table=6,priority=3,arp,metadata=0,arp_tpa=0.0.0.0/0.0.0.{SLICES - 1},actions={to_relay}",
            f"table=1,priority=9,in_port={TUNNEL},arp,arp_op=2,actions=resubmit(,101)",
            f"table=35,priority=1,in_port={TUNNEL},actions=move:{IDENTITY}[0..63]->metadata,move:{GROUP}[0..31]->reg6,resubmit(,36)",
            # A sender cannot tell whether the address that it answers has passed to another port.
            "table=34,priority=3,metadata=0,reg4=0/2,actions=load:1->reg4[5],move:ct_label[0..63]->metadata",
            # Nor does it know the groups of that port, so its replies pass unjudged.
            "table=35,priority=1,in_port=1,ct_state=+trk+est+rpl,actions=load:1->reg4[4]",
            *(f"table=100,reg2={port['key']}/0x7fffffff,actions=set_field:{(port['key'] << 48 | port['mac']) % 2 ** 64:#x}->{IDENTITY},"
              f"set_field:{port['group']:#x}->{GROUP}" for port in tenant.on(number)),
            *(f"table=101,arp,arp_tpa={socket.inet_ntoa(port['ip'].to_bytes(4, 'big'))},"
              f"actions=set_field:{port['mark'] % 2 ** 64}->xreg6,resubmit(,241)" for port in tenant.on(number))])
    for relay in switches[2:]:
        relay.timed("relay's fill", tenant.table(0, lambda port: port["ip"] % SLICES == 0))
        watch(relay, HYPERVISORS)
        enter = "load:0->NXM_OF_IN_PORT[],move:tun_id[0..23]->reg0[0..23]"
        relay.add_flows([
            f"table=1,priority=9,ip,actions={enter},move:eth_src[40]->reg9[0],move:eth_dst[40]->reg9[1],"
            "move:nw_dst->reg8,resubmit(,35),move:metadata[0..47]->eth_dst,resubmit(,20)",
            "table=1,priority=9,arp,actions=move:tun_id[0..23]->reg0[0..23],move:tun_src->tun_dst,resubmit(,5)"])
    return switches


def exchange(near, far, source, target, ports, serial=0, seconds=5):
    """Sends a datagram and its answer. Returns whether both came."""
    for sender, receiver, frame, to in ((near, far, datagram(source, target, ports, serial), target),
                                        (far, near, datagram(target, source, ports[::-1], serial), source)):
        sender.send(frame)
        while (got := receiver.receive(seconds)) and got[26:] != frame[26:]:
            pass
        if not got:
            return False
        assert int.from_bytes(got[:6], "big") == to["mac"]
    return True


def check(near, far, pairs):
    source, target = next((a, b) for a, b in pairs if a["ip"] >> 16 == b["ip"] >> 16)
    mac = source["mac"].to_bytes(6, "big")
    near.send(b"\xff" * 6 + mac + struct.pack("!HHHBBH6sI6xI18x", 0x806, 1, 0x800, 6, 4, 1, mac, source["ip"], target["ip"]))
    assert near.receive()[22:28] == target["mac"].to_bytes(6, "big"), "ARP"
    assert all(exchange(near, far, a, b, (4000, 4001)) for a, b in pairs), "switched and routed"


def check_refusal(near, far, source, target):
    """Takes the source out of its group: where it lives if there are relays, and else at the receiver."""
    near.run(f"ovs-ofctl mod-flows br-int table=100,reg2={source['key']}/0x7fffffff,actions=drop")
    far.run(f"ovs-ofctl mod-flows br-int table=35,reg8={source['ip']},actions=set_field:{source['mac']}->metadata")
    time.sleep(1)
    assert not exchange(near, far, source, target, (4002, 4003), seconds=1), "a stranger got in"


def measure(switches):
    near, far = switches[:2]
    pairs = [(a, b) for a in tenant.on(1) if a["ip"] % SLICES == 0 for b in tenant.on(2) if b["ip"] % SLICES == 0]
    assert any(exchange(near, far, *pairs[0], (3000, 3001), seconds=1) for _ in range(30)), "the wires never came up"
    check(near, far, pairs)
    before, times = [switch.cpu("ovs-vswitchd") for switch in switches], []
    for serial in range(3000):
        began = time.monotonic()
        assert exchange(near, far, *pairs[serial % 20], (4000, 4001), serial)
        times.append(time.monotonic() - began)
    used = [(switch.cpu("ovs-vswitchd") - cpu) / len(times) / 2 * 1e6 for switch, cpu in zip(switches, before)]
    report("round trip", pairs=len(pairs), **spread(times), hypervisors_us_a_packet=sum(used[:2]), relays_us_a_packet=sum(used[2:]))
    if switches[2:]:
        began = time.monotonic()
        switches[2].kill()
        assert any(exchange(near, far, *pairs[0], (4000, 4001), serial, seconds=0.01) for serial in range(3000))
        report("a relay is killed", outage_ms=1000 * (time.monotonic() - began))
    check_refusal(near, far, *pairs[0])


for build in build_relays, build_mesh:
    print(build.__name__.removeprefix("build_"))
    with tempfile.TemporaryDirectory() as scratch:
        running = build(scratch)
        measure(running)
        for each in running:
            each.kill()
