"""Stops an upgrade at each stage, and causes one loss after another for as long as the status says that it would be survived.

After each, a change must be installed on every switch within 10 s. Exits with 1 if it is not, and with 2 if nothing was promised.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

TERN = Path(__file__).resolve().parents[2] / "tern"

# Whether the upgrade has got so far, by the controllers' process ids before it and now.
STAGES: dict[str, Callable[[dict[str, int], dict[str, int]], bool]] = {
    "one new input controller": lambda old, now: now["input-0"] not in (0, old["input-0"]),
    "two tiers": lambda old, now: len(now) > len(old) and all(now.values()),
    "the new tier alone": lambda old, now: "chassis-0" not in now,
}


def tern(*words: str, stdin: str = "") -> subprocess.CompletedProcess[str]:
    return subprocess.run([TERN, *words], input=stdin, text=True, capture_output=True)


def controllers() -> dict[str, int]:
    nodes = json.loads(Path(os.environ["TERN_DIR"], "cluster.json").read_text())["nodes"]
    return {node["name"]: node.get("pid", 0) for node in nodes if node["role"] != "switch"}


def upgrade_until(stage: str) -> None:
    old = controllers()
    with subprocess.Popen([TERN, "upgrade"], stderr=subprocess.DEVNULL) as upgrade:
        while not STAGES[stage](old, controllers()):
            if upgrade.poll() is not None:
                raise RuntimeError(f"the upgrade ended before it had {stage}")
            time.sleep(0.01)
        upgrade.kill()
    tern("chaos", "mend").check_returncode()


def spares(alive: set[str]) -> list[str]:
    time.sleep(5)  # The manual gives the status some seconds to notice a loss.
    survives = json.loads(tern("status", "-o", "json").stdout).get("survives") or {}
    if not survives.get("controller") and not survives.get("fatal"):
        return []
    return sorted(alive - {loss["name"] for loss in survives.get("fatal", []) if loss["kind"] == "controller"})


def installs(tenant: str) -> bool:
    resources = [
        dict(kind="tenant", name=tenant),
        dict(kind="network", tenant=tenant, name="web"),
        dict(kind="subnet", tenant=tenant, name="web", network="web", cidr="10.0.1.0/24"),
        *(dict(kind="port", tenant=tenant, name=f"p{n}", subnet="web", switch=f"hv-{n}") for n in range(4)),
    ]
    return tern("apply", "-f", "-", "--wait", "--timeout=10s", stdin=json.dumps(resources)).returncode == 0


def losses(stage: str, rng: random.Random) -> list[bool]:
    """Says of each promised loss whether it was survived."""
    upgrade_until(stage)
    alive, survived = set(controllers()), []
    while all(survived) and (promised := spares(alive)):
        lost = rng.choice(promised)
        alive.remove(lost)
        tern("chaos", "kill", lost).check_returncode()
        survived.append(installs(f"without-{lost}"))
        print(f"with {stage}, the loss of {lost} was {'survived' if survived[-1] else 'NOT SURVIVED'}", flush=True)
    print(f"with {stage}, the status promised {len(survived)} losses", flush=True)
    return survived


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_tern", help="the earlier release's program")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    rng, survived = random.Random(options.seed), []
    for stage in STAGES:
        with tempfile.TemporaryDirectory() as os.environ["TERN_DIR"]:
            try:
                up = [options.old_tern, "up", "--switches", "4", "--base-port", os.environ.get("BASE_PORT", "0")]
                subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
                survived += losses(stage, rng)
            finally:
                tern("down")
    return 2 if not survived else int(not all(survived))


if __name__ == "__main__":
    sys.exit(main())
