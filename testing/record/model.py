"""What changes do to resources, written from the manual. It shares no code with Tern."""

import functools
import ipaddress

ANY = "?"  # A value that Tern chooses, and that no client was shown.
OWNED = ["network", "router", "subnet", "security_group", "port", "floating_ip", "load_balancer"]
HIDDEN = (
    "switch",
    "ofport",
    "iface_id",
    "instance_id",
    "project_id",
    "migrating_to",
    "migrated_from",
    "earlier_sources",
    "gateway_switch",
    "by_number",
)
DEFAULTS = dict(
    network=dict(mtu=1450),
    subnet=dict(dhcp=True),
    router=dict(routes=[]),
    security_group=dict(rules=[]),
    port=dict(security_groups=[], filtered=True, enabled=True),
    load_balancer=dict(listeners=[], members=[]),
    external_network=dict(mtu=1500, down_switches=[]),
)
KEPT = dict(
    subnet=["gateway_ip"],
    router=["external_ip"],
    floating_ip=["ip"],
    external_network=["down_switches", "tenants"],
    tenant=["quota"],
    port=["ip", "mac", "ofport", "locked", "switch", "migrating_to", "migrated_from", "earlier_sources", "iface_id"]
    + ["instance_id", "project_id", "limits"],
)
SHOWN_IF_SET = "labels quota limits description locked dns_servers host_routes metadata allowed_address_pairs".split()
SHOWN_IF_SET += ["draining_members", "broadcast"]
REFS = dict(
    subnet=dict(network="network", router="router"),
    router=dict(external_network="external_network"),
    floating_ip=dict(external_network="external_network", port="port"),
    load_balancer=dict(port="port", members="port"),
    external_network=dict(switches="switch", tenants="tenant"),
    port=dict(
        subnet="subnet",
        security_groups="security_group",
        switch="switch",
        migrating_to="switch",
        migrated_from="switch",
        earlier_sources="switch",
    ),
)
META = (
    "op",
    "kind",
    "tenant",
    "name",
    "if_revision",
    "cascade",
    "revision",
    "up",
    "by_number",
    "gateway_switch",
    "add_rules",
    "remove_rules",
    "add_members",
    "remove_members",
    "down_members",
)
UNKNOWN = (0, 504)
ANY_READ = 2**53 - 1  # A revision that is never stale.
net = functools.cache(ipaddress.ip_network)
number = functools.cache(lambda text: int(ipaddress.ip_address(text)))


def base(cidr):
    return int(net(cidr).network_address)


def is_host(ip, cidr):
    return 0 < number(ip) - base(cidr) < net(cidr).num_addresses - 1


def address(value):
    return str(ipaddress.ip_address(value))


def key_of(it):
    return (it["kind"], it.get("tenant"), it["name"])


def home(key):
    return key[2] if key[0] == "tenant" else key[1]


def body(it):
    return {k: v for k, v in it.items() if k not in ("kind", "tenant", "name", "up")}


class Refused(Exception):
    pass


def differences(model, shown, tenant=False):
    return {
        k: (model.get(k), shown.get(k))
        for k in {*model, *shown}
        if k != "gateway_switch"
        and model.get(k) != ANY
        and (None if tenant and k in HIDDEN else model.get(k)) != shown.get(k)
    }


def referents(key, it):
    for field, kind in REFS.get(key[0], {}).items():
        value = it.get(field)
        for name in value if isinstance(value, list) else [value] * (value not in (None, ANY)):
            yield kind, key[1] if kind in OWNED else None, name
    for rule in it.get("rules", ()):
        if "remote_group" in rule:
            yield "security_group", key[1], rule["remote_group"]
    if key[0] in OWNED:
        yield "tenant", None, key[1]


def sources(port):
    """The switches that relay for a port, the latest first."""
    return ([port["migrated_from"]] if "migrated_from" in port else []) + port.get("earlier_sources", [])


def with_sources(port, names):
    port = {k: v for k, v in port.items() if k not in ("migrated_from", "earlier_sources")}
    return {
        **port,
        **({"migrated_from": names[0]} if names else {}),
        **({"earlier_sources": names[1:]} if names[1:] else {}),
    }


