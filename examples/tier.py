"""The guests of rolling-replacement.sh.

tier.py serve NAME [URL]  answers with its name, followed by what the next tier answers
tier.py call URL          asks until it is terminated, and then says how that went
"""
import collections
import http.server
import signal
import socketserver
import sys
import threading
import time
import urllib.request

opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get(url):
    with opener.open(url, timeout=10) as answer:
        return answer.read().decode()


def serve(name, *next_tier):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = " ".join([name, *map(get, next_tier)]).encode()
            self.send_response_only(200)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    socketserver.ThreadingTCPServer(("", 8080), Handler).serve_forever()


def call(url):
    done, served, failures, requests = threading.Event(), collections.Counter(), 0, 0
    signal.signal(signal.SIGTERM, lambda *_: done.set())
    while not done.is_set():
        requests += 1
        try:
            served.update(get(url).split())
        except OSError as error:
            failures += 1
            print(error)
        time.sleep(0.01)
    print(f"{requests} requests, {failures} failed")
    for name, count in sorted(served.items()):
        print(f"  {name} served {count}")
    sys.exit(failures > 0)


dict(serve=serve, call=call)[sys.argv[1]](*sys.argv[2:])
