"""Stand-ins for what an operator gives a hypervisor: a compute service like Nova's, and a resolver.

usage: mocks.py ADDRESS HTTP_PORT DNS_PORT SECRET_FILE [FOLDER]

The compute service refuses what is not signed. It serves FOLDER/INSTANCE_ID/PATH, or without a
folder repeats the request as JSON. The resolver gives 203.0.113.99 for every name.
If MOCKS_PEM names a file with a key and a certificate, the compute service speaks https.
"""

import hmac
import http.server
import json
import os
import pathlib
import socketserver
import ssl
import sys
import threading


class Compute(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        instance = self.headers.get("X-Instance-ID", "")
        signature = hmac.new(pathlib.Path(secret).read_bytes().strip(), instance.encode(), "sha256").hexdigest()
        if self.headers["X-Instance-ID-Signature"] != signature:
            return self.send_error(403)
        if not folder:
            sent = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
            body = json.dumps({"request": f"{self.command} {self.path}", "body": sent, **self.headers}).encode()
        elif (file := pathlib.Path(*folder, instance + self.path)).is_dir():
            body = "\n".join(each.name for each in file.iterdir()).encode()
        elif file.exists():
            body = file.read_bytes()
        else:
            return self.send_error(404)
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    do_POST = do_GET


class Resolver(socketserver.BaseRequestHandler):
    def handle(self):
        query, link = self.request
        question = query[12:query.index(0, 12) + 5]
        record = bytes.fromhex("c00c 0001 0001 0000003c 0004 cb007163")
        link.sendto(query[:2] + bytes.fromhex("8180 0001 0001 0000 0000") + question + record, self.client_address)


address, http_port, dns_port, secret, *folder = sys.argv[1:]
socketserver.TCPServer.allow_reuse_address, socketserver.TCPServer.request_queue_size = True, 128
threading.Thread(target=socketserver.UDPServer((address, int(dns_port)), Resolver).serve_forever, daemon=True).start()
compute = socketserver.ThreadingTCPServer((address, int(http_port)), Compute)
if pem := os.environ.get("MOCKS_PEM"):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(pem)
    compute.socket = tls.wrap_socket(compute.socket, server_side=True)
compute.serve_forever()
