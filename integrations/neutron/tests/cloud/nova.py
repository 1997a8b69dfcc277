"""Stands in for Nova's API, where a test counts Neutron's events or sees who asked for metadata."""
import collections
import http.server
import json
import threading

URL = 'http://127.0.0.1:8774'
LOGIN = f'auth_type = none\nendpoint = {URL}'


class Nova(http.server.ThreadingHTTPServer):
    def __init__(self):
        super().__init__(('', 8774), _Handler)
        self.plugged, self.failed = collections.Counter(), collections.Counter()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def answer(self, headers, path, body):
        if path == ['latest']:
            return [headers['X-Instance-ID'], headers['X-Tenant-ID']]
        for event in body['events']:
            if event['name'] == 'network-vif-plugged':
                (self.plugged if event['status'] == 'completed' else self.failed)[event['tag']] += 1
        return {'events': [{**event, 'code': 200} for event in body['events']]}


class _Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = json.loads(self.rfile.read(int(self.headers['Content-Length'] or 0)) or '{}')
        path = self.path.partition('?')[0].split('/')[1:]
        document = self.server.answer(self.headers, path, body)
        self.send_response(200)
        self.send_header('Content-Type', 'application/json')
        self.send_header('X-OpenStack-Request-Id', 'req-0')
        self.end_headers()
        self.wfile.write(json.dumps(document).encode())

    do_POST = do_GET

    def log_message(self, *_):
        pass
