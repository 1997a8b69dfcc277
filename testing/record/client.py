"""Sends requests, and records each with its answer."""

import hashlib
import http.client
import itertools
import json
import os
import subprocess
import threading
import time
from pathlib import Path
from urllib.parse import quote, urlsplit

PATHS = dict(
    network="networks",
    subnet="subnets",
    router="routers",
    security_group="security-groups",
    port="ports",
    floating_ip="floating-ips",
    load_balancer="load-balancers",
    switch="switches",
    tenant="tenants",
    external_network="external-networks",
)
OWNED = ["network", "router", "subnet", "security_group", "port", "floating_ip", "load_balancer"]
COUNTS = dict(network=3, router=2, subnet=4, security_group=4, port=24, floating_ip=3, load_balancer=2)


def url(kind, tenant=None, name=None):
    return ("/v1/tenants/%s/" % tenant if kind in OWNED else "/v1/") + PATHS[kind] + ("/" + quote(name) if name else "")


def digest(rules):
    return hashlib.sha256("\n".join(sorted(rules)).encode()).hexdigest()


class Client:
    def __init__(self, options, folder):
        self.o, self.folder = options, folder
        self.out, self.lock, self.local = open(folder / "record.jsonl", "w"), threading.Lock(), threading.local()
        self.ids, self.stop, self.done = itertools.count(1), threading.Event(), threading.Event()
        self.seen, self.etags, self.tokens, self.old = {}, {}, {}, []
        self.tenants = ["t%d" % i for i in range(options.tenants)]
        self.final_group, self.crashed, self.first, self.switch_lock, self.newest = None, [], 1, threading.Lock(), 1
        self.mounts, self.notes = [], Path("/dev/shm", "tern-record-%d" % os.getpid())

    def tern(self, *words, timeout=150, program="./tern"):
        return subprocess.run(
            [program, *map(str, words), "--dir", str(self.folder / "c")],
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def note(self, **line):
        text = json.dumps(line)
        with self.lock:
            self.out.write(text + "\n")

    def raw(self, node, method, path, body=None, token=None, headers=None, timeout=14):
        pool = self.local.__dict__.setdefault("pool", {})
        try:
            link = pool.pop(node, None) or http.client.HTTPConnection(urlsplit(self.api[node]).netloc, timeout=2)
            if not link.sock:
                link.connect()
        except OSError:
            return -1, None, None  # Never sent.
        try:
            link.sock.settimeout(timeout)
            link.request(
                method,
                path,
                None if body is None else json.dumps(body).encode(),
                {"Authorization": "Bearer " + (token or self.token), **(headers or {})},
            )
            reply = link.getresponse()
            data = reply.read()
            pool[node], self.local.retry_after = link, reply.getheader("Retry-After")
            if "json" in (reply.getheader("Content-Type") or "") and data:
                data = json.loads(data)
            return reply.status, data or None, reply.getheader("ETag")
        except (OSError, http.client.HTTPException):
            link.close()
            return 0, None, None

    def call(self, what, node, method, path, body=None, who="operator", token=None, headers=None, timeout=14, **more):
        start = time.time()
        status, answer, etag = self.raw(node, method, path, body, token, headers, timeout)
        if what == "rules-now" and status == 200:
            answer["digest"] = digest(answer["rules"])
            answer["rules"] = [
                rule for rule in answer["rules"] if rule.startswith(("table=1,", "table=20,", "table=35,"))
            ]
        self.note(
            what=what,
            node=node,
            method=method,
            path=path,
            who=who,
            headers=headers,
            t0=start,
            t1=time.time(),
            status=status,
            answer=None if isinstance(answer, bytes) else answer,
            etag=etag,
            **(dict(retry_after=self.local.retry_after) if status in (429, 503) else {}),
            **more,
        )
        if status in (-1, 429, 503):
            time.sleep(0.05)
        return status, answer, etag

    def insist(self, rng, what, method, path, body=None, seconds=60, **more):
        end = time.time() + seconds
        while True:
            result = self.call(what, rng.randrange(len(self.api)), method, path, body, **more)
            if result[0] not in (-1, 0, 429, 503, 504) or time.time() > end:
                return result

    def change(
        self, rng, ops, who="operator", token=None, single=False, wait=None, headers=None, dry=False, plain=False
    ):
        number, headers = next(self.ids), dict(headers or {})
        keyless = not plain and not dry and who != "compute" and rng.random() < 0.05 and ops[0]["op"] != "delete"
        if keyless:
            ops[0]["description"] = "keyless-%d" % number
        elif not dry:
            headers["Idempotency-Key"] = "k%d" % number
        query = ["dry_run=true"] if dry else []
        if not dry and (wait or wait is None and rng.random() < 0.4):
            until = "installed" if wait else rng.choice(["installed", "reachable"])
            query += ["wait=" + until, "timeout=" + ("12s" if wait else rng.choice(["1ms", "20ms", "300ms", "2s"]))]
        if not dry and rng.random() < 0.05:
            query.append("spare_running=true")
        method, path, body = "POST", "/v1/changes", {"ops": ops}
        if single:
            op = ops[0]
            method, path = op["op"].upper(), url(op["kind"], op.get("tenant"), op["name"])
            body = {k: v for k, v in op.items() if k not in ("op", "kind", "tenant", "name", "if_revision", "cascade")}
            query += ["%s=%s" % (k, json.dumps(op[k])) for k in ("if_revision", "cascade") if k in op]
            body = None if method == "DELETE" else body
        path += "?" + "&".join(query) if query else ""
        self.note(what="request", id=number, ops=ops, who=who, headers=headers, dry=dry, keyless=keyless)

        def send(node, timeout):
            return self.call("change", node, method, path, body, who, token, headers, timeout, id=number)

        if not keyless and not dry and rng.random() < 0.03:  # A twin at another controller, at the same moment.
            threading.Thread(target=send, args=(rng.randrange(len(self.api)), 5), daemon=True).start()
        end, timeout = (
            time.time() + 60,
            rng.choice([0.002, 0.3]) if rng.random() < 0.08 and not plain else 1.5 if wait else 3,
        )
        for attempt in itertools.count(rng.randrange(len(self.api))):
            status, answer, etag = send(attempt % len(self.api), timeout)
            timeout = 1.5 if wait else 3
            if status not in (-1, 0, 429, 503, 504) or keyless and status != -1 or dry or time.time() > end:
                break
        if not keyless and not dry:
            self.old.append((time.time(), send, method, path, who, token, headers, number))
        if status == 200 and not dry:
            self.newest = answer["group"]
            for op in ops:
                if op["op"] == "delete":
                    self.seen.pop((op["kind"], op.get("tenant"), op["name"]), None)
                    if op["kind"] == "tenant":
                        [self.seen.pop(key, None) for key in list(self.seen) if key[1] == op["name"]]
            for it in answer["resources"]:
                self.remember(it, etag)
        return status, answer

    def remember(self, it, etag=None):
        key = (it["kind"], it.get("tenant"), it["name"])
        self.seen[key] = it
        if etag:
            self.etags[key] = etag
