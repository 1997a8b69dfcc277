"""Times a floating IP that its gateway translates with no tracker, beside Tern and OVN: untracked.py user|kernel FIRST_PORT.

The rules are edited by hand once the controllers have stopped. Only whole TCP packets take the new way.
"""
import contextlib
import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools/race"))
import traffic
from lab import CHECKOUT, FAR, FLOATING, GATEWAY, GUESTS

TRANSLATE, TRANSLATED, INWARD = 63, 64, 73


class Untracked(traffic.TernLab):
    name = "untracked"

    def build(self) -> None:
        super().build()
        subprocess.run([CHECKOUT / "tern", "down", "--dir", self.work / "tern"], stdout=subprocess.DEVNULL, check=True)
        inside = GUESTS["server"].ip
        rules = self.shell(GATEWAY, f"ovs-ofctl -O OpenFlow15 dump-flows br-int table={INWARD}")
        zone = re.search(rf"(reg3=\w+),.*nw_dst={re.escape(inside)} ", rules)[1]
        whole = f"table={TRANSLATE},priority=20,tcp,nw_frag=no,{zone}"
        for rule in (f"{whole},reg4=0/0x8000,actions=set_field:{inside}->ip_dst,resubmit(,{INWARD})",
                     f"{whole},reg4=0x8000/0x8000,actions=set_field:{FLOATING}->ip_src,resubmit(,{TRANSLATED})"):
            self.shell(GATEWAY, f"ovs-ofctl -O OpenFlow15 add-flow br-int '{rule}'")


kernel, port = sys.argv[1] == "kernel", int(sys.argv[2])
with contextlib.ExitStack() as stack:
    labs = [stack.enter_context(contextlib.closing(system(kernel, port + 100 * n, False)))
            for n, system in enumerate([traffic.TernLab, Untracked, traffic.OvnLab])]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda each: each.build(), labs))
        if kernel:
            list(pool.map(lambda each: each.settle(), labs))
    for _ in range(5):
        for lab in labs:
            lab.forget()
            before = lab.switch_seconds()
            result = lab.call("outside", "tcp", FLOATING, 1, FAR, 60000, 25000, 5 if kernel else 2, 8)
            micros = round((lab.switch_seconds() - before) / max(1, result["done"]) * 1e6)
            visits = sum("ct(" in flow for flow in lab.cached_flows(GATEWAY))
            print(json.dumps({"system": lab.name, **result, "switch_us": micros, "gateway_flows_that_track": visits}), flush=True)
