"""One run: a new cluster, `tern load`, the audit's users, and faults. It leaves the evidence."""

import os
import random
import subprocess
import time

from client import Client, digest
from cluster import await_true
from crowd import Crowd
from faults import Faults
from record import Record, now

COMPARED_TABLES = 200
LAST_FAULT_SECONDS = 15
# The load gives no change up until this long after the last fault began. Outages in a row outlast any shorter patience,
# and the judge would blame the cluster for a change that nobody sends any more, and for those that build on it.
LOAD_PATIENCE_SECONDS = 120
LONGEST_DECK_SECONDS = 3600


def list_switches(client, rng):
    switches, after = {}, ""
    while True:
        page = client.require(rng, "GET", "/v1/switches?limit=1000" + after)
        switches.update((switch["name"], switch) for switch in page["items"])
        if not page.get("next"):
            return switches
        after = "&after=" + page["next"]


def recover(cluster, client, rng):
    """Most disks are lost, and a new history begins. Returns its next group."""
    # `tern check` needs a record of the old history.
    cluster.tern("load", "--scale", 0.002, "--warm-up", "0s", "--duration", "1s")
    wiped = cluster.names("input")[1:]
    cluster.chaos("wipe", *wiped)
    cluster.chaos("mend", *wiped)
    cluster.vouch_once_asked(wiped[0])
    cluster.await_ready(cluster.names("input"))

    def committed():
        return client.require(rng, "GET", "/v1/status")["committed"]
    await_true("a new history", lambda: committed() >= 10 ** 15)
    return committed() + 1


def run(cluster, options, program, say):
    rng = random.Random(f"{options.seed} faults")
    record = Record(cluster.folder / "audit.jsonl")
    manifest = cluster.manifest()
    client = Client(manifest, record)
    switches = list_switches(client, rng)
    *names, spare = cluster.names("switch")
    crowd = Crowd(client, manifest, names, options.seed)
    # The load takes every switch that is registered when it starts, and must not get the spare.
    client.require(rng, "DELETE", f"/v1/switches/{spare}")
    del switches[spare]["revision"]  # It is to be made anew.
    first_group = recover(cluster, client, rng) if options.recovered else 1
    record.add("setup", first_group=first_group, spare=spare, edited=crowd.edited, cores=os.cpu_count(),
               tunnel_ips={name: switch["tunnel_ip"] for name, switch in switches.items()},
               logs={node["name"]: node["log"] for node in manifest["nodes"] if node["role"] == "switch"})
    crowd.found(first_group)
    output = cluster.folder / "load.txt"
    ended = cluster.folder / "faults-ended"
    longest = options.duration + (LONGEST_DECK_SECONDS if options.whole_deck else 0)
    with open(output, "w") as file:
        load = subprocess.Popen(
            cluster.command("load", "--scale", options.scale, "--seed", options.seed, "--warm-up", "1s",
                            "--retry-for", f"{longest + LOAD_PATIENCE_SECONDS}s",
                            "--duration", f"{longest + LAST_FAULT_SECONDS}s", "--until", ended,
                            *(["--rate", options.rate] if options.rate else [])), stdout=file, stderr=file)
    try:
        await_true("the load", lambda: "measuring" in output.read_text() or load.poll() is not None, 300)
        end = time.monotonic() + options.duration
        client.require(rng, "PUT", f"/v1/switches/{spare}", switches[spare])
        crowd.start()
        time.sleep(3)
        faults = Faults(cluster, crowd, switches[spare], rng)
        if options.upgrade_from:
            faults.play("upgrade", lambda: faults.upgrade(program))
        deck, played = faults.deck(options.only), 0
        least = len(deck) if options.whole_deck else 0
        while (played < least or time.monotonic() < end) and load.poll() is None:
            deck = deck or faults.deck(options.only)
            name, fault = deck.pop()
            played += 1
            say(f"fault {played}: {name} ({len(deck)} left in the deck)")
            faults.play(name, fault)
            time.sleep(1)
        record.add("deck", unplayed=[name for name, _ in deck] if played < len(faults.deck(options.only)) else [])
        if played < least or time.monotonic() < end:
            record.add("trouble", text="the load ended early: " + output.read_text()[-500:])
        say("settling")
        time.sleep(2)
        crowd.writers.stop()
        if options.whole_deck:
            ended.touch()
        load.wait()
        settle(client, crowd, rng, names)
    finally:
        load.terminate()
        crowd.writers.stop()
        crowd.watchers.stop()


def settle(client, crowd, rng, switches):
    crowd.read_everything()

    def installed():
        status = client.require(rng, "GET", "/v1/status")
        return status["installed"] >= status["committed"]
    await_true("the last group to be installed", installed, 60)
    for name in {*crowd.edited, *rng.sample(switches, min(len(switches), COMPARED_TABLES))}:
        rules = client.require(rng, "GET", f"/v1/switches/{name}/rules")["rules"]
        client.record.add("table", switch=name, digest=digest(sorted(rules)))
    time.sleep(3)
    client.record.add("end", time=now())
