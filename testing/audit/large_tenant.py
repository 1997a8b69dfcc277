"""The tenant `big` of neighbours.py, and pairs of changes that take it somewhere and back."""

SWITCHES = 8
MEMBERS = [f"m{i}" for i in range(64)]
# The first are no fields. The rest would take a switch out of reach, or are Tern's own to write.
NOT_TRIED = {"clear", "if_revision", "revision", "kind", "tenant", "name",
             "address", "datapath_id", "ovsdb", "adopt_from", "migrated_from", "earlier_sources", "found_down"}
# Of each kind, those that most depends on.
TARGETS = {
    "switch": ["hv-0"], "tenant": ["big"], "external_network": ["out"], "network": ["big/net", "big/many"],
    "router": ["big/r", "big/many"], "subnet": ["big/sub", "big/balanced"], "security_group": ["big/g0"],
    "port": ["big/p0", "big/m0"], "floating_ip": ["big/f0"], "load_balancer": ["big/b0"],
}


def op(verb, kind, path, **fields):
    tenant, _, name = path.rpartition("/")
    return {"op": verb, "kind": kind, "name": name, **({"tenant": tenant} if tenant else {}), **fields}


def rules(first):
    return [{"direction": "ingress", "protocol": "tcp", "port_min": first + 2 * i} for i in range(500)]


def routes(second):
    return [{"destination": f"7.{second}.{i // 250}.{i % 250}/32", "nexthop": "10.0.0.9"} for i in range(1000)]


def listeners(first):
    return [{"protocol": "tcp", "port": first + i} for i in range(16)]


def small_tenant(name):
    return [op("put", "tenant", name), op("put", "network", f"{name}/net"),
            op("put", "subnet", f"{name}/sub", network="net", cidr="10.0.0.0/24"),
            *(op("put", "port", f"{name}/p{i}", subnet="sub", switch=f"hv-{i}") for i in range(SWITCHES))]


def founding():
    """The changes that make it."""
    yield [op("put", "external_network", "out", cidr="198.18.0.0/16", switches=["hv-0", "hv-7"],
              pool="198.18.0.0/17", cidr6="2001:db8::/64", gateway_ip6="fe80::1", pool6="2001:db8:2::/48"),
           op("put", "external_network", "other", cidr="203.0.113.0/24", switches=["hv-6"]),
           op("put", "tenant", "big"), op("put", "router", "big/other"),
           *(op("put", "network", f"big/{name}") for name in ("net", "balanced", "many", "other")),
           *(op("put", "router", f"big/{name}", external_network="out") for name in ("r", "many")),
           op("put", "subnet", "big/sub", network="net", router="r", cidr="10.0.0.0/16", cidr6="fd00::/64",
              service_ip="192.0.2.79"),
           op("put", "subnet", "big/balanced", network="balanced", router="r", cidr="10.1.0.0/16", cidr6="fd01::/64",
              service_ip="192.0.2.79"),
           op("put", "subnet", "big/second", network="balanced", router="r", cidr="10.3.0.0/16"),
           op("put", "subnet", "big/public", network="net", router="r", cidr="10.2.0.0/16"),
           *(op("put", "security_group", f"big/g{i}", rules=rules(1)) for i in range(16))]
    for first in range(0, 10_000, 1000):
        yield [op("put", "port", f"big/p{i}", subnet="sub", switch=f"hv-{i % 4}", security_groups=["g0"])
               for i in range(first, first + 1000)]
    yield [*(op("put", "port", f"big/{name}", subnet="balanced", switch=f"hv-{i % 4}") for i, name in enumerate(MEMBERS)),
           *(op("put", "port", f"big/{name}", subnet="balanced") for name in ("address", "other"))]
    for i in range(64):
        yield [op("put", "load_balancer", f"big/b{i}", port="address", members=MEMBERS,
                  listeners=listeners(1000 + 16 * i), health_check={})]
    yield [each for i in range(2000) for each in (op("put", "port", f"big/f{i}", subnet="public", switch="hv-1"),
                                                  op("put", "floating_ip", f"big/f{i}", external_network="out", port=f"f{i}"))]
    yield [op("put", "subnet", f"big/s{i}", network="many", router="many", cidr=f"9.{i // 250}.{i % 250}.0/24", cidr6="auto")
           for i in range(2000)]