def with_members_edited(key, it, op):
    members, unwanted = it.get("members", []), op.get("remove_members", [])
    left = list(dict.fromkeys([m for m in members if m not in unwanted] + op.get("add_members", [])))
    if set(unwanted) - set(members) or set(op.get("draining_members") or ()) - set(left):
        raise Refused(404, key)
    return dict(it, members=left, draining_members=[m for m in left if m in it.get("draining_members", ())])


def down_members(it, before, port_now, port_before):
    """The last two give a port by its name. Tern's own changes say whom it has found down."""

    def held(balancer, port, name):
        return "switch" not in port or not port.get("enabled", True) or name in balancer.get("draining_members", ())

    def down(name):
        if held(it, port_now(name), name):
            return True
        if "found_down" in it:
            return name in it["found_down"]
        if before and name in before["members"] and port_before(name) and not held(before, port_before(name), name):
            return name in before["down_members"]
        return bool(before) and "health_check" in it

    return [name for name in it["members"] if down(name)]


def apply(state, ops, revision, deleted, by_tenant, shown=lambda key: {}):
    """The state maps each tenant, and None, to its resources. Gives the next state, the keys that were reached, and those made anew.

    `deleted` has the revisions that deleted something, by kind and tenant."""
    new, copied, reached, fresh, pinned, stale = dict(state), set(), {}, set(), set(), set()

    def old(key):
        return state.get(home(key), {}).get(key)

    def get(key):
        return new.get(home(key), {}).get(key)

    def put(key, value):
        if home(key) not in copied:
            copied.add(home(key))
            new[home(key)] = dict(new.get(home(key), {}))
        reached[key] = True
        new[home(key)].pop(key, None) if value is None else new[home(key)].__setitem__(key, value)

    def everything(kind):
        return [(k, v) for part in list(new.values()) for k, v in part.items() if k[0] == kind]

    for op in ops:
        key, kind, verb = key_of(op), op["kind"], op["op"]
        was = get(key)
        if was is None and verb != "put":
            raise Refused(404, key)
        current = 0 if was is None else revision if key in fresh else old(key)["revision"]
        if op.get("if_revision", current) != current:
            raise Refused(412, key)
        if was is not None and key not in fresh and op.get("revision", current) not in (current, ANY_READ):
            stale.add(key)
        if (
            op.get("revision", ANY_READ) != ANY_READ
            and "if_revision" not in op
            and old(key) is None
            and any(
                op["revision"] < r < revision for place in {kind, "tenant"} for r in deleted.get((place, home(key)), ())
            )
        ):
            raise Refused(412, key)
        if verb == "delete":
            put(key, None)
            if op.get("cascade") and kind == "tenant":
                [put(k, None) for k in list(new[key[2]])]
                for k, it in everything("external_network"):
                    if key[2] in it.get("tenants", ()):
                        put(k, dict(it, tenants=[t for t in it["tenants"] if t != key[2]]))
            elif op.get("cascade"):
                for k, it in everything("port"):
                    gone = ["migrating_to"] * (it.get("migrating_to") == key[2])
                    gone += ["switch", "ofport", "migrating_to", "migrated_from", "earlier_sources"] * (
                        it.get("switch") == key[2]
                    )
                    if gone or key[2] in sources(it):
                        put(
                            k,
                            {
                                f: v
                                for f, v in with_sources(it, [s for s in sources(it) if s != key[2]]).items()
                                if f not in gone
                            },
                        )
                for k, it in everything("external_network"):
                    if key[2] in it["switches"]:
                        put(k, dict(it, switches=[s for s in it["switches"] if s != key[2]]))
            continue
        if was is None:
            fresh.add(key)
        was = was or {}
        if by_tenant and "revision" in op and op["revision"] != (old(key) or {}).get("revision"):
            # A port that a tenant puts back gets no restraint that it lacks now.
            op = {k: v for k, v in op.items() if k not in ("limits", "locked") or was.get(k)}
        it = dict(was) if verb == "patch" else {k: was[k] for k in KEPT.get(kind, ()) if k in was}
        for k, v in op.items():
            if k in ("labels", "quota", "limits") and v is not None:
                v = {a: b for a, b in {**(it.get(k, {}) if verb == "patch" else {}), **v}.items() if b is not None}
            if k not in META:
                it.pop(k, None) if v is None else it.__setitem__(k, v)
        if "add_rules" in op or "remove_rules" in op:
            if any(rule not in it.get("rules", []) for rule in op.get("remove_rules", [])):
                raise Refused(404, key)
            it["rules"] = [rule for rule in it.get("rules", []) if rule not in op.get("remove_rules", [])]
            for rule in op.get("add_rules", []):
                it["rules"] += [rule] * (rule not in it["rules"])
        if kind == "load_balancer":
            it = with_members_edited(key, it, op)
        if op.get("ip") or op.get("gateway_ip"):
            pinned.add(key)
        if kind == "port":
            for field, scope in (("ip", "subnet"), ("mac", "subnet"), ("ofport", "switch")):
                if op.get(field) is None:
                    it[field] = was.get(field, ANY) if it.get(scope) == was.get(scope) else ANY
            if it.get("switch") != was.get("switch") and was.get("migrating_to"):
                if op.get("migrating_to") in (None, was["migrating_to"]):
                    it.pop("migrating_to", None)
                if was["migrating_to"] == it.get("switch"):
                    it = with_sources(it, [was.get("switch"), *sources(was)])
            if op.get("migrated_from", True) is None:
                it = with_sources(it, [])
            if "switch" not in it and not op.get("ofport"):
                it.pop("ofport", None)
            it.setdefault("iface_id", ANY)
        put(key, it)
    for key in [k for k in reached if k[0] == "subnet" and get(k) and old(k) and get(k)["cidr"] != old(k)["cidr"]]:
        source, target = old(key)["cidr"], get(key)["cidr"]
        ports = [
            k
            for k, it in new[key[1]].items()
            if k[0] == "port" and it["subnet"] == key[2] and k not in fresh and old(k)["subnet"] == key[2]
        ]
        for k, field in [(key, "gateway_ip")] + [(k, "ip") for k in ports]:
            ip = get(k).get(field)
            if ip == ANY:
                put(k, dict(get(k)))
            elif (
                ip
                and k not in pinned
                and not is_host(ip, target)
                and 0 <= number(ip) - base(source) < net(source).num_addresses
            ):
                put(k, {**get(k), field: address(number(ip) - base(source) + base(target))})
    renewed = {
        k[2]
        for k in reached
        if k[0] == "switch" and get(k) and (k in fresh or get(k)["datapath_id"] != old(k)["datapath_id"])
    }
    for key, it in everything("port") if renewed else ():  # A new switch of the name ends a migration's tail.
        if sources(it) and {*sources(it), it.get("switch")} & renewed:
            put(key, with_sources(it, [s for s in sources(it) if not {s, it.get("switch")} & renewed]))
    for tenant in {k[1] for k in reached if k[0] == "port"}:
        for key, it in list(new[tenant].items()):
            if any(("port", tenant, name) in reached for name in it.get("members", ())):
                put(key, it)
    for key in list(reached):
        if get(key) is None:
            continue
        kind, it, before = key[0], {**DEFAULTS.get(key[0], {}), **get(key)}, None if key in fresh else old(key)
        if kind in ("subnet", "external_network"):
            it.setdefault("gateway_ip", address(base(it["cidr"]) + 1))
        if kind == "external_network":
            it["down_switches"] = [s for s in it["down_switches"] if s in it["switches"]]
            if ranges := it.pop("ranges", None):
                it["ranges"] = [{"gateway_ip": address(base(each["cidr"]) + 1), **each} for each in ranges]
        if kind in ("router", "floating_ip"):
            field = "ip" if kind == "floating_ip" else "external_ip"
            if "external_network" not in it:
                it.pop(field, None)
            elif (
                field not in it
                or before
                and before.get("external_network") != it["external_network"]
                and it[field] == before.get(field)
            ):
                it[field] = ANY
        if kind == "port":
            if it.get("anti_spoofing"):
                del it["anti_spoofing"]
            if "cidr6" in (get(("subnet", key[1], it["subnet"])) or {}):
                it.setdefault("ip6", ANY)
            may = (
                []
                if not before or "switch" not in it
                else [before["switch"], *sources(before)][:16]
                if before.get("migrating_to") == it["switch"]
                else sources(before)
                if before.get("switch") == it["switch"]
                else []
            )
            it = with_sources(it, [s for s in may if s in sources(it) and s != it.get("migrating_to")])
        if kind == "load_balancer":
            it["down_members"] = down_members(
                it,
                before,
                lambda name: get(("port", key[1], name)) or {},
                lambda name: ("port", key[1], name) not in fresh and old(("port", key[1], name)),
            )
            it.pop("found_down", None)
        for k in SHOWN_IF_SET:
            if not it.get(k, True):
                del it[k]
        it.pop("revision", None)
        for k in [k for k, v in it.items() if v == ANY]:
            it[k] = shown(key).get(k, ANY)
        if key in stale and key not in fresh and differences(dict(it, revision=before["revision"]), before):
            raise Refused(412, key)
        put(key, dict(it, revision=revision))
    return new, list(reached), fresh


