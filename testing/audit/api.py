"""Single HTTP attempts at one named controller. Nothing is retried or hidden here."""

import http.client
import json
import ssl
from collections import defaultdict, namedtuple

from record import SECOND, now

NOT_SENT = -1
NO_ANSWER = 0
UNKNOWN = (NO_ANSWER, 504)
TRY_AGAIN = (NOT_SENT, 429, 503, *UNKNOWN)


def queue_full(call):
    return call.status == 429 and "too many unanswered requests" in call.detail


class Reply(namedtuple("Reply", "node start end status body tag retry_after")):
    @property
    def detail(self):
        return self.body["detail"]

    def fields(self):
        refusal = {"retry_after": self.retry_after, "detail": self.detail} if self.status in (429, 503) else {}
        return {"node": self.node, "start": self.start, "end": self.end, "status": self.status, **refusal}


class Api:
    """Keeps connections open. Threads may share one; processes may not."""

    def __init__(self, manifest):
        self.token = manifest["token"]
        self.tls = manifest.get("ca") and ssl.create_default_context(cafile=manifest["ca"])
        self.addresses = {node["name"]: (node["host"], node["port"]) for node in manifest["nodes"]}
        self.inputs = [node["name"] for node in manifest["nodes"] if node["role"] == "input"]
        self.idle = defaultdict(list)
        self.failed_at = defaultdict(int)

    def pick(self, rng, but=None):
        """An input controller, as a rule one that has not just failed."""
        others = [node for node in self.inputs if node != but]
        well = [node for node in others if now() - self.failed_at[node] > 2 * SECOND]
        return rng.choice(well if well and rng.random() < 0.97 else others)

    def connect(self, node, timeout):
        if self.tls:
            link = http.client.HTTPSConnection(*self.addresses[node], timeout=timeout, context=self.tls)
        else:
            link = http.client.HTTPConnection(*self.addresses[node], timeout=timeout)
        link.connect()
        return link

    def call(self, node, method, path, body=None, key=None, token=None, timeout=1.5, headers=()):
        headers = {"Authorization": "Bearer " + (token or self.token), **dict(headers)}
        if key:
            headers["Idempotency-Key"] = key
        start, status, link, text, is_json = now(), NOT_SENT, None, b"", False
        tag = retry_after = None
        try:
            try:
                link = self.idle[node].pop()
            except IndexError:
                link = self.connect(node, timeout)
            link.sock.settimeout(timeout)
            status = NO_ANSWER
            link.request(method, path, body and body.encode(), headers)
            response = link.getresponse()
            text = response.read()
            status, is_json = response.status, "json" in response.getheader("content-type", "")
            tag, retry_after = response.getheader("etag"), response.getheader("retry-after")
            if link.sock:
                self.idle[node].append(link)
        except (OSError, http.client.HTTPException):
            if link:
                link.close()
        end = now()
        if status in TRY_AGAIN and status != 429:
            self.failed_at[node] = end
        body = json.loads(text) if is_json and text else text.decode()
        return Reply(node, start, end, status, body, tag, retry_after)
