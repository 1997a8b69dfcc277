"""Founds the registers, and runs their users in processes of their own."""

import multiprocessing
import random
import threading
import traceback
from functools import partial

import dry_runs
import locks
import registers
import users
import views
from client import Client, Register
from edits import Editor
from feeds import Events, Order, poll_status, probe_machine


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

        threads = [threading.Thread(target=loop, args=(random.Random(f"{self.seed} {index} {i}"), turn, pause))
                   for i, (turn, pause) in enumerate(turns)]
        for thread in threads:
            thread.start()
        self.stopping.wait()
        stopping.set()
        for thread in threads:
            thread.join()  # A process that is ending lets no turn start a thread.

    def stop(self):
        self.stopping.set()
        for process in self.processes:
            process.join()


class Crowd:
    def __init__(self, client, manifest, switches, seed):
        self.client, self.rng = client, random.Random(seed)
        self.writers = Crew(manifest, client.record, f"{seed} writers")
        self.watchers = Crew(manifest, client.record, f"{seed} watchers")
        # Only these are edited by hand, and only the others are paused or restarted.
        self.edited = self.rng.sample(switches, 8)
        self.untouched = [name for name in switches if name not in self.edited]
        self.editor = Editor(manifest, client.record)
        some = lambda count: self.rng.sample(self.untouched, count)
        # Three tenants, so that a change crosses logical shards. The wide one makes large bundles.
        self.busy = [Register(f"busy{i}", 3, 3, some(8) if i < 9 else self.edited[2:]) for i in range(10)]
        self.wide = Register("wide", 12, 12, some(12))
        # Its parts come in the bulk lane, to switches that small changes are written to meanwhile.
        self.bulky = Register("bulky", 2, 3, self.busy[2].switches[:3] + self.busy[3].switches[:3],
                              patient=True, ballasts=(0, 400, 400, 400, 1000))
        self.obedient = Register("obedient", 1, 4, some(4), patient=True)
        self.limited = Register("limited", 1, 4, some(4))
        self.roaming = Register("roaming", 3, 3, some(4))
        shared = some(2)
        self.bullies = [Register(f"bully{i}", 1, 2, shared, ballasts=(500,)) for i in range(3)]
        apart = self.rng.sample([name for name in self.untouched if name not in {*shared, *self.bulky.switches}], 2)
        self.modest = [Register("beside", 1, 2, shared), Register("apart", 1, 2, apart)]
        # These give every switch some rules that must never move.
        self.still = [Register(f"still{i}", 1, 12, switches[i:i + 12]) for i in range(0, len(switches), 12)]
        self.all = [*self.busy, self.wide, self.bulky, self.roaming, self.limited, self.obedient,
                    *self.bullies, *self.modest, *self.still]

    def found(self, first_group):
        order = Order(self.client.api.inputs, first_group)
        self.watchers.add([(partial(order.turn, node=node), 0.02) for node in self.client.api.inputs])
        self.client.require(self.rng, "PUT", "/v1/tenants/audit-tokens", {"kind": "tenant"})
        self.client.require(self.rng, "PUT", f"/v1/tenants/{locks.TENANT}", {"kind": "tenant"})
        self.client.require(self.rng, "POST", "/v1/changes", {"ops": dry_runs.FOUNDING_OPS})
        for register in self.all:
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
        self.watchers.add([(partial(poll_status, node=node), 0.15) for node in inputs])
        self.watchers.add([(probe_machine, 0.05)])
        for _ in range(2):
            self.writers.add([(partial(users.write, choices=busy), 0.15)] * 8
                             + [(partial(users.write, choices=[self.wide]), 2), (users.repeat, 0.05)])
        self.writers.add([(partial(users.write_once, choices=busy, node=node), 0.4) for node in inputs] * 3
                         + [(partial(users.write_in_vain, choices=busy), 0.1)])
        self.writers.add([(partial(users.write_over_limit, register=self.limited,
                                   token=self.token_of(self.limited)[0]), 2)])
        self.writers.add([(partial(users.read, choices=[*busy, self.wide], node=node), 0.02) for node in inputs] * 2)
        self.writers.add([(partial(users.write, choices=[self.bulky]), 1.5)] * 2
                         + [(partial(users.write_obediently, register=self.obedient,
                                     token=self.token_of(self.obedient)[0]), 0.4)])
        self.writers.add([(partial(views.look, choices=busy, node=node), 0.05) for node in inputs]
                         + [(dry_runs.Rehearser().turn, 0.2)])
        self.writers.add([(partial(views.write_and_read_rules, choices=busy[2:4], crowded=set(self.bulky.switches)), 0.5)]
                         + [(partial(users.write_modestly, register=register, token=self.token_of(register)[0]), 0.1)
                            for register in self.modest])
        self.writers.add([(locks.race, 0.1), (locks.write, 0.05), (locks.write, 0.05)]
                         + [(partial(locks.read, node=node), 0.05) for node in inputs])
        self.writers.add([(partial(self.editor.turn, switch=name), 1.5) for name in self.edited[2:]])
        self.writers.add([(users.cycle_token, 0.1), (users.write_the_same, 0.2)]
                         + [(partial(users.use_revoked, node=node), 0.05) for node in inputs])

    def unleash_bullies(self):
        """They differ only in how many requests each keeps open. The caller stops them."""
        crew = Crew(self.writers.manifest, self.client.record, self.rng.random())
        for register, connections in zip(self.bullies, (6, 12, 48)):
            crew.add([(partial(users.bully, register=register, token=self.token_of(register)[0]), 0.001)] * connections)
        return crew

    def read_everything(self):
        for register in self.all:
            for node in self.client.api.inputs:
                self.client.read(register, node, self.rng)
