"""Tern's HTTP API, at whichever input controller answers."""
import datetime
import json
import pathlib
import urllib.parse
import uuid
from typing import Callable, Sequence

import urllib3
from oslo_utils import timeutils

from networking_tern.model import EXTERNAL_NETWORK, Fields, Key

# Tells Tern's answer to a request from that of a proxy or another service, which may send any JSON with a 200.
_Proof = Callable[[Fields], bool]
# A try that a proxy holds for longer may have a twin whose idempotency key Tern has forgotten.
_KEY_LIFE = datetime.timedelta(minutes=9)


class Unavailable(Exception):
    """There is no verdict, so ask again later. A change may have been saved all the same."""

    def __init__(self, reason: str, retry_after: float = 0.5) -> None:
        super().__init__(reason)
        self.retry_after = retry_after


class Refused(Exception):
    """Tern has judged the request, and applied nothing of it."""

    def __init__(self, status: int, problem: Fields) -> None:
        super().__init__(': '.join(filter(None, (problem.get('field'), problem.get('cause', problem.get('detail'))))))
        self.status = status
        self.field: str | None = problem.get('field')
        # A limit of the whole tenant is laid at the door of its first resource, whichever has caused it.
        self.op: int | None = None if problem.get('type') == 'urn:tern:problem:too-large' else problem.get('op')


def path(*parts: str) -> str:
    return ''.join('/' + urllib.parse.quote(part, safe='') for part in parts)


def collection(tenant: str, kind: str) -> str:
    plural = kind.replace('_', '-') + 's'
    return path(plural) if kind == EXTERNAL_NETWORK else path('tenants', tenant, plural)


def _base(url: str) -> str:
    return (url if '://' in url else 'https://' + url).rstrip('/').removesuffix('/v1') + '/v1'


def _now() -> datetime.datetime:
    return datetime.datetime.now(datetime.timezone.utc)


def _has(**types: type) -> _Proof:
    return lambda document: all(isinstance(document.get(field), kind) for field, kind in types.items())


_RESOURCE = _has(kind=str, name=str, revision=int)
_LIST = _has(items=list)
_EVENTS = _has(events=list, ports=list, cursor=str)
_SAVED = _has(group=int, resources=list)


def _is_verdict(status: int, problem: Fields) -> bool:
    """A 404 with no type says that the URL is wrong, and not that a resource is missing."""
    kind = str(problem.get('type'))
    if status >= 500:
        return kind == 'urn:tern:problem:unsettled'
    return status >= 400 and (kind.startswith('urn:tern:problem:') or (kind == 'about:blank' and status != 404))


class Tern:
    def __init__(self, urls: Sequence[str], token_file: str, ca_file: str | None, timeout: float) -> None:
        self._urls = [_base(url) for url in urls if url]
        self._token_file = pathlib.Path(token_file)
        self._timeout = timeout
        self._clock_ahead = dict.fromkeys(self._urls, datetime.timedelta())
        self._pool = urllib3.PoolManager(maxsize=16, retries=False, cert_reqs='CERT_REQUIRED', ca_certs=ca_file)
        self._token_file.read_bytes()  # An unreadable file should stop Neutron as it starts.

    def find(self, where: str, proof: _Proof = _RESOURCE) -> Fields | None:
        try:
            return self._call('GET', where, proof)
        except Refused as refusal:
            if refusal.status == 404:
                return None
            raise

    def resource(self, tenant: str, key: Key) -> Fields | None:
        return self.find(collection(tenant, key.kind) + path(key.name))

    def items(self, where: str, **filters: str) -> list[Fields]:
        """A whole list, or an exception. A missing tenant's lists are empty."""
        where += '?' + urllib.parse.urlencode({'limit': 1000, **filters})
        page = self.find(where, _LIST) or {'items': []}
        found = list(page['items'])
        while 'next' in page:
            page = self._call('GET', where + '&' + urllib.parse.urlencode({'after': page['next']}), _LIST)
            found += page['items']
        return found

    def events(self, cursor: str | None) -> Fields:
        if cursor is None:
            return self._call('GET', '/events', _EVENTS)
        return self._call('GET', '/events?' + urllib.parse.urlencode({'cursor': cursor, 'wait': '1s'}), _EVENTS, wait=1)

    def change(self, ops: list[Fields]) -> Fields:
        return self._call('POST', '/changes', _SAVED, json.dumps({'ops': ops}).encode())

    def _authorization(self) -> str:
        try:
            token, = self._token_file.read_text('utf-8-sig').encode('ascii').split()
        except (OSError, ValueError) as error:
            raise Unavailable(f'{self._token_file} holds no token: {error}') from None
        return 'Bearer ' + token.decode()

    def _call(self, method: str, where: str, proof: _Proof, body: bytes | None = None, wait: float = 0) -> Fields:
        headers = {'Authorization': self._authorization()}
        if body:
            headers |= {'Content-Type': 'application/json', 'Idempotency-Key': str(uuid.uuid4())}
        failures = []
        forgotten = None
        began = _now()
        for url in self._urls:
            if body:
                end = began + _KEY_LIFE + self._clock_ahead[url]
                headers['Tern-Not-After'] = end.strftime('%Y-%m-%dT%H:%M:%SZ')
            try:
                answer = self._pool.request(
                    method, url + where, body=body, headers=headers, timeout=self._timeout + wait)
                parsed = json.loads(answer.data)
            except (urllib3.exceptions.HTTPError, json.JSONDecodeError, UnicodeDecodeError) as error:
                failures.append(f'{url}: {error}')
            else:
                document: Fields = parsed if isinstance(parsed, dict) else {}
                if answer.status == 200 and proof(document):
                    return document
                failures.append(f"{url}: {answer.status} {document.get('detail', 'but not from Tern')}")
                if answer.status in (401, 403, 429):
                    raise Unavailable(failures[-1], float(answer.headers.get('Retry-After', 1)))
                if document.get('type') == 'urn:tern:problem:late':
                    self._clock_ahead[url] = timeutils.parse_isotime(document['now']) - _now()
                elif _is_verdict(answer.status, document):
                    if answer.status != 410:
                        raise Refused(answer.status, document)
                    forgotten = Refused(answer.status, document)
            self._urls = [other for other in self._urls if other != url] + [url]
        raise forgotten or Unavailable('; '.join(failures))
