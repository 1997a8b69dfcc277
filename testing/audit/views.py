"""The other ways to read a register, and what each must show after a given change."""

import json
import re
from ipaddress import IPv4Address

import registers

TRACED = re.compile(r"ARP request for ([\d.]+)")
WEIGHTS = {"one port": 3, "all tenants' subnets": 3, "a switch's ports": 3, "a switch's rules": 0.3,
           "trace": 6, "dry run": 2}


def port_fields(port):
    return [port["name"], port["ip"], port["mac"], port.get("switch")]


def look(client, rng, choices, node):
    register, how = rng.choice(choices), rng.choices(list(WEIGHTS), WEIGHTS.values())[0]
    view(client, node, how, register, rng.randrange(register.tenants), rng.choice(register.switches))


def write_and_read_rules(client, rng, choices, crowded):
    """Asks for a switch's rules the moment that a change is saved. Large changes may hold a crowded switch back."""
    register = rng.choice(choices)
    places = register.scatter(rng)
    if client.save(client.draft(register, places, "insistent"), rng).status == 200:
        reached = registers.span(places)
        view(client, client.api.pick(rng), "a switch's rules", register, 0, rng.choice(sorted(reached & crowded or reached)))


def view(client, node, how, register, index, switch):
    tenant = registers.tenant_name(register.name, index)
    port = f"/v1/tenants/{tenant}/ports/p00"
    own = lambda body: [item for item in body["items"] if item["tenant"].startswith(f"audit-{register.name}-")]
    request, observe = {
        "one port": (("GET", port), port_fields),
        "all tenants' subnets": (("GET", "/v1/resources?kind=subnet&limit=40"),
                                 lambda body: [subnet["cidr"] for subnet in own(body)]),
        "a switch's ports": (("GET", f"/v1/switches/{switch}/ports"),
                             lambda body: sorted(map(port_fields, own(body)))),
        "a switch's rules": (("GET", f"/v1/switches/{switch}/rules"),
                             lambda body: [fact for fact in map(registers.fact, body["rules"]) if fact and fact[1] != 36]),
        "trace": (("GET", port + "/trace?to=p01"), lambda body: TRACED.search(next(step["text"] for step in body["trace"]["steps"] if "text" in step))[1]),
        "dry run": (("PATCH", port + "?dry_run=true", json.dumps({"enabled": False})),
                    lambda body: port_fields(body["resources"][0])),
    }[how]
    reply = client.api.call(node, *request)
    client.record.add("view", how=how, register=register.name, tenant=index, switch=switch, **reply.fields(),
                      seen=observe(reply.body) if reply.status == 200 else None,
                      installed=how == "trace" and reply.status == 200 and reply.body["installed"])


def shows(view, change, history):
    """Whether a view is that of its register just after this change."""
    tenants = list(enumerate(change.places))
    if view.how == "all tenants' subnets":
        return view.seen == [f"{IPv4Address(registers.subnet_address(change.number, i))}/28" for i, _ in tenants]
    if view.how == "a switch's ports":
        return view.seen == sorted(port for i, switches in tenants
                                   for port in registers.ports(change.number, i, switches) if port[-1] == view.switch)
    if view.how == "a switch's rules":
        owner = lambda fact: getattr(history.changes.get(registers.change_of(fact[0])), "register", view.register)
        return view.seen is not None and sorted(tuple(fact) for fact in view.seen if owner(fact) == view.register) == [
            fact for fact in registers.facts(change, view.switch, history.setup.tunnel_ips) if fact[1] != 36]
    ports = registers.ports(change.number, view.tenant, change.places[view.tenant])
    return view.seen == (ports[1][1] if view.how == "trace" else ports[0])
