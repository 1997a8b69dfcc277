"""The audit's tenants, and the rules that network/pipeline/README.md says they become.

A register is a few tenants that are always rewritten together, by one change. Every address in
that change spells the change's number, so any resource or rule tells which change it came from:

    00110 | change: 19 bits | tenant of the register: 4 | host: 4        (48.0.0.0/5)

A change's `places` give, for each tenant, the switch of each port.
"""

import re
from ipaddress import IPv4Address
from socket import inet_aton

BASE = 48 << 24
GATEWAY_MAC = "027472000000"
BALLAST_GROUPS = ["b0", "b1", "b2"]
MARK = re.compile(r"ip_dst=((?:4[89]|5[0-5])\.[\d.]+)"
                  r"|reg8=0x(3[0-7][0-9a-f]{6})|eth_(?:src|dst)=0a:00:([0-9a-f:]{11})")
# A tunnel's far end, or the MAC in the low 48 bits of an identity.
DETAIL = re.compile(r"set_field:(?:0x[0-9a-f]*?(?=[0-9a-f]{1,12}->metadata))?([^,]+)->(?:tun_dst|metadata)")


def tenant_name(register, index):
    return f"audit-{register}-{index}"


def subnet_address(change, index):
    return BASE + (change << 8 | index << 4)


def change_of(address):
    return (number_of(address) - BASE) >> 8


def number_of(address):
    return int.from_bytes(inet_aton(address), "big") if isinstance(address, str) else address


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


def ops(register, change, places, bind=True, ballast=None):
    """Moves each tenant's subnet, and rewrites its security group and ports.

    With a `ballast`, the first tenant's ports are in further groups of that many rules each.
    """
    result = []
    for index, switches in enumerate(places):
        put = {"op": "put", "tenant": tenant_name(register, index), "name": "x"}
        cidr = f"{IPv4Address(subnet_address(change, index))}/28"
        result.append({**put, "kind": "subnet", "network": "x", "router": "x", "cidr": cidr})
        result.append({**put, "kind": "security_group", "rules": [{"direction": "ingress", "remote_cidr": cidr}]})
        groups = BALLAST_GROUPS if ballast is not None and index == 0 else []
        for name in groups:
            rules = [{"direction": "ingress", "protocol": "tcp", "port_min": 1 + 2 * i, "remote_cidr": cidr}
                     for i in range(ballast)]
            result.append({**put, "kind": "security_group", "name": name, "rules": rules})
        for name, ip, mac, switch in ports(change, index, switches):
            result.append({**put, "kind": "port", "name": name, "subnet": "x", "ip": ip, "mac": mac,
                           "security_groups": ["x", *groups], **({"switch": switch} if bind else {})})
    return result


def change_in(ops):
    """The number of the audit's change that has these operations, if it is one."""
    for op in ops:
        if op["kind"] == "subnet" and op["tenant"].startswith("audit-") and op["name"] == "x":
            return change_of(op["cidr"].partition("/")[0])
    return None


def fact(rule):
    """A rule of a register as (address, table, where it leads); None for any other rule."""
    mark = MARK.search(rule)
    if not mark:
        return None
    dotted, number, mac = mark.groups()
    address = number_of(dotted) if dotted else int(number or mac.replace(":", ""), 16)
    detail = DETAIL.search(rule)
    return address, int(rule[len("table="):rule.index(",")]), "" if not detail else detail[1] if "." in detail[1] else detail[1].zfill(12)


def facts(change, switch, tunnel_ips):
    """What a switch holds of a register whose last change is this one, sorted."""
    result = []
    for index, switches in enumerate(change.places):
        if switch not in switches:
            continue
        subnet = subnet_address(change.number, index)
        if index == 0:
            result += [(subnet, 36, "")] * len(BALLAST_GROUPS) * (change.ballast or 0)
        result += [(subnet, table, "") for table in (11, 12, 15, 36)]
        result += [(subnet + 1, 12, ""), (subnet + 1, 35, GATEWAY_MAC)]
        for address, home in enumerate(switches, subnet + 2):
            result.append((address, 35, f"0a00{address:08x}"))
            if home == switch:
                result += [(address, 1, ""), (address, 3, ""), (address, 20, "")]
            else:
                result.append((address, 20, tunnel_ips[home]))
    return sorted(result)
