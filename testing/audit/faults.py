"""The deck of faults. Each leaves windows in the record, which say what may be expected meanwhile:

    outage      more has failed than the bound on delay allows for
    minority    these input controllers have no majority, and must decide nothing
    unproven    the same, because one of the two has lost data
    stalled     these switches are paused, dead, cut off or refusing rules
    silent      these switches are paused or dead, from the window's start to its end
    spoilt      this switch's table is wrong, and every input controller has said so
    deleted     this switch is not registered
    overloaded  the cluster is offered more than it can do
    bullied     bullies are at work, and nothing has failed
"""

import json
import signal
import threading
import time
from contextlib import contextmanager, nullcontext
from functools import partial
from random import Random

from client import Client
from cluster import await_true, command_line
from record import SECOND, now
from users import WAIT

# Longer than the bound on delay, so that waiting for the node's return would break it.
PAST_THE_BOUND = 11
# What an input, a logical and a chassis controller may each lose alone. `isolate_leader` has the rest.
LOST_ROLES = [["logical", "chassis", "logical+chassis"], ["input", "chassis", "input+chassis"],
              ["input", "logical", "chassis"]]


class Faults:
    def __init__(self, cluster, crowd, spare, rng):
        self.cluster, self.crowd, self.spare, self.rng = cluster, crowd, spare, rng
        self.client, self.chaos = crowd.client, cluster.chaos

    def deck(self, only):
        """Every fault once, by name, in the seed's order; or those whose names have one of some words."""
        either = self.rng.choice
        rebooted = either([True, False])
        absences = self.rng.sample(["wipe", "kill"], 2)
        cards = [
            *[(self.each_layer, fault, "leader") for fault in ("kill", "cut")],
            (self.each_layer, "wipe", either(["leader", "follower"])),
            (self.each_layer, either(["cut-in", "cut-out"]), either(["leader", "follower"])),
            (self.each_layer, "slow", "leader", 5),
            (self.pause_each_layer, "leader"), (self.pause_each_layer, "follower"),
            *[(self.lose_roles, *roles) for roles in zip(*(self.rng.sample(lost, 3) for lost in LOST_ROLES))],
            (self.bully,), (self.overload,), (self.spoil_paths,), (self.lossy_links,),
            (self.replace_leader,), (self.replace_lost_disk,),
            (self.edit_unseen,), (self.edit_in_takeover,), (self.refuse_repair,),
            (self.isolate_leader,), (self.lose_majority,), (self.kill_all, "input"),
            (self.kill_all, "input", "logical", "chassis"),
            (self.both_replicas, "logical"), (self.both_replicas, "chassis"),
            (self.lose_data, "old", rebooted), (self.lose_data, "empty", not rebooted),
            (self.break_transfer, "sender", absences[0]), (self.break_transfer, "receiver", absences[1]),
            *[(self.lose_zone, fault, whose) for fault, whose in zip(
                ["kill", "pause", "cut"], self.rng.sample(["leader", "leader", "follower"], 3)) if self.cluster.zones()],
            (self.flicker,), *([(self.resize,)] if only else []),
            (self.stall_switches,), (self.register_again, "at once"), (self.register_again, "in steps"),
        ]
        # Only if they can be played, since more cards give a seed's others another order.
        if not only or any("move" in word for word in only):
            cards += [(self.break_move, victim, either(["kill", "pause"])) for victim in ("giver", "heir", "leader")]
        self.rng.shuffle(cards)
        # Cards are drawn from the end. If time runs out, these have been played, and no promise is left untried.
        cards.sort(key=lambda card: card[0] in (self.bully, self.spoil_paths, self.refuse_repair, self.stall_switches,
                                                self.isolate_leader, self.lose_data, self.overload, self.lossy_links,
                                                self.replace_leader, self.replace_lost_disk, self.edit_in_takeover))
        named = [(" ".join([card[0].__name__, *map(str, card[1:])]), partial(*card)) for card in cards]
        return [card for card in named if not only or any(word in card[0] for word in only)]

    def play(self, name, fault):
        with self.window("fault", [name]):
            pids, loads = self.cluster.pids(), self.cluster.snapshots_loaded()
            fault()
            dead = set(self.cluster.controllers()) - set(self.cluster.pids())
            if dead:
                self.client.record.add("died", nodes=sorted(dead), fault=name)
                self.chaos("mend", *dead)
            self.cluster.await_ready(self.cluster.controllers())
            for node, count in self.cluster.snapshots_loaded().items():
                if self.cluster.pids()[node] == pids[node] and count > loads.get(node, count):
                    self.client.record.add("shipped", node=node)

    @contextmanager
    def window(self, state, nodes=()):
        start = now()
        try:
            yield
        finally:
            self.client.record.add("window", state=state, nodes=list(nodes), start=start, end=now())

    @contextmanager
    def outage(self):
        with self.window("outage"):
            yield
            self.cluster.await_ready(self.cluster.controllers())

    def inputs(self):
        """The leader, then the followers in random order."""
        leader = self.cluster.leader()
        followers = [node for node in self.client.api.inputs if node != leader]
        return leader, *self.rng.sample(followers, len(followers))

    def one_of_each(self, which):
        lower = [self.rng.choice(self.cluster.names(role)) for role in ("logical", "chassis")]
        return self.inputs()[which == "follower"], *lower

    def each_layer(self, fault, which, seconds=PAST_THE_BOUND):
        self.chaos(fault, *self.one_of_each(which), "--for", f"{seconds}s")

    def pause_each_layer(self, which):
        """The input controller wakes to find reads waiting, which its old state would answer wrongly."""
        nodes = self.one_of_each(which)
        late = Client(self.cluster.manifest(), self.client.record)
        late.api.idle[nodes[0]] = [late.api.connect(nodes[0], 5) for _ in self.crowd.busy]
        self.chaos("pause", *nodes)
        time.sleep(PAST_THE_BOUND)
        for register in self.crowd.busy:
            threading.Thread(target=late.read, args=(register, nodes[0], self.crowd.rng, 10)).start()
        self.chaos("mend", *nodes)

    def lose_zone(self, fault, whose):
        """A zone goes with its switches. A kill or a pause spares those that are edited by hand."""
        zones = self.cluster.zones()
        zone = zones[self.inputs()[whose == "follower"]]
        switches = [name for name in self.cluster.names("switch") if zones[name] == zone
                    and (fault == "cut" or name not in self.crowd.edited)]
        targets = [zone] if fault == "cut" else [f"{zone}:controllers", *switches]
        with self.window("stalled", switches):
            self.chaos(fault, *targets, "--for", f"{PAST_THE_BOUND}s")

    def isolate_leader(self):
        """Clients and the lower layers still reach it. Meanwhile a chassis controller loses its switches."""
        leader, *followers = self.inputs()
        chassis = self.rng.choice(self.cluster.names("chassis"))
        self.chaos("cut-switches", chassis)
        self.chaos("cut", leader, *[f"--from={node}" for node in followers])
        with self.window("minority", [leader]):
            time.sleep(PAST_THE_BOUND)
        self.chaos("mend", leader, chassis)

    def lose_roles(self, *lost):
        """One controller in each layer loses some roles and keeps the rest. Meanwhile switches restart empty."""
        nodes = self.one_of_each(self.rng.choice(["leader", "follower"]))
        for node, roles in zip(nodes, lost):
            others = [other for other in self.cluster.names(*roles.split("+")) if other != node]
            self.chaos("cut", node, *[f"--from={other}" for other in others])
        names = self.rng.sample(self.crowd.untouched, 9)
        with self.window("stalled", names):
            self.chaos("kill", *names, "--for", "1ms")
        time.sleep(PAST_THE_BOUND)
        self.chaos("mend", *nodes)

    def bully(self):
        """Three tenants send large changes to two switches without pause. Then a controller of each layer dies."""
        bullies = self.crowd.unleash_bullies()
        try:
            with self.window("bullied"):
                time.sleep(9)
            self.chaos("kill", *self.one_of_each("leader"), "--for", "1s")
        finally:
            bullies.stop()

    def spoil_paths(self):
        """Paths that are only slow, so that replicas race. Then the leader loses one peer in each layer."""
        leader, follower, _ = self.inputs()
        far, stuttering = self.rng.sample(self.cluster.names("chassis"), 2)
        logical = self.rng.choice(self.cluster.names("logical"))
        self.chaos("delay", far, self.rng.choice([leader, follower]))
        self.chaos("stutter", stuttering, logical, "--for", "5s")
        self.chaos("lose", "controllers", "--loss", 1)
        self.chaos("cut", leader, *[f"--from={node}" for node in (follower, logical, stuttering)])
        time.sleep(5)
        self.chaos("mend", "controllers")

    def lossy_links(self):
        """One controller of each layer is far away, and loses one packet in twenty."""
        nodes = self.one_of_each("leader")
        self.chaos("delay", *nodes, "--delay", "50ms")
        self.chaos("lose", *nodes, "--loss", 5)
        time.sleep(PAST_THE_BOUND)
        self.chaos("mend", *nodes)

    def overload(self):
        """Every logical controller runs a tenth of the time, under the bullies. Halfway, the leader dies."""
        leader = self.cluster.leader()
        death = threading.Timer(PAST_THE_BOUND / 2, self.cluster.signaller(leader), [signal.SIGKILL])
        with self.window("overloaded"):
            bullies = self.crowd.unleash_bullies()
            try:
                death.start()
                self.chaos("slow", "logical:all", "--for", f"{PAST_THE_BOUND}s")
                death.join()
            finally:
                bullies.stop()
        self.chaos("kill", leader, "--for", "1ms")

    def set_members(self, *names):
        self.client.require(self.rng, "PUT", "/v1/members", {"members": names})

    def replace_leader(self):
        """It is removed and goes on running, and then joins again with an empty disk."""
        leader, *others = self.inputs()
        self.set_members(*others)
        with self.window("minority", [leader]):
            time.sleep(3)
        self.chaos("wipe", leader, "--for", "1ms")
        self.cluster.await_ready([leader], "/healthz")
        self.set_members(leader, *others)

    def replace_lost_disk(self):
        """The leader dies while the new member joins. When it has joined, the third loses its disk too."""
        leader, lost, third = self.inputs()
        self.chaos("wipe", lost)
        self.set_members(leader, third)
        self.chaos("mend", lost)
        self.cluster.await_ready([lost], "/healthz")
        death = threading.Timer(self.rng.uniform(0, 0.5), self.cluster.signaller(leader), [signal.SIGKILL])
        with self.outage():
            death.start()
            self.client.api.call(leader, "PUT", "/v1/members", json.dumps({"members": [leader, lost, third]}))
            death.join()
            self.chaos("kill", leader, "--for", "1ms")
            self.set_members(leader, lost, third)
        self.chaos("wipe", third, "--for", "1s")

    def edit_quiet_switches(self):
        """Nothing else edits these two, so no later edit brings a repair."""
        for name in self.crowd.edited[:2]:
            self.crowd.editor.edit(name, self.rng.choice(["stray", "alter", "delete"]))

    def edit_in_takeover(self):
        """Each chassis controller in turn stops, and switches are edited before its twin can have stepped in."""
        for node in self.cluster.names("chassis"):
            send = self.cluster.signaller(node)
            send(signal.SIGSTOP)
            try:
                self.edit_quiet_switches()
                time.sleep(3)
            finally:
                send(signal.SIGCONT)
            time.sleep(1)

    def edit_unseen(self):
        """Switches are edited while no controller reaches them."""
        chassis = self.cluster.names("chassis")
        with self.outage():
            self.chaos("cut-switches", *chassis)
            self.edit_quiet_switches()
            time.sleep(3)
            self.chaos("mend", *chassis)

    def refuse_repair(self):
        """A switch reports an edit and then refuses all rules. The controllers stop for the moment between."""
        name, inputs = self.crowd.edited[0], self.client.api.inputs
        old = self.rewrite_roaming([[name, *switches[1:]] for switches in self.crowd.roaming.scatter(self.rng)])
        *chassis, switch = [self.cluster.signaller(node) for node in (*self.cluster.names("chassis"), name)]

        def known(node):
            reply = self.client.api.call(node, "GET", "/v1/status")
            return reply.status == 200 and any(
                listed["name"] == name and listed["reason"].startswith(("its table was edited", "refused"))
                for listed in reply.body["lagging_switches"])

        with self.window("stalled", [name]):
            for send in chassis:
                send(signal.SIGSTOP)
            try:
                self.crowd.editor.edit(name, self.rng.choice(["stray", "alter", "delete"]))
                switch(signal.SIGUSR1)
            finally:
                for send in chassis:
                    send(signal.SIGCONT)
            time.sleep(2)
            await_true(f"word of {name}'s table", lambda: all(map(known, inputs)), 15)
            with self.window("spoilt", [name]):
                for node in inputs * 3:
                    self.client.ask_installed(*old, node)
            switch(signal.SIGUSR2)

    def lose_majority(self):
        survivor, *others = self.rng.sample(self.client.api.inputs, 3)
        with self.outage():
            self.chaos("kill", *others)
            with self.window("minority", [survivor]):
                time.sleep(6)
            self.chaos("mend", *others)

    def kill_all(self, *roles):
        with self.outage():
            self.chaos("kill", *self.cluster.names(*roles))
            time.sleep(1)
            if "chassis" in roles:
                self.edit_quiet_switches()
            self.chaos("mend", *self.cluster.names(*roles))

    def both_replicas(self, role):
        nodes = self.cluster.names(role)
        second = self.rng.randrange(len(nodes))
        with self.outage():
            self.chaos("kill", nodes[second - 1], nodes[second], "--for", "3s")

    def break_move(self, victim, fault):
        """A node of each lower layer is drained, and somebody fails while its shards move."""
        def listing():
            return self.client.require(self.rng, "GET", "/v1/nodes")["items"]

        def heirs(role):
            return [node["name"] for node in listing() if node["role"] == role and node["loading"]]

        for role in ("logical", "chassis"):
            leader = self.cluster.leader()
            giver = self.rng.choice([node for node in listing() if node["role"] == role and node["shards"]])
            path = f"/v1/nodes/{giver['name']}"
            self.client.require(self.rng, "POST", path + "/drain")
            try:
                heir = await_true("an heir", partial(heirs, role), seconds=5, pause=0.01)[0]
            except TimeoutError:
                heir = giver["name"]  # The move was too quick to be seen.
            node = {"giver": giver["name"], "heir": heir, "leader": leader}[victim]
            self.cluster.signaller(node)(signal.SIGSTOP)
            self.chaos(fault, node, "--for", "3s")
            self.cluster.await_ready([node])
            self.client.require(self.rng, "PUT", path, {field: giver[field] for field in ("role", "host", "port")})

    def lose_data(self, disk, rebooted):
        """Two nodes save changes. One dies, and the other forgets them and meets the third."""
        keeper, forgetter, absent = self.rng.sample(self.client.api.inputs, 3)
        if disk == "old":
            self.chaos("pause", forgetter)
            copy = self.cluster.copy_disk(forgetter)
            self.chaos("mend", forgetter)
            time.sleep(0.5)
            self.cluster.await_ready(self.client.api.inputs)
        self.chaos("kill", absent)
        self.rewrite_roaming(self.crowd.roaming.scatter(self.rng))
        time.sleep(1)
        with self.outage():
            self.chaos("kill", keeper, forgetter)
            if disk == "old":
                self.cluster.restore_disk(forgetter, copy)
            else:
                self.chaos("wipe", forgetter)
            if rebooted:
                self.cluster.forget_note(forgetter)
            with self.window("unproven", [forgetter, absent]):
                self.chaos("mend", forgetter, absent)
                self.cluster.await_ready([forgetter, absent], "/healthz")
                time.sleep(4)
            self.chaos("mend", keeper)

    def break_transfer(self, victim, absence):
        """Kills one end while a snapshot is on its way to a follower that is empty, or has some of its parts."""
        leader, follower, _ = self.inputs()
        self.chaos(absence, follower)
        arriving = self.cluster.folder / follower / "snapshot" / "temp"
        if absence == "kill":
            time.sleep(PAST_THE_BOUND)
        with self.outage() if victim == "sender" else nullcontext():
            self.chaos("mend", follower)
            node = leader if victim == "sender" else follower
            send = self.cluster.signaller(node)
            try:
                await_true("a snapshot", arriving.exists, seconds=10, pause=0.001)
                self.client.record.add("transfer", broken=victim)
            except TimeoutError:
                pass  # The leader still has its whole log, so this is a plain kill.
            time.sleep(self.rng.uniform(0, 0.02))
            send(signal.SIGKILL)
            self.chaos("kill", node, "--for", "1s")

    def flicker(self):
        """Overlapping pauses of any controllers, about as long as the timeouts for elections and takeovers."""
        def harass(send, rng, end):
            while time.monotonic() < end:
                time.sleep(rng.uniform(0, 1.5))
                send(signal.SIGSTOP)
                time.sleep(rng.choice([0.05, 0.1, 0.2, 0.4, 0.8]) * rng.uniform(1, 1.5))
                send(signal.SIGCONT)

        end = time.monotonic() + 8
        threads = [threading.Thread(target=harass, args=(self.cluster.signaller(node), Random(self.rng.random()), end))
                   for node in self.cluster.controllers()]
        with self.outage():
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()

    def resize(self):
        """A second tier of both lower layers takes over, with other shards."""
        sizes = {role: 4 if len(self.cluster.names(role)) == 3 else 3 for role in ("logical", "chassis")}
        self.cluster.tern("resize", *[f"--{role}={size}" for role, size in sizes.items()])
        self.cluster.connect()

    def stall_switches(self):
        """Some pause and some restart empty, while a chassis controller and the leader die."""
        names = self.rng.sample(sorted({name for register in self.crowd.busy[:4] for name in register.switches}), 6)
        with self.window("stalled", names):
            self.chaos("pause", *names[:3])
            self.chaos("kill", *names[3:])
            with self.window("silent", names):
                self.chaos("kill", *self.one_of_each("leader"), "--for", "1s")
                time.sleep(3)
            self.chaos("mend", *names)

    def rewrite_roaming(self, places, **extra):
        change = self.client.draft(self.crowd.roaming, places, "insistent", **extra)
        reply = self.client.save(change, self.rng, WAIT)
        if reply.status != 200:
            raise RuntimeError(f"change {change.number}: {reply}")
        return change, reply.body["group"]

    def register_again(self, how):
        """A paused switch misses a change, and is deleted and registered again. It still lacks the change."""
        name = self.spare["name"]
        delete = {"op": "delete", "kind": "switch", "name": name, "cascade": True}
        put = {**self.spare, "op": "put"}
        elsewhere = lambda: self.crowd.roaming.scatter(self.rng)
        self.rewrite_roaming([[name, *switches[1:]] for switches in elsewhere()])
        with self.window("stalled", [name]):
            self.chaos("pause", name)
            missed = self.rewrite_roaming(elsewhere())
            bystander = self.client.draft(self.crowd.busy[0], self.crowd.busy[0].scatter(self.rng), "bystander")
            self.client.insist(partial(self.client.send, bystander, query="?wait=installed", timeout=12), self.rng)
            with self.window("deleted", [name]):
                if how == "at once":
                    self.rewrite_roaming(elsewhere(), before=[delete, put])
                else:
                    self.rewrite_roaming(elsewhere(), before=[delete])
                    self.rewrite_roaming(elsewhere(), before=[put])
            with self.window("registered again", [name]):
                for node in self.client.api.inputs * 2:
                    self.client.ask_installed(*missed, node)
                    self.client.send(missed[0], node)
            self.chaos("mend", name)

    def upgrade(self, program):
        """Restarts each controller from another release: the input controllers without a pause between them."""
        layers = [self.cluster.names(role) for role in ("input", "logical", "chassis")]
        self.cluster.program = program
        for layer in self.rng.sample(layers, 3):
            for node in self.rng.sample(layer, len(layer)):
                start, old = now(), self.cluster.pids()[node]
                release = command_line(old)
                self.cluster.signaller(node)(signal.SIGTERM)
                await_true(f"{node} to end", lambda: not command_line(old))
                self.cluster.tern("up")
                if command_line(self.cluster.pids()[node]) == release:
                    raise RuntimeError(f"{node} still runs the old release")
                print(f"  upgraded {node} in {(now() - start) / SECOND:.1f} s", flush=True)