def violations(state, before, reached):
    """What the manual forbids in the end state of a change."""
    homes = {home(key) for key in reached}
    for tenant in state if None in homes else {None, *homes}:
        part, taken = state.get(tenant, {}), set()
        subnets = [(k, it) for k, it in part.items() if k[0] == "subnet"]
        for key, it in part.items():
            for other in referents(key, it):
                if other not in state.get(home(other), {}):
                    yield "dangling", key, other
            outside = state.get(None, {}).get(("external_network", None, it.get("external_network")), {})
            if tenant not in outside.get("tenants", [tenant]):
                yield "not admitted", key
            claims = []
            if key[0] == "port" and (subnet := part.get(("subnet", tenant, it["subnet"]))):
                claims = [
                    ("ip", it["subnet"], it["ip"]),
                    ("mac", subnet["network"], it["mac"]),
                    ("iface", it["iface_id"]),
                ]
                if it["ip"] != ANY and not is_host(it["ip"], subnet["cidr"]):
                    yield "outside", key
                if "migrating_to" in it and it.get("switch") in (None, it["migrating_to"]):
                    yield "migration", key
                if "anti_spoofing" in it and (it["filtered"] or "allowed_address_pairs" in it):
                    yield "open", key
            elif key[0] == "subnet":
                claims = [("ip", key[2], it["gateway_ip"])]
                if not is_host(it["gateway_ip"], it["cidr"]):
                    yield "outside", key
                for other, that in subnets:
                    if (
                        other < key
                        and net(it["cidr"]).overlaps(net(that["cidr"]))
                        and (it["network"] == that["network"] or it.get("router", 1) == that.get("router", 2))
                    ):
                        yield "overlap", key, other
            elif key[0] == "floating_ip" and "port" in it:
                claims = [("floats", it["port"])]
            elif key[0] == "load_balancer":
                ports = [part.get(("port", tenant, name), {}) for name in [it["port"], *it["members"]]]
                networks = {part.get(("subnet", tenant, port.get("subnet")), {}).get("network") for port in ports}
                if "switch" in ports[0] or it["port"] in it["members"] or len(networks) > 1:
                    yield "balancer", key
                for each in it["listeners"]:
                    claims.append(("listens", it["port"], each["protocol"], each["port"]))
                    claims += [("serves", name, each["protocol"], each["target_port"]) for name in it["members"]]
            for claim in claims:
                if claim in taken and claim[-1] != ANY:
                    yield "taken", key, claim
                taken.add(claim)
        for field, most in part.get(("tenant", None, tenant), {}).get("quota", {}).items():

            def count(where):
                return sum(k[0] == field[:-1] for k in where)

            if count(part) > max(most, count(before.get(tenant, {}))):
                yield "quota", tenant, field
