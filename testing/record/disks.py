"""Fills the controllers' disks, and swaps the input controllers' for old copies, beside the other traffic."""

import contextlib
import json
import random
import shutil
import subprocess
import time
from pathlib import Path
from typing import TYPE_CHECKING

from drill import Drill

if TYPE_CHECKING:
    from judge import Judge

DISK_BYTES = 96 << 20


class Disks(Drill):
    def data_folders(self, *roles: str) -> list[Path]:
        nodes = json.loads((self.folder / "c/cluster.json").read_text())["nodes"]
        return [Path(node["data"]) for node in nodes if node["role"] in roles]

    def mount_small_disks(self) -> None:
        self.tern("chaos", "kill", "controllers").check_returncode()
        for folder in self.data_folders("input", "logical", "chassis"):
            former = folder.rename(folder.with_suffix(".former"))
            folder.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=%d" % DISK_BYTES, "tmpfs", folder], check=True)
            self.mounts.append(folder)
            subprocess.run(["cp", "-a", f"{former}/.", folder], check=True)
        self.tern("chaos", "mend").check_returncode()
        self.ready(40)

    def filler(self, rng: random.Random) -> None:
        """Something else takes all that is free on some disks, and in half of the cases also all that is freed."""
        inputs, others = self.data_folders("input"), self.data_folders("logical", "chassis")
        full = rng.sample(inputs, rng.randint(1, len(inputs))) + rng.sample(others, rng.choice([0, 2, len(others)]))
        start, greedy = time.time(), rng.random() < 0.5
        end = start + rng.uniform(3, 12)
        while time.time() < end:
            for folder in full:
                with contextlib.suppress(OSError), open(folder / "filler", "ab", buffering=0) as filler:
                    while filler.write(bytes(1 << 20)):
                        pass
            time.sleep(0.05 if greedy else max(0, end - time.time()))
        for folder in full:
            (folder / "filler").unlink(missing_ok=True)
        self.ready(40)
        names = [folder.name for folder in full]
        self.note(what="fault", words=["fill", *names], within=False, t0=start, t1=time.time() + 3, said=" ".join(names))
        self.stop.wait(rng.uniform(3, 8))

    def start_inputs(self, names: list[str], notes: dict[Path, bytes]) -> None:
        """With no notes, they have rebooted."""
        for note in self.notes.iterdir():
            note.unlink()
        for note, content in notes.items():
            note.write_bytes(content)
        self.tern("chaos", "mend", *names)

    def go_back_in_time(self, rng: random.Random) -> None:
        """Most or all input controllers run for a while on copies that lack saved changes. Then the true disks return."""
        folders, start = self.data_folders("input"), time.time()
        names = [folder.name for folder in folders]
        old = rng.sample(folders, rng.randint(len(folders) // 2 + 1, len(folders)))
        self.tern("chaos", "kill", *names)
        for folder in old:
            shutil.copytree(folder, folder.with_suffix(".old"))
        with_memory = rng.random() < 0.5
        notes = {note: note.read_bytes() for note in self.notes.iterdir() if with_memory}
        self.tern("chaos", "mend", *names)
        stamp = dict(op="patch", kind="tenant", name="probe", description="after %f" % start)
        status, _ = self.change(rng, [stamp], wait=False, plain=True)
        if status != 200:
            raise RuntimeError("nothing was saved after the copies were taken")
        time.sleep(rng.uniform(0.5, 3))
        # Only a member that knows that it has rebooted waits for the receipts' keepers to return.
        self.tern("chaos", "kill", *(names if with_memory or rng.random() < 0.5 else ["controllers"]))
        for folder in old:
            folder.rename(folder.with_suffix(".true"))
            folder.with_suffix(".old").rename(folder)
        since = time.time()
        self.start_inputs([folder.name for folder in old], notes)
        self.stop.wait(rng.choice([0, 3]))
        self.tern("chaos", "mend", "logical:all", "chassis:all")
        time.sleep(rng.uniform(3, 6))
        self.tern("chaos", "kill", *names)
        self.note(what="old-disks", with_memory=with_memory, t0=since, t1=time.time())
        for folder in old:
            shutil.rmtree(folder)
            folder.with_suffix(".true").rename(folder)
        self.start_inputs(names, {})
        self.ready(40)
        said = " ".join(folder.name for folder in self.data_folders("input", "logical", "chassis"))
        self.note(what="fault", words=["old-disks", *names], within=False, t0=start, t1=time.time(), said=said)


def judge_disks(judge: "Judge") -> None:
    for window in judge.by["old-disks"]:
        for kind in ("change", "read", "list", "events", "group", "use"):
            for call in judge.by[kind]:
                if window["t0"] < call["t0"] and call["t1"] < window["t1"]:
                    refused = call["status"] in (-1, 0, 429, 503, 504)
                    judge.check("old copies of most disks answer nobody", refused, call)