def patches(kind, path):
    """For each field, a patch that gives it another value."""
    net = int(path in ("big/balanced", "big/m0"))
    values = {
        "switch": {"tunnel_ip": "192.0.2.77", "zone": "elsewhere"},
        "tenant": {"quota": {"ports": 100_000}, "share": 16},
        "external_network": {
            "cidr": "198.18.0.0/15", "gateway_ip": "198.18.255.1", "pool": "198.18.0.0/16", "mtu": 1600,
            "switches": ["hv-4", "hv-5"], "down_switches": ["hv-0"], "tenants": ["big"], "ranges": [{"cidr": "198.51.100.0/24"}],
            "cidr6": "2001:db8:0:9::/64", "gateway_ip6": "2001:db8::9", "pool6": "2001:db8:2::/47"},
        "network": {"mtu": 1400},
        "router": {"routes": routes(0), "external_network": None, "external_ip": "198.18.100.1"},
        "subnet": {
            "network": "other", "cidr": "10.9.0.0/16", "gateway_ip": f"10.{net}.255.1", "cidr6": "fd09::/64", "router": "other",
            "dhcp": False, "dns_servers": ["192.0.2.53"], "metadata": True, "dns_domain": "big.test", "service_ip": "192.0.2.80",
            "host_routes": [{"destination": "7.0.0.0/8", "nexthop": f"10.{net}.0.9"}]},
        "security_group": {"rules": [*rules(2), {"direction": "ingress", "remote_group": "g0"}],
                           "add_rules": rules(2), "remove_rules": rules(1)},
        "port": {
            "subnet": "second", "ip": f"10.{net}.200.1", "ip6": f"fd0{net}::9", "mac": "52:54:00:00:00:01", "switch": "hv-5",
            "ofport": 60_000, "iface_id": "other", "security_groups": [f"g{i}" for i in range(16)], "filtered": False,
            "enabled": False, "locked": True, "allowed_address_pairs": [{"ip": f"10.{net}.201.{i}"} for i in range(10)],
            "migrating_to": "hv-5", "hostname": "other", "instance_id": "other", "project_id": "other", "limits": {"egress_kpps": 9},
            "network_names_only": True},
        "floating_ip": {"ip": "198.18.100.2", "port": "p0"},
        "load_balancer": {"port": "other", "listeners": listeners(9000), "members": MEMBERS[:0:-1], "health_check": {"port": 9},
                          "draining_members": MEMBERS[:8], "remove_members": MEMBERS[:8], "add_members": MEMBERS[:8]},
    }[kind]
    yield from ({field: value} for field, value in {**values, "labels": {"a": "b"}, "description": "other"}.items())
    if kind == "floating_ip":
        yield {"external_network": "other", "port": None, "ip": None}


def cases(read):
    """Each is a name, a change, and the change that undoes it."""
    for kind, paths in TARGETS.items():
        for path in paths:
            tenant, _, name = path.rpartition("/")
            saved = read(f"/v1{tenant and '/tenants/' + tenant}/{'switches' if kind == 'switch' else kind.replace('_', '-') + 's'}/{name}")
            saved = {field: value for field, value in saved.items() if field not in ("revision", "kind", "tenant", "name")}
            put = op("put", kind, path, **saved)
            for patch in patches(kind, path):
                fields = [field.removeprefix("add_").removeprefix("remove_") for field in patch]
                yield (f"patch {kind} {path} {' '.join(patch)}", [op("patch", kind, path, **patch)],
                       [op("patch", kind, path, **{field: saved.get(field) for field in fields})])
            yield f"put {kind} {path}", [{**put, "description": "other"}], [put]
            if kind not in ("tenant", "switch"):
                yield f"replace {kind} {path}", *[[op("delete", kind, path), put]] * 2
            if path in ("big/p0", "big/f0", "big/b0"):
                yield f"delete {kind} {path}", [op("delete", kind, path)], [put]
    crowd = [op("put", "port", f"brief/q{i}", subnet="wide", switch=f"hv-{i % SWITCHES}") for i in range(5000)]
    yield ("delete tenant brief", [*small_tenant("brief"), op("put", "subnet", "brief/wide", network="net", cidr="10.1.0.0/16"), *crowd],
           [op("delete", "tenant", "brief", cascade=True)])


def untried_fields(api, every_case):
    """The fields that the API lets a patch write, and no case does."""
    tried = {(each["kind"], field) for _, there, _ in every_case for each in there if each["op"] == "patch" for field in each}
    return [(kind, field) for kind in TARGETS
            for field, about in api["components"]["schemas"][kind.title().replace("_", "") + "Patch"]["properties"].items()
            if not about.get("readOnly") and field not in NOT_TRIED and (kind, field) not in tried]
