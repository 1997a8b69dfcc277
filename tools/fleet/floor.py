"""One host's share of a run of the floor, on the hosts and ports that Tern would use."""
import socket
import subprocess
from pathlib import Path

from plan import CONTROLLERS

SOURCES = Path(__file__).resolve().parents[2] / "experiments/floor"


def shape(plan):
    words = ["--shape", plan.shape]
    for option, role in (("--inputs", "input"), ("--logical", "logical"), ("--chassis", "chassis")):
        words += [option, ",".join(f"{host}:{plan.controller_port}" for host in plan.roles[role])]
    return words + ["--switches", ",".join(f"{host}:{plan.switch_port}:{len(plan.switch_numbers(index))}"
                                           for index, host in enumerate(plan.roles["switches"]))]


def run(host):
    """The first generator is the client, and returns with its verdict. The controllers end with it."""
    release, scratch = host.args.tern.resolve().parents[1], host.args.scratch
    if host.role == "switches":
        address = socket.gethostbyname(host.args.host)
        for place, number in enumerate(host.plan.switch_numbers(host.index)):
            host.spawn(f"switch-{number}", release / "libexec/tern-switch", "--listen", f"{address}:{host.plan.switch_port + place}",
                       "--datapath-id", f"{number + 1:x}", "--log", scratch / f"hv-{number}.jsonl", log="floor")
        return None
    if host.role == "generator" and host.index > 0:
        return None
    jdk = host.jdk()
    subprocess.run([jdk / "javac", "-cp", f"{release}/lib/*", "-d", scratch / "floor", *SOURCES.glob("*.java")], check=True)
    java = [jdk / "java", "-XX:+UseZGC", "-Xms512m", "--enable-native-access=ALL-UNNAMED", "-cp", scratch / "floor", "Floor"]
    if host.role in CONTROLLERS:
        host.args.data.mkdir(parents=True, exist_ok=True)
        return host.spawn("floor", *java, host.role, host.index, *shape(host.plan), "--data", host.args.data)
    return subprocess.run([*java, "client", *shape(host.plan), "--settle-ms", "400", *host.args.options]).returncode
