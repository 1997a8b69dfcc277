"""Reads and changes registers, and records every attempt."""

import json
import multiprocessing
import time
import zlib
from collections import namedtuple

import registers
from api import TRY_AGAIN, Api
from record import SECOND, now

PATIENCE = 120 * SECOND
NUMBERS = multiprocessing.Value("i", 0)

Change = namedtuple("Change", "number register body")


def digest(value):
    return zlib.crc32(json.dumps(value, sort_keys=True).encode())


def next_number():
    with NUMBERS.get_lock():
        NUMBERS.value += 1
        return NUMBERS.value


class Register(namedtuple("Register", "name tenants ports switches patient ballasts", defaults=(False, ()))):
    """A patient one's changes obey Retry-After. The others' are sent again at once."""

    def scatter(self, rng):
        return [rng.choices(self.switches, k=self.ports) for _ in range(self.tenants)]


class Client:
    def __init__(self, manifest, record):
        self.api = Api(manifest)
        self.record = record
        self.cached = {}

    def draft(self, register, places, style, before=(), after=(), if_revision=None, bind=True):
        """Numbers and records a change. Its `style` tells the judge how it will be sent."""
        number = next_number()
        ballast = register.ballasts[number % len(register.ballasts)] if register.ballasts else None
        ops = registers.ops(register.name, number, places, bind, ballast)
        if if_revision is not None:
            ops[-1]["if_revision"] = if_revision
        ops = [*before, *ops, *after]
        self.record.add("change", number=number, register=register.name, places=places, style=style,
                        if_revision=if_revision, ops=len(ops), ballast=ballast)
        return Change(number, register, json.dumps({"ops": ops}))

    def send(self, change, node, query="", key_of=None, token=None, timeout=2.5):
        reply = self.api.call(node, "POST", "/v1/changes" + query, change.body,
                              f"audit-{(key_of or change).number}", token, timeout)
        answer = {"group": None}
        if reply.status == 200 and "dry_run" not in query:
            resources = reply.body["resources"]
            answer = {"group": reply.body["group"], "installed": reply.body["installed"],
                      "revision": max(resource.get("revision", 0) for resource in resources),
                      "digest": digest(resources), "waited": "wait=" in query, "pending": reply.body.get("pending_switches")}
        elif reply.status not in TRY_AGAIN and reply.status != 200:
            answer["detail"] = reply.body["detail"]
        self.record.add("send", number=change.number, **reply.fields(), **answer)
        return reply

    def insist(self, attempt, rng, patient=False):
        """Makes an attempt at one node after another, until one gives a final answer."""
        node, deadline = None, now() + PATIENCE
        while True:
            node = self.api.pick(rng, but=node)
            reply = attempt(node)
            if reply.status not in TRY_AGAIN or now() > deadline:
                return reply
            time.sleep(int(reply.retry_after) if patient and reply.status == 429 else 0.1)

    def require(self, rng, method, path, body=None):
        """The body of a call that the run cannot do without."""
        text = body and json.dumps(body)
        reply = self.insist(lambda node: self.api.call(node, method, path, text, timeout=20), rng)
        if not 200 <= reply.status < 300:
            raise RuntimeError(f"{method} {path}: {reply}")
        return reply.body

    def save(self, change, rng, query="", token=None):
        return self.insist(lambda node: self.send(change, node, query, token=token), rng, change.register.patient)

    def read(self, register, node, rng, timeout=1.5):
        index = rng.randrange(register.tenants)
        path = f"/v1/tenants/{registers.tenant_name(register.name, index)}/ports"
        known = self.cached.get(path) if rng.random() < 0.5 else None
        reply = self.api.call(node, "GET", path, timeout=timeout, headers=known and {"If-None-Match": known.tag} or ())
        if reply.status == 200 and reply.tag:
            self.cached[path] = reply
        elif reply.status == 304:
            reply = reply._replace(body=known.body)
        items = reply.body["items"] if reply.status in (200, 304) else []
        self.record.add("read", register=register.name, tenant=index, **reply.fields(),
                        ports=[[port["name"], port["ip"], port["mac"], port.get("switch")] for port in items],
                        revisions=sorted({port["revision"] for port in items}))
        return reply

    def ask_installed(self, change, group, node):
        reply = self.api.call(node, "GET", f"/v1/groups/{group}?wait=installed&timeout=300ms")
        self.record.add("ask", number=change.number, **reply.fields(),
                        installed=reply.status == 200 and reply.body["installed"], waited=True,
                        pending=reply.body.get("pending_switches") if reply.status == 200 else None)
