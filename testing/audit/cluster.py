"""The audit's own local cluster, driven through the `tern` command and its cluster.json."""

import json
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

from api import Api

LOADED = re.compile(r'^tern_log_snapshots_total\{result="loaded"\} (\S+)', re.MULTILINE)


def await_true(what, condition, seconds=90, pause=0.1):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(pause)
    return result


class Cluster:
    def __init__(self, program, folder, memory):
        """`memory` is a folder in memory, for the switches' logs and the input controllers' notes."""
        self.program, self.folder, self.memory = program, folder, memory

    def command(self, *words):
        return [str(word) for word in (self.program, *words, "--dir", self.folder)]

    def tern(self, *words):
        done = subprocess.run(self.command(*words), capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(f"tern {' '.join(map(str, words))}: {done.stderr}")

    def up(self, switches, options):
        self.tern("up", "--switches", switches, "--base-port", 0, "--partitionable", "--small=false",
                  "--switch-logs", self.memory / "switches", f"--jvm=input:-Dtern.notes={self.memory}/notes", *options)
        self.connect()

    def connect(self):
        self.api = Api(self.manifest())

    def chaos(self, *words):
        self.tern("chaos", *words)

    def manifest(self):
        return json.loads((self.folder / "cluster.json").read_text())

    def names(self, *roles):
        return [node["name"] for node in self.manifest()["nodes"] if node["role"] in roles]

    def zones(self):
        return {node["name"]: node["zone"] for node in self.manifest()["nodes"] if "zone" in node}

    def controllers(self):
        return self.names("input", "logical", "chassis")

    def pids(self, switch=None):
        """Of the controllers that run, and one switch. A pid counts only while its command line names this cluster."""
        return {node["name"]: node["pid"] for node in self.manifest()["nodes"]
                if (node["role"] != "switch" or node["name"] == switch)
                and (node.get("log") or str(self.folder)) in command_line(node["pid"])}

    def signaller(self, node):
        """For faults that cannot wait for `tern chaos` to start."""
        pid = self.pids(node)[node]
        command = command_line(pid)
        return lambda number: command_line(pid) == command and os.kill(pid, number)

    def logs_but(self, names):
        """A folder with the logs of all other switches."""
        folder = self.memory / "chosen"
        folder.mkdir()
        for node in self.manifest()["nodes"]:
            if node["role"] == "switch" and node["name"] not in names:
                os.link(node["log"], folder / f"{node['name']}.jsonl")
        return folder

    def forget_note(self, node):
        """What a reboot does."""
        for note in (self.memory / "notes").glob(node + "_*"):
            note.unlink()

    def vouch_once_asked(self, node: str) -> None:
        def asks() -> bool:
            return "trust-disk" in subprocess.run(self.command("members", "list"), capture_output=True, text=True).stdout
        await_true("a member to ask for the operator's word", asks)
        self.tern("members", "trust-disk", node, "--force")

    def copy_disk(self, node):
        return shutil.copytree(self.folder / node, self.folder / "old-disk")

    def restore_disk(self, node, copy):
        shutil.rmtree(self.folder / node)
        copy.rename(self.folder / node)

    def leader(self):
        def find():
            replies = [self.api.call(node, "GET", "/status") for node in self.api.inputs]
            return [reply.node for reply in replies if reply.status == 200 and reply.body["state"] == "leader"]
        return await_true("a leader", find)[0]

    def snapshots_loaded(self):
        pages = (self.api.call(node, "GET", "/metrics") for node in self.api.inputs)
        return {page.node: float(LOADED.search(page.body)[1]) for page in pages if page.status == 200}

    def await_ready(self, nodes, probe="/readyz"):
        for node in nodes:
            await_true(f"{node} to be ready", lambda: self.api.call(node, "GET", probe).status == 200)


def command_line(pid):
    try:
        return Path(f"/proc/{pid}/cmdline").read_text()
    except OSError:
        return ""
