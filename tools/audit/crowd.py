"""Founds the registers, and runs their users in processes of their own."""

import multiprocessing
import random
import threading
import traceback
from functools import partial

import registers
import users
from client import Client, Register
from feeds import Events, Order


class Crew:
    """Processes whose threads each repeat a turn, with a mean pause, until stopped."""

    def __init__(self, manifest, record, seed):
        self.manifest, self.record, self.seed = manifest, record, seed
        self.stopping = multiprocessing.Event()
        self.processes = []

    def add(self, turns):
        process = multiprocessing.Process(target=self.run, args=(len(self.processes), turns), daemon=True)
        process.start()
        self.processes.append(process)

    def run(self, index, turns):
        client, stopping = Client(self.manifest, self.record), threading.Event()

        def loop(rng, turn, pause):
            while not stopping.wait(rng.uniform(0, 2 * pause)):
                try:
                    turn(client, rng)
                except Exception:
                    self.record.add("trouble", text=traceback.format_exc())

        for i, (turn, pause) in enumerate(turns):
            threading.Thread(target=loop, args=(random.Random(f"{self.seed} {index} {i}"), turn, pause)).start()
        self.stopping.wait()
        stopping.set()

    def stop(self):
        self.stopping.set()
        for process in self.processes:
            process.join()


class Crowd:
    def __init__(self, client, manifest, switches, seed):
        self.client, self.rng = client, random.Random(seed)
        self.writers = Crew(manifest, client.record, f"{seed} writers")
        self.watchers = Crew(manifest, client.record, f"{seed} watchers")
        some = lambda count: self.rng.sample(switches, count)
        # Three tenants, so that a change crosses logical shards. The wide one makes large bundles.
        self.busy = [Register(f"busy{i}", 3, 3, some(8)) for i in range(10)]
        self.wide = Register("wide", 12, 12, some(12))
        self.limited = Register("limited", 1, 4, some(4))
        self.roaming = Register("roaming", 3, 3, some(4))
        # These give every switch some rules that must never move.
        self.still = [Register(f"still{i}", 1, 12, switches[i:i + 12]) for i in range(0, len(switches), 12)]

    def found(self):
        order = Order(self.client.api.inputs)
        self.watchers.add([(partial(order.turn, node=node), 0.02) for node in self.client.api.inputs])
        self.client.require(self.rng, "PUT", "/v1/tenants/audit-tokens", {"kind": "tenant"})
        for register in [*self.busy, self.wide, self.roaming, self.limited, *self.still]:
            places = [register.switches] if register.tenants == 1 else register.scatter(self.rng)
            change = self.client.draft(register, places, "insistent",
                                       before=registers.founding_ops(register.name, register.tenants))
            reply = self.client.save(change, self.rng)
            if reply.status != 200:
                raise RuntimeError(f"founding {register.name}: {reply}")

    def token_of(self, register):
        tenant = registers.tenant_name(register.name, 0)
        return self.client.require(self.rng, "POST", f"/v1/tenants/{tenant}/tokens")["token"], tenant

    def start(self):
        inputs, busy = self.client.api.inputs, self.busy
        first = self.client.require(self.rng, "GET", "/v1/status")["committed"] + 1
        self.watchers.add([(Events("operator", first).turn, 0.002)])
        self.watchers.add([(Events(register.name, first, *self.token_of(register)).turn, 0.01)
                           for register in (busy[0], busy[1], self.roaming)])
        for _ in range(2):
            self.writers.add([(partial(users.write, choices=busy), 0.15)] * 8
                             + [(partial(users.write, choices=[self.wide]), 2), (users.repeat, 0.05)])
        self.writers.add([(partial(users.write_once, choices=busy, node=node), 0.4) for node in inputs] * 3
                         + [(partial(users.write_in_vain, choices=busy), 0.1),
                            (partial(users.write_over_rate, register=self.limited,
                                     token=self.token_of(self.limited)[0]), 0.03)])
        self.writers.add([(partial(users.read, choices=[*busy, self.wide], node=node), 0.02) for node in inputs] * 2)
        self.writers.add([(users.cycle_token, 0.1)]
                         + [(partial(users.use_revoked, node=node), 0.05) for node in inputs])

    def read_everything(self):
        for register in [*self.busy, self.wide, self.roaming, self.limited, *self.still]:
            for node in self.client.api.inputs:
                self.client.read(register, node, self.rng)
