"""What the audit's users do. Each function is one turn, which a thread repeats."""

import json
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor

import registers
from record import SECOND, now

WAIT = "?wait=installed&timeout=1s"
KEY_LIFE = 590 * SECOND
TOO_MANY = 520  # A tenant may have 512 unanswered requests at a node.
TOKENS = "/v1/tenants/audit-tokens/tokens"

saved = deque(maxlen=50_000)
revoked = []


def write(client, rng, choices):
    """A change that is retried until answered, and then read back at another node."""
    register, revision = rng.choice(choices), None
    if rng.random() < 0.5:
        seen = client.insist(lambda node: client.read(register, node, rng), rng)
        revision = seen.body["items"][0]["revision"]
    change = client.draft(register, register.scatter(rng), "insistent", if_revision=revision)
    twin = threading.Thread(target=client.send, args=(change, rng.choice(client.api.inputs)))
    if rng.random() < 0.1:
        twin.start()
    reply = client.save(change, rng, WAIT if rng.random() < 0.5 else "")
    if reply.status == 200:
        client.read(register, client.api.pick(rng, but=reply.node), rng)
        saved.append((now(), change))
        if rng.random() < 0.2:
            client.ask_installed(change, reply.body["group"], client.api.pick(rng))


def write_once(client, rng, choices, node):
    """A change that goes to one node, however ill, and is never retried."""
    register = rng.choice(choices)
    client.send(client.draft(register, register.scatter(rng), "once"), node, timeout=rng.choice([0.003, 1, 1, 10]))


def read(client, rng, choices, node):
    client.read(rng.choice(choices), node, rng)


def repeat(client, rng):
    """Sends a saved change again, or its key with other operations."""
    if not saved:
        return
    when, change = saved[-1 - rng.randrange(min(len(saved), rng.choice([100, 1000, 50_000])))]
    if now() - when > KEY_LIFE - 120 * SECOND:
        return
    if rng.random() < 0.8:
        client.send(change, client.api.pick(rng))
    else:
        other = client.draft(change.register, change.register.scatter(rng), "reused key")
        client.send(other, client.api.pick(rng), key_of=change)


def write_in_vain(client, rng, choices):
    """A dry run, or a change whose last operation is wrong."""
    register = rng.choice(choices)
    own = {"tenant": registers.tenant_name(register.name, 0)}
    wrong = rng.choice([
        None,
        {"op": "delete", "kind": "network", "name": "x", **own},
        {"op": "patch", "kind": "port", "name": "absent", "enabled": False, **own},
        {"op": "put", "kind": "port", "name": "bad", "subnet": "x", "ip": "::1", **own},
        {"op": "put", "kind": "router", "name": "x", "if_revision": 0, **own},
    ])
    change = client.draft(register, register.scatter(rng), "invalid" if wrong else "dry run",
                          after=[wrong] if wrong else [])
    client.send(change, client.api.pick(rng), "" if wrong else "?dry_run=true")


def write_over_limit(client, rng, register, token):
    """A tenant that has too many requests waiting at one node sends a change there, and again when they have ended."""
    node = client.api.pick(rng)
    with ThreadPoolExecutor(TOO_MANY) as pool:
        waits = [pool.submit(client.api.call, node, "GET", "/v1/events?wait=3s", token=token, timeout=6)
                 for _ in range(TOO_MANY)]
        time.sleep(1)
        change = client.draft(register, [register.switches], "once", bind=False)
        reply = client.send(change, node, token=token, timeout=6)
    if reply.status == 429 and all(wait.result().status > 0 for wait in waits):
        time.sleep(int(reply.retry_after or 1))
        client.send(change, node, token=token)


def write_obediently(client, rng, register, token):
    """The only client of its tenant. Its bodies are long, and it comes back when it is told to."""
    change = client.draft(register, [register.switches], "insistent", bind=False)
    client.save(change._replace(body=change.body + " " * rng.choice([0, 80_000, 80_000, 600_000])), rng, token=token)


def write_modestly(client, rng, register, token):
    """The only client of its tenant: one small change at a time, and it waits for each."""
    client.save(client.draft(register, [register.switches], "insistent", bind=False), rng, WAIT, token)


def bully(client, rng, register, token):
    """A large change, with no regard for earlier answers."""
    change = client.draft(register, [register.switches], "once", bind=False)
    client.send(change, client.api.pick(rng), token=token, timeout=12)


def write_the_same(client, rng):
    """The same put for the whole run, never with a key."""
    reply = client.api.call(client.api.pick(rng), "POST", "/v1/changes", json.dumps(
        {"ops": [{"op": "put", "kind": "network", "tenant": "audit-tokens", "name": "same"}]}))
    if reply.status == 200:
        client.record.add("same", **reply.fields(), revision=reply.body["resources"][0]["revision"])


def use_token(client, rng, token, node, expect):
    network = json.dumps({"ops": [{"op": "put", "kind": "network", "tenant": "audit-tokens", "name": "x"}]})
    call = rng.choice([("GET", "/v1/tenants/audit-tokens"), ("POST", "/v1/changes", network)])
    reply = client.api.call(node, *call, token=token, timeout=0.5)
    client.record.add("token", expect=expect, **reply.fields())


def cycle_token(client, rng):
    """Issues a token, tries it everywhere, revokes it, and tries it and older ones everywhere."""
    token = client.require(rng, "POST", TOKENS)["token"]
    for node in client.api.inputs:
        use_token(client, rng, token, node, 200)
    time.sleep(rng.choice([0, 0, 0.5]))
    # An issue that was retried may have left a second token.
    for listed in client.require(rng, "GET", TOKENS)["items"]:
        reply = client.insist(lambda node: client.api.call(node, "DELETE", f"{TOKENS}/{listed['id']}"), rng)
        if reply.status not in (200, 204, 404):
            raise RuntimeError(f"revoking: {reply}")
    for node in rng.sample(client.api.inputs, len(client.api.inputs)):
        use_token(client, rng, token, node, 401)
    revoked.append(token)


def use_revoked(client, rng, node):
    if revoked:
        use_token(client, rng, rng.choice(revoked[-rng.choice([1, 10, 10_000]):]), node, 401)
