import datetime
import http.server
import json
import pathlib
import tempfile
import threading
import unittest

from networking_tern.client import Refused, Tern, Unavailable

HANG_UP = None
RESOURCE = {'kind': 'tenant', 'name': 'a', 'revision': 1}
SAVED = {'group': 7, 'resources': []}
EVENTS = {'events': [], 'ports': [], 'cursor': 'b'}
GONE = 410, {'type': 'about:blank'}


class _Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers['Content-Length'] or 0))
        self.server.requests.append((self.path, self.headers))
        answer = self.server.answers.pop(0)
        if answer is not HANG_UP:
            self.send_response(answer[0])
            self.end_headers()
            self.wfile.write(answer[1] if isinstance(answer[1], bytes) else json.dumps(answer[1]).encode())

    do_POST = do_GET

    def log_message(self, *_):
        pass


class ClientTest(unittest.TestCase):
    def cluster(self, *scripts, suffix=''):
        """One controller for each list of answers."""
        self.token = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()), 'token')
        self.token.write_text('first\n')
        self.servers = [self.enterContext(http.server.HTTPServer(('127.0.0.1', 0), _Handler)) for _ in scripts]
        for server, script in zip(self.servers, scripts):
            server.answers, server.requests = script, []
            threading.Thread(target=server.serve_forever, args=(0.01,)).start()
            self.addCleanup(server.shutdown)
        return Tern([f'http://127.0.0.1:{server.server_port}{suffix}' for server in self.servers], self.token, None, 60)

    def test_a_change_keeps_its_key_from_one_controller_to_the_next(self):
        tern = self.cluster([HANG_UP], [(504, {})], [(502, b'<html>\xff')], [(200, SAVED)])
        self.assertEqual(SAVED, tern.change([]))
        keys = {server.requests[0][1]['Idempotency-Key'] for server in self.servers}
        self.assertEqual(1, len(keys - {None}), keys)

    def test_every_try_of_a_change_expires_before_its_key_is_forgotten(self):
        self.cluster([HANG_UP], [(200, SAVED)]).change([])
        end, = {server.requests[0][1]['Tern-Not-After'] for server in self.servers}
        left = datetime.datetime.fromisoformat(end) - datetime.datetime.now(datetime.UTC)
        self.assertAlmostEqual(510, left.total_seconds(), delta=30)

    def test_a_controller_whose_clock_is_ahead_refuses_nothing_for_good(self):
        late = 408, {'type': 'urn:tern:problem:late', 'now': '2999-01-01T12:00:30.123456789Z'}
        tern = self.cluster([late, (200, SAVED)])
        self.assertRaises(Unavailable, tern.change, [])
        self.assertEqual(SAVED, tern.change([]))
        self.assertRegex(self.servers[0].requests[1][1]['Tern-Not-After'], '^2999-01-01T12:09:..Z$')

    def test_a_strangers_json_is_no_answer(self):
        requests = {'change': [], 'find': '/a', 'items': '/a', 'events': None}
        for answer in ((200, {'message': 'sign in'}), (200, []), (200, None), (404, {'message': 'no route'}),
                       (404, {'type': 'about:blank'}), (400, {}), (302, {}), (502, [])):
            for method, argument in requests.items():
                with self.subTest(method, answer=answer):
                    self.assertRaises(Unavailable, getattr(self.cluster([answer]), method), argument)

    def test_the_next_controller_is_asked_after_a_stranger(self):
        tern = self.cluster([(200, {'message': 'sign in'})],
                            [(200, SAVED), (404, {'type': 'urn:tern:problem:not-found'})])
        self.assertEqual(SAVED, tern.change([]))
        self.assertIsNone(tern.find('/a'))

    def test_a_failed_controller_is_not_asked_first_again(self):
        tern = self.cluster([(503, {})], [(200, RESOURCE)] * 2)
        tern.find('/a')
        tern.find('/b')
        self.assertEqual([1, 2], [len(server.requests) for server in self.servers])

    def test_a_list_that_fails_halfway_gives_nothing(self):
        for failure in HANG_UP, (503, {}), (404, {}), (200, b'{"items": [{"na'):
            with self.subTest(failure):
                tern = self.cluster([(200, {'items': [{'name': 'a'}], 'next': 'a'}), failure])
                self.assertRaises((Unavailable, Refused), tern.items, '/tenants')

    def test_a_list_goes_on_past_an_empty_page(self):
        tern = self.cluster([(200, {'items': [], 'next': 'a/b'}), (200, {'items': [{'name': 'c'}]})])
        self.assertEqual([{'name': 'c'}], tern.items('/resources'))
        self.assertIn('after=a%2Fb', self.servers[0].requests[1][0])

    def test_a_cursor_is_lost_only_if_no_controller_has_it(self):
        tern = self.cluster([GONE, GONE], [(200, EVENTS), GONE])
        self.assertEqual(EVENTS, tern.events('a'))
        self.assertRaises(Refused, tern.events, 'b')

    def test_overload_and_a_bad_token_are_no_verdict_but_an_unsettled_address_is(self):
        tern = self.cluster([(429, {}), (401, {}), (503, {'type': 'urn:tern:problem:unsettled', 'op': 2})])
        self.assertRaises(Unavailable, tern.change, [])
        self.assertRaises(Unavailable, tern.change, [])
        with self.assertRaises(Refused) as caught:
            tern.change([])
        self.assertEqual(2, caught.exception.op)

    def test_a_token_file_that_is_being_replaced_is_no_verdict(self):
        tern = self.cluster([(200, RESOURCE)])
        self.token.unlink()
        self.assertRaises(Unavailable, tern.find, '/a')
        for content in b'', b'old\nnew\n', b'\xff':
            self.token.write_bytes(content)
            self.assertRaisesRegex(Unavailable, 'holds no token', tern.find, '/a')

    def test_a_new_token_is_taken_up_and_a_url_may_end_in_the_version(self):
        tern = self.cluster([(200, RESOURCE)], suffix='/v1/')
        self.token.write_text(' second\r\n')
        tern.find('/a')
        (path, headers), = self.servers[0].requests
        self.assertEqual(('/v1/a', 'Bearer second'), (path, headers['Authorization']))
