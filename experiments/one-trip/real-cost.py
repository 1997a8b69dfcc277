#!/usr/bin/env python3
"""What a sealed bundle of one trip costs Open vSwitch, against two trips. It builds on watch-cost.py."""
import importlib
import pathlib
import struct
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
base = importlib.import_module("watch-cost")
flow_mod, ADD, DELETE_STRICT, ALL_ONES = base.flow_mod, base.ADD, base.DELETE_STRICT, base.ALL_ONES


def sealed(mods):
    delete = bytearray(flow_mod(DELETE_STRICT, 251, None))
    delete[23] = 1  # The cookie's mask.
    return [flow_mod(ADD, 251, None), *mods,
            flow_mod(ADD, 251, None, ALL_ONES), bytes(delete), flow_mod(base.MODIFY, 251, None, ALL_ONES)]


def measure(folder, switch):
    def cpu_us():
        return int(pathlib.Path(f"/proc/{switch.pid}/schedstat").read_text().split()[0]) / 1000

    for name in ["two trips", "one trip, sealed", "one trip, unsafe"] * 4:
        driver = base.Connection(folder)
        fill = [flow_mod(3, 255, None), flow_mod(ADD, 250, 1)] + [flow_mod(ADD, 1, n) for n in range(base.RULES)]
        driver.ask(b"".join(fill) + base.MONITOR + base.BARRIER, 21)
        began, times = cpu_us(), []
        for version in range(1, 1001):
            mods = base.by_cookie(version, [flow_mod(DELETE_STRICT, 1, version - 1), flow_mod(ADD, 1, version + base.RULES)])
            adds = b"".join(base.message(34, struct.pack("!I2xH", 1, 3) + mod)
                            for mod in (sealed(mods) if "sealed" in name else mods))
            time.sleep(0.001)
            sent = time.perf_counter()
            if name == "two trips":
                driver.ask(adds + base.BARRIER, 21)
                adds = b""
            driver.ask(adds + base.COMMIT, 33)
            times.append(time.perf_counter() - sent)
        print(f"{name:18} {(cpu_us() - began) / 1000:4.0f} us of CPU, {sorted(times)[500] * 1e6:4.0f} us in all")
        driver.close()


base.main(measure)
