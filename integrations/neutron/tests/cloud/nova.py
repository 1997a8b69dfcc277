"""Stands in for Nova's API. It takes Neutron's events, and says who asked for metadata; `compute` adds servers."""
import collections
import http.server
import json
import threading
import traceback

URL = 'http://127.0.0.1:8774'


class Nova(http.server.ThreadingHTTPServer):
    def __init__(self):
        super().__init__(('', 8774), _Handler)
        self.plugged, self.failed = collections.Counter(), collections.Counter()
        self.compute = None
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def answer(self, headers, method, path, body):
        if path == ['latest']:
            return 200, [headers['X-Instance-ID'], headers['X-Tenant-ID']]
        if path != ['os-server-external-events']:
            return self.compute.answer(headers['X-Auth-Token'], method, path, body)
        for event in body['events']:
            if event['name'] == 'network-vif-plugged':
                (self.plugged if event['status'] == 'completed' else self.failed)[event['tag']] += 1
        return 200, {'events': [{**event, 'code': 200} for event in body['events']]}


class _Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = json.loads(self.rfile.read(int(self.headers['Content-Length'] or 0)) or '{}')
        path = self.path.partition('?')[0].split('/')[1:]
        try:
            status, document = self.server.answer(self.headers, self.command, path, body)
        except Exception:
            status, document = 400, {'badRequest': {'message': traceback.format_exc()}}
        self.send_response(status)
        self.send_header('Content-Type', 'application/json')
        self.send_header('X-OpenStack-Request-Id', 'req-0')
        self.end_headers()
        if document:
            self.wfile.write(json.dumps(document).encode())

    do_POST = do_DELETE = do_GET

    def log_message(self, *_):
        pass
