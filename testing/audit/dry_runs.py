"""Looks for what a dry run might leave behind: a resource, a deletion, a used address or a used key."""

import json

from api import TRY_AGAIN

TENANT = "audit-dry"
FOUNDING_OPS = [
    {"op": "put", "kind": "tenant", "name": TENANT},
    {"op": "put", "kind": "network", "tenant": TENANT, "name": "n"},
    {"op": "put", "kind": "subnet", "tenant": TENANT, "name": "s", "network": "n", "cidr": "10.0.0.0/16"},
    {"op": "put", "kind": "port", "tenant": TENANT, "name": "p0", "subnet": "s"},
]


class Rehearser:
    """The tenant's only client. Each turn rehearses at every node, and then really replaces the one port."""

    def __init__(self):
        self.count = 0

    def turn(self, client, rng):
        self.count += 1
        key, port = f"audit-dry-{self.count}", {"kind": "port", "tenant": TENANT}
        put = lambda name: {"op": "put", **port, "name": name, "subnet": "s"}
        real = [{"op": "delete", **port, "name": f"p{self.count - 1}"}, put(f"p{self.count}")]

        def send(node, ops, query=""):
            return client.api.call(node, "POST", "/v1/changes" + query, json.dumps({"ops": ops}), key, timeout=2.5)

        for node in client.api.inputs:
            ops = rng.choice([real, [put("ghost-1"), put("ghost-2")],
                              [{"op": "delete", "kind": "tenant", "name": TENANT, "cascade": True}]])
            if (rehearsal := send(node, ops, "?dry_run=true")).status not in TRY_AGAIN:
                after = client.api.call(node, "GET", f"/v1/tenants/{TENANT}/ports")
                self.note(client, "after", after, "items", rehearsal.status)
        self.note(client, "real", client.insist(lambda node: send(node, real), rng), "resources")

    def note(self, client, what, reply, member, rehearsed=200):
        ports = reply.body[member] if reply.status == 200 else []
        client.record.add("rehearsal", what=what, count=self.count, rehearsed=rehearsed, **reply.fields(),
                          ports=[[port["name"], port["ip"]] for port in ports])
