"""The audit's tenants, and the rules that docs/pipeline.md says they become.

A register is a few tenants that are always rewritten together, by one change. Every address in
that change spells the change's number, so any resource or rule tells which change it came from:

    00110 | change: 19 bits | tenant of the register: 4 | host: 4        (48.0.0.0/5)

A change's `places` give, for each tenant, the switch of each port.
"""

import re
from ipaddress import IPv4Address

BASE = 48 << 24
GATEWAY_MAC = "0x27472000000"
MARK = re.compile(r"(?:ip_src|ip_dst|arp_spa)=((?:4[89]|5[0-5])\.[\d.]+)"
                  r"|reg2=0x(3[0-7][0-9a-f]{6})|eth_dst=0a:00:([0-9a-f:]{11})")
DETAIL = re.compile(r"set_field:([^,]+)->(?:tun_dst|metadata)")


def tenant_name(register, index):
    return f"audit-{register}-{index}"


def subnet_address(change, index):
    return BASE + (change << 8 | index << 4)


def change_of(address):
    return (int(IPv4Address(address)) - BASE) >> 8


def span(places):
    return {switch for switches in places for switch in switches}


def ports(change, index, switches):
    """Name, IP, MAC and switch of each port of one tenant."""
    first = subnet_address(change, index) + 2
    return [[f"p{i:02}", str(IPv4Address(first + i)), "0a:00:" + (first + i).to_bytes(4, "big").hex(":"), switch]
            for i, switch in enumerate(switches)]


def founding_ops(register, tenants):
    ops = []
    for index in range(tenants):
        tenant = tenant_name(register, index)
        ops.append({"op": "put", "kind": "tenant", "name": tenant})
        ops += [{"op": "put", "kind": kind, "tenant": tenant, "name": "x"} for kind in ("network", "router")]
    return ops


def ops(register, change, places, bind=True):
    """Moves each tenant's subnet, and rewrites its security group and ports."""
    result = []
    for index, switches in enumerate(places):
        put = {"op": "put", "tenant": tenant_name(register, index), "name": "x"}
        cidr = f"{IPv4Address(subnet_address(change, index))}/28"
        result.append({**put, "kind": "subnet", "network": "x", "router": "x", "cidr": cidr})
        result.append({**put, "kind": "security_group", "rules": [{"direction": "ingress", "remote_cidr": cidr}]})
        for name, ip, mac, switch in ports(change, index, switches):
            result.append({**put, "kind": "port", "name": name, "subnet": "x", "ip": ip, "mac": mac,
                           "security_groups": ["x"], **({"switch": switch} if bind else {})})
    return result


def change_in(ops):
    """The number of the audit's change that has these operations, if it is one."""
    for op in ops:
        if op["kind"] == "subnet" and op["tenant"].startswith("audit-"):
            return change_of(op["cidr"].partition("/")[0])
    return None


def fact(rule):
    """A rule of a register as (address, table, where it leads); None for any other rule."""
    mark = MARK.search(rule)
    if not mark:
        return None
    dotted, number, mac = mark.groups()
    address = int(IPv4Address(dotted)) if dotted else int(number or mac.replace(":", ""), 16)
    detail = DETAIL.search(rule)
    return address, int(rule[len("table="):rule.index(",")]), detail[1] if detail else ""


def facts(change, places, switch, tunnel_ips):
    """What a switch holds of a register whose last change is this one, sorted."""
    result = []
    for index, switches in enumerate(places):
        if switch not in switches:
            continue
        subnet = subnet_address(change, index)
        result += [(subnet, table, "") for table in (11, 12, 15, 36)]
        result += [(subnet + 1, 12, ""), (subnet + 1, 35, GATEWAY_MAC)]
        for address, home in enumerate(switches, subnet + 2):
            result.append((address, 35, hex(0x0A << 40 | address)))
            if home == switch:
                result += [(address, 0, ""), (address, 0, ""), (address, 20, "")]
            else:
                result.append((address, 20, tunnel_ips[home]))
    return sorted(result)
