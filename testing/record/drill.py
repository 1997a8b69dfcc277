"""Plays set faults, for own_changes.py to judge what Tern does about each."""

import contextlib
import json
import os
import random
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from own_changes import FAILOVER, PAIR_REPLACED, TWIN_REPLACED, places, replaced
from traffic import Traffic

LAYERS = ("logical", "chassis")


class Drill(Traffic):
    hung: int | None = None
    """The input controller whose disk hangs."""

    places: dict[str, int] = {}
    """By the newest map."""

    @contextlib.contextmanager
    def suffering(self, *faults: list[str]) -> Iterator[float]:
        """Gives the time before the first fault began."""
        self.call("status", 0, "GET", "/v1/status")
        start = time.time()
        results = [self.tern("chaos", *words) for words in faults]
        for result in results:
            result.check_returncode()
        yield start
        self.tern("chaos", "mend")
        self.ready(40)
        for words, result in zip(faults, results):
            self.note(what="fault", words=words, within=True, t0=start, t1=time.time(), said=result.stderr)

    def preload_hung_disk(self) -> None:
        library = self.folder / "hung_disk.so"
        source = Path(__file__).with_name("hung_disk.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-Wall", "-Werror", "-o", library, source], check=True)
        os.environ.update(LD_PRELOAD=str(library), HUNG_DISK=str(self.folder / "hung"))

    @contextlib.contextmanager
    def leaders_disk_hung(self, rng: random.Random) -> Iterator[None]:
        leader, start = self.insist(rng, "setup", "GET", "/v1/status")[1].get("leader", "input-0"), time.time()
        (self.folder / "hung").symlink_to(self.folder / "c" / leader)
        self.hung = int(leader.removeprefix("input-"))
        try:
            yield
        finally:
            self.hung = None
            (self.folder / "hung").unlink()
        self.ready(40)
        self.note(what="fault", words=["hang-disk", leader], within=True, t0=start, t1=time.time(), said="")

    def follow_maps(self, rng: random.Random) -> None:
        while not self.done.wait(0.2):
            node = rng.choice([n for n in range(len(self.api)) if n != self.hung])
            status, answer, _ = self.raw(node, "GET", "/v1/nodes", timeout=0.5)
            if status == 200:
                self.note(what="map", t1=time.time(), answer=answer)
                self.places = places(answer)

    def lose_nodes(self, faults: list[list[str]], promised: float) -> None:
        """The faults last until, in each layer, the nodes that they hit have lost a place, or for the promised time."""
        before = self.places
        with self.suffering(*faults):
            since, layers = time.time(), [words[1:] for words in faults]
            for lost in layers:
                self.note(what="node-loss", nodes=lost, before=before, since=since, promised=promised)
            while time.time() < since + promised and not all(replaced(lost, before, self.places) for lost in layers):
                time.sleep(0.1)

    def drill(self, rng: random.Random) -> None:
        """Plays faults that tempt Tern to give up sound gateways, members and nodes, and then some that oblige it to."""
        own = dict(op="put", tenant="drill")
        members = [dict(own, kind="port", name="m%d" % i, subnet="s0", switch=s) for i, s in enumerate(self.safe)]
        listener = dict(protocol="udp", port=53, target_port=53)
        balancer = dict(port="vip", members=[it["name"] for it in members], listeners=[listener])
        self.change(
            rng,
            [
                dict(op="put", kind="external_network", name="x2", cidr="192.0.2.0/24", switches=self.safe),
                dict(op="put", kind="tenant", name="drill"),
                dict(own, kind="network", name="n0"),
                dict(own, kind="subnet", name="s0", network="n0", cidr="10.0.0.0/24"),
                dict(own, kind="port", name="vip", subnet="s0"),
                *members,
                dict(own, kind="load_balancer", name="lb", **balancer),
            ],
            plain=True,
        )
        listed = json.loads((self.folder / "c/cluster.json").read_text())["nodes"]
        first, second, *_ = (node["name"] for node in listed if node["role"] == "chassis")
        harmless = [[["pause", "leader", first]]]
        if self.o.cuts:
            zone = ["input-0", first]
            others = [node["name"] for node in listed if node["role"] != "switch" and node["name"] not in zone]
            harmless += [
                [["cut-switches", first], ["cut", *zone, "--from", *others]],
                [["delay", "follower", "--delay", "600ms"]],
                [["cut-switches", first], ["cut", second, "--from", "leader"]],
            ]

        def lose_switch(*words: str) -> None:
            with self.suffering(list(words)) as start:
                self.note(what="loss", switch=words[1], t0=start, since=time.time())
                self.change(rng, [dict(members[2], name="after-" + words[1])], wait=False, plain=True)
                time.sleep(FAILOVER)

        lose_switch("kill", self.safe[0])
        lose_switch("pause", self.safe[1], first)
        for faults in harmless:
            with self.suffering(*faults):
                time.sleep(5)
        with self.leaders_disk_hung(rng):
            lose_switch("kill", self.safe[2])
            self.lose_nodes([["kill", self.twins(rng, role)[0]] for role in LAYERS], TWIN_REPLACED)
        self.lose_nodes([["kill", *self.twins(rng, role)] for role in LAYERS], PAIR_REPLACED)

    def twins(self, rng: random.Random, role: str) -> list[str]:
        nodes = self.insist(rng, "setup", "GET", "/v1/nodes")[1]["items"]
        return [node["name"] for node in nodes if node["role"] == role and 0 in node["shards"]]

    def ready(self, seconds: float) -> bool:
        end = time.time() + seconds
        for node in set(range(len(self.api))) - {self.hung}:
            while self.raw(node, "GET", "/readyz", timeout=1)[0] != 200 and time.time() < end:
                time.sleep(0.1)
        return time.time() < end
