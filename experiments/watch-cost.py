#!/usr/bin/env python3
"""What each way of swapping versions and of noticing edits costs Open vSwitch, for journal/wrong-switches.md.

Usage: experiments/watch-cost.py. It starts a private ovs-vswitchd with a dummy datapath.
"""
import os
import socket
import struct
import subprocess
import tempfile
import threading
import time

RULES, BUNDLES, ALL_ONES, ANY = 750, 3000, 2**64 - 1, 2**32 - 1
ADD, MODIFY, DELETE_STRICT = 0, 1, 4


def message(kind, body=b""):
    return struct.pack("!BBHI", 6, kind, 8 + len(body), 0) + body


def match(metadata):
    if metadata is None:
        return struct.pack("!HH4x", 1, 4)
    return struct.pack("!HHHBBQ", 1, 16, 0x8000, 4, 8, metadata)


def flow_mod(command, table, metadata, cookie=0, flags=0):
    to_no_group = struct.pack("!HH4xHHI", 4, 16, 22, 8, 0xFFFFFF01) if command == MODIFY else b""
    mask = cookie if command == MODIFY else 0
    head = struct.pack("!QQBB4xH3IH2x", cookie, mask, table, command, 1, ANY, ANY, ANY, flags)
    return message(14, head + match(metadata) + to_no_group)


def by_overlap(old, rules):
    return [flow_mod(ADD, 250, None), flow_mod(ADD, 250, old, flags=2), flow_mod(DELETE_STRICT, 250, None),
            flow_mod(DELETE_STRICT, 250, old), flow_mod(ADD, 250, old + 1), *rules]


def by_cookie(old, rules):
    return [flow_mod(ADD, 250, old, ALL_ONES), flow_mod(MODIFY, 250, None, ALL_ONES), flow_mod(DELETE_STRICT, 250, old),
            *rules, flow_mod(MODIFY, 250, None), flow_mod(ADD, 250, old + 1)]


MONITOR = message(18, struct.pack("!H6x3IHBB", 16, 1, ANY, ANY, 14, 255, 0) + match(None))
DUMP = message(18, struct.pack("!H6xB3xII20x", 1, 255, ANY, ANY) + match(None))
COUNT = message(18, struct.pack("!H6xB3xII20x", 2, 255, ANY, ANY) + match(None))
BARRIER, COMMIT = message(20), message(33, struct.pack("!IHH", 1, 4, 3))


class Connection:
    def __init__(self, folder):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(f"{folder}/br0.mgmt")
        self.input, self.heard = self.socket.makefile("rb"), 0
        self.ask(message(0), 0)

    def ask(self, request, answer):
        self.socket.sendall(request)
        while header := self.input.read(8):
            self.heard += 8 + len(self.input.read(struct.unpack("!H", header[2:4])[0] - 8))
            assert header[1] != 1, "the switch refused a request"
            if header[1] == answer:
                return

    def close(self):
        self.socket.shutdown(socket.SHUT_RDWR)


def measure(folder, switch):
    def cpu_us():
        with open(f"/proc/{switch.pid}/schedstat") as figures:
            return int(figures.read().split()[0]) / 1000

    def bundles(name, swap, own=False, twin=False):
        driver, standby = Connection(folder), Connection(folder)
        fill = [flow_mod(3, 255, None), flow_mod(ADD, 250, 1)] + [flow_mod(ADD, 1, n) for n in range(RULES)]
        driver.ask(b"".join(fill) + (MONITOR if own else b"") + BARRIER, 21)
        standby.ask((MONITOR if twin else b"") + BARRIER, 21)
        reader = threading.Thread(target=standby.ask, args=(b"", None))
        reader.start()
        began, heard = cpu_us(), driver.heard + standby.heard
        for version in range(1, BUNDLES + 1):
            mods = swap(version, [flow_mod(DELETE_STRICT, 1, version - 1), flow_mod(ADD, 1, version + RULES)])
            driver.ask(b"".join(message(34, struct.pack("!I2xH", 1, 3) + mod) for mod in mods) + BARRIER, 21)
            driver.ask(COMMIT, 33)
        took, heard = cpu_us() - began, driver.heard + standby.heard - heard
        print(f"{name:32} {took / BUNDLES:5.0f} us a bundle, {heard / BUNDLES:4.0f} bytes to controllers")
        driver.close()
        standby.close()
        reader.join()

    def polls(name, request):
        driver, began = Connection(folder), cpu_us()
        for _ in range(200):
            driver.ask(request + BARRIER, 21)
        print(f"{name:32} {(cpu_us() - began) / 200:5.0f} us a poll, {driver.heard / 200:6.0f} bytes")
        driver.close()

    for _ in range(3):
        bundles("overlap, no monitor", by_overlap)
        bundles("cookie, no monitor", by_cookie)
        bundles("cookie, the driver monitors", by_cookie, own=True)
        bundles("cookie, both replicas monitor", by_cookie, own=True, twin=True)
        polls("count the rules", COUNT)
        polls("dump the rules", DUMP)


def main(measure):
    with tempfile.TemporaryDirectory() as folder:
        os.environ.update({f"OVS_{kind}DIR": folder for kind in ("RUN", "LOG", "DB", "SYSCONF")})
        subprocess.run(["ovsdb-tool", "create"], check=True)
        database = subprocess.Popen(["ovsdb-server", f"--remote=punix:{folder}/db.sock", "-vconsole:off"])
        time.sleep(1)
        switch = subprocess.Popen(["ovs-vswitchd", "--enable-dummy=override", "--disable-system", "-vconsole:off"])
        try:
            subprocess.run(["ovs-vsctl", "add-br", "br0"], check=True)
            measure(folder, switch)
        finally:
            for process in switch, database:
                process.terminate()
                process.wait()


if __name__ == "__main__":
    main(measure)
