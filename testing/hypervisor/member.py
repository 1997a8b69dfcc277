"""A balancer's member: member.py PORT PATH. It answers that path with 200, and any other with 503."""
import http.server
import socketserver
import sys


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response_only(200 if self.path == sys.argv[2] else 503)
        self.end_headers()


socketserver.TCPServer.allow_reuse_address = True
socketserver.ThreadingTCPServer(("", int(sys.argv[1])), Handler).serve_forever()
