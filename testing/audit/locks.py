"""Conditional requests. A lock is a security group without members, whose one rule spells who wrote it last."""

import json
import threading
from collections import defaultdict, deque
from ipaddress import IPv4Address

from client import next_number

TENANT = "audit-locks"
NAMES = ["l0", "l1", "l2"]
KEY = "audit-lock-"
BASE = 56 << 24

# For each lock, the tags that this process has seen, with the number of the write that each stood for.
tags = defaultdict(lambda: deque(maxlen=6))


def writes_in(group):
    """The numbers of a group's changes to locks; None for one without its key."""
    keys = [change.get("idempotency_key") for change in group["changes"]
            if any(op.get("tenant") == TENANT for op in change["ops"])]
    return [key and int(key.removeprefix(KEY)) for key in keys]


def condition(rng, name):
    """A header, and what it means: `bases` is "*", or the writes whose tags it has."""
    header = rng.choice(["If-Match", "If-Match", "If-None-Match"])
    known = list(tags[name])
    if not known or rng.random() < 0.3:
        return {header: "*"}, {"header": header, "bases": "*", "weak": False}
    chosen, weak = rng.choice([known[-1:], known[-1:], known[-3:], [rng.choice(known)]]), rng.random() < 0.1
    return ({header: ", ".join("W/" * weak + tag for tag, _ in chosen)},
            {"header": header, "bases": [number for _, number in chosen], "weak": weak})


def call(client, node, name, method, headers, meaning, number=None, dry=False):
    rule = {"direction": "ingress", "remote_cidr": f"{IPv4Address(BASE + (number or 0))}/32"}
    reply = client.api.call(node, method, f"/v1/tenants/{TENANT}/security-groups/{name}" + "?dry_run=true" * dry,
                            json.dumps({"rules": [rule]}) if method in ("PUT", "PATCH") else None,
                            number and f"{KEY}{number}", headers=headers, timeout=2.5)
    seen = tag = None
    if reply.status == 200 and method != "DELETE" and not dry:
        resource = reply.body if method == "GET" else reply.body["resources"][0]
        seen, tag = int(IPv4Address(resource["rules"][0]["remote_cidr"][:-3])) - BASE, reply.tag
        if tag and (tag, seen) not in list(tags[name]):
            tags[name].append((tag, seen))
    client.record.add("lock call", lock=name, method=method, number=number, dry=dry, **meaning, **reply.fields(),
                      seen=seen, tag=tag)
    return reply, seen


def insist(client, rng, name, method, headers, meaning, first=None):
    number, nodes = next_number(), [first]
    client.insist(lambda node: call(client, nodes and nodes.pop() or node, name, method, headers, meaning, number)[0],
                  rng)


def read(client, rng, node):
    name = rng.choice(NAMES)
    call(client, node, name, "GET", *(condition(rng, name) if rng.random() < 0.7 else ({}, {"header": None})))


def write(client, rng):
    name, method = rng.choice(NAMES), rng.choice(["PUT", "PUT", "PUT", "PATCH", "DELETE"])
    if rng.random() < 0.15:
        call(client, client.api.pick(rng), name, method, *condition(rng, name), next_number(), dry=True)
    else:
        insist(client, rng, name, method, *condition(rng, name))


def race(client, rng):
    """One writer at each input controller, all with the same tag, or all to create."""
    name = rng.choice(NAMES)
    reply, seen = call(client, client.api.pick(rng), name, "GET", {}, {"header": None})
    if reply.status == 200:
        terms = {"If-Match": reply.tag}, {"header": "If-Match", "bases": [seen], "weak": False}
    else:
        terms = {"If-None-Match": "*"}, {"header": "If-None-Match", "bases": "*", "weak": False}
    methods = ["PUT", "PATCH", "DELETE"] if reply.status == 200 else ["PUT"]
    racers = [threading.Thread(target=insist, args=(client, rng, name, rng.choice(methods), *terms, node))
              for node in client.api.inputs]
    for racer in racers:
        racer.start()
    for racer in racers:
        racer.join()
