#!/usr/bin/env python3
"""Plays a hypervisor's events with real taps, and counts the datagrams that cross tenants or are lost.

Run it as root, after a build. The stories share one hypervisor, in namespaces that end with it.
"""

import argparse
import contextlib
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time

sys.dont_write_bytecode = True
from host import Host, sh  # noqa: E402
from services import try_services  # noqa: E402
from tenant import SWITCHES, Tenant  # noqa: E402

ROOT = os.path.dirname(os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
STORIES = {}


def story(function):
    """A story returns whether all went rightly, and what it saw."""
    STORIES[function.__name__] = function
    return function


@contextlib.contextmanager
def paused(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def replace(host, old, new, gap, up_first=False):
    """How much a guest hears of the traffic for the one whose tap's name it gets."""
    with host.stream(old):
        host.sleep(0.05)
        old.vanish()
        time.sleep(gap)
        new.make(old.tap).set_up().add_port() if up_first else new.start(old.tap)
        host.sleep(0.3)
    crossed = new.heard()
    new.remove()
    return crossed


def none_crossed(counts):
    return not any(counts), f"crossed {counts}"


@story
def reuse(host, name="vnet{}"):
    """A tap's name goes to another tenant's guest, at once or 250 ms later."""
    return none_crossed([replace(host, *host.running(name=name), gap) for gap in (0, 0.25) for _ in range(args.trials)])


@story
def quoted(host):
    """The same, with a quotation mark and a backslash in the name."""
    return reuse(host, 't"\\{}')


@story
def up_first(host):
    """The same, but the new tap is set up before it is labelled, 250 ms after the old one went. With --kernel it shows a known bug."""
    return none_crossed([replace(host, *host.running(), 0.25, up_first=True) for _ in range(args.trials)])


@story
def agent_paused(host):
    """The same, with only the chassis controllers to notice."""
    guests = [host.running() for _ in range(2 * args.trials)]
    host.sleep(0.3)
    with paused(host.agent()):
        return none_crossed([replace(host, *guests.pop(), gap) for gap in (0, 0.25) for _ in range(args.trials)])


@story
def soft_reboot(host):
    """Nova adds the row first, and labels no later tap."""
    guest, worked = host.bank[next(host.unused)], []
    guest.tap = "tap" + guest.label[:11]
    guest.add_port()
    for _ in range(3):
        guest.make(guest.tap)
        time.sleep(0 if host.rules else 0.02)  # As it adds a device, user space can undo an "up" of the same moment.
        guest.set_up()
        worked.append(host.reaches(host.app, guest, 2) and host.reaches(guest, host.app, 2))
        guest.vanish()
        time.sleep(1)
    sh(f"ovs-vsctl del-port {guest.tap}")
    return all(worked), f"both ways work: {worked}"


def losing_nothing(host, action):
    guest, _ = host.running()
    host.sleep(0.3)
    guest.heard()
    with host.stream(guest, listen=True) as counts:
        right, seen = action(guest)
        host.sleep(1.5)
    lost = counts["sent"] - counts["heard"] - guest.heard()
    return right and not lost, f"lost {lost} of {counts['sent']}; {seen}"


@story
def agent_killed(host):
    """It is reported within 10 s. tern-attach starts it again, and a guest that waited comes up."""
    def act(guest):
        os.kill(host.agent(), signal.SIGKILL)
        late = host.bank[next(host.unused)].start("late")
        took = 0 if host.rules else host.until(lambda: "agent is not running" in str(host.troubles()), 10, 0.1)
        stayed_up = host.rules or host.up(guest)
        host.attach()
        return took is not None and stayed_up and host.reaches(host.app, late), f"reported after {took and round(took, 1)} s"
    return losing_nothing(host, act)


@story
def restart(host):
    """During 'ovs-ctl restart' a guest leaves, and another tenant's takes its number, or the next."""
    crossed, bystanders = [], []
    for trial in range(args.trials):
        (old, new), (stays, _) = host.running(), host.running()
        host.sleep(0.3)
        restore, request = host.save_rules(), f"ofport_request={old.number()}" * (trial % 2)
        host.stop_switch()
        old.vanish()
        new.make("new")
        sh(f"ovs-vsctl --no-wait del-port {old.tap} -- add-port br-int new -- set interface new {request}"
           f" external_ids:iface-id={new.label} -- set open . other_config:flow-restore-wait=true")
        new.set_up()
        with host.stream(old):
            host.start_switch()
            host.await_switch()
            sh(restore)
            sh("ovs-vsctl remove open . other_config flow-restore-wait")
            host.sleep(1.5)
        crossed.append(new.heard())
        bystanders.append(host.reaches(host.app, stays, 1))
        new.remove()
        stays.remove()
    return not any(crossed) and all(bystanders), f"crossed {crossed}; bystanders work: {bystanders}"


@story
def calm_restart(host):
    """With no guest leaving, the kernel forwards throughout 'ovs-ctl restart'."""
    def act(_):
        restore = host.save_rules()
        host.stop_switch()
        sh("ovs-vsctl --no-wait set open . other_config:flow-restore-wait=true")
        host.start_switch()
        host.await_switch()
        sh(restore)
        sh("ovs-vsctl remove open . other_config flow-restore-wait")
        return True, "restarted"
    return losing_nothing(host, act) if host.rules else (True, "only for the kernel")


@story
def crash(host):
    """The host crashes. Its rows survive, and their names go to another tenant."""
    guests, rules, crossed = [host.running() for _ in range(args.trials)], host.dump(), []
    os.kill(host.agent(), signal.SIGKILL)
    host.kill("switch")
    host.kill("database")
    for old, _ in guests + [(host.app, None)]:
        old.vanish()
    host.start_database()
    host.start_switch()
    host.await_switch()
    host.attach()
    host.app.start("app")
    if host.rules:
        host.load(rules)
    host.running(30)
    for old, new in guests:
        with host.stream(old):
            new.make(old.tap)
            host.sleep(0.1)
            new.add_port().set_up()
            host.sleep(0.3)
        crossed.append(new.heard())
        new.remove()
    return none_crossed(crossed)


@story
def orphans(host):
    """Names are reused beside 1,600 rows that old guests have left."""
    for first in range(0, 1600, 200):
        sh("ovs-vsctl " + " ".join(f"-- add-port br-int old{n} -- set interface old{n} external_ids:iface-id=gone-{n}"
                                   for n in range(first, first + 200)), check=False)
    return reuse(host)


@story
def controllers_dead(host):
    """Names are reused with no controller. They stay dead for later stories."""
    host.tern("chaos kill controllers", check=False)
    return reuse(host)


def interrupt_upgrade(host):
    """Once the new tier has claimed this switch, kills the command, a new controller of each layer, and the agent."""
    def rules_version():
        return re.findall(r"reg4=0x(\w+)", sh("ovs-ofctl -O OpenFlow15 dump-flows br-int table=250"))

    before = rules_version()
    command = subprocess.Popen([host.release + "/bin/tern", "upgrade"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    assert host.until(lambda: rules_version() != before, 120, 0.005), "the new tier must take the switch over"
    command.kill()
    command.wait()
    os.kill(host.agent(), signal.SIGKILL)
    for layer in "chassis", "logical":
        os.kill(int(sh(["pgrep", "--newest", "-f", f"{host.release}.*--name.{layer}-"])), signal.SIGKILL)
    time.sleep(3)
    host.tern("up")  # As systemd would.
    host.attach()


def works_afterwards(host, shop):
    """A revocation holds, a new guest comes up, and connections open after everything has restarted."""
    revoked = shop.revocation_holds()
    shop.pairs.append((shop.boot("late", "hv-0", 2, "egress"), *shop.pairs[0][1:]))
    host.tern("chaos restart controllers")
    os.kill(host.agent(), signal.SIGKILL)
    host.kill("switch")
    host.start_switch()
    host.await_switch()
    host.attach()
    host.running(60)
    shop.connect()
    return revoked and host.until(lambda: not host.troubles(), 20) is not None


@story
def upgrade(host, interrupted=False, balanced=False):
    """From the release in --start to this one, by the changelog's steps, on four busy switches with connections open."""
    has_agent = os.path.exists(host.release + "/bin/tern-agent")
    shop = Tenant(host, way_out=has_agent)
    if balanced:
        shop.add_balancer_and_ipv6()
    host.change({"kind": "security_group", "tenant": "bank", "name": "egress", "rules": []},
                {"op": "patch", "kind": "port", "tenant": "bank", "name": host.app.name, "security_groups": ["g", "egress"]})

    def act(guest):
        with shop.talking() as losses, host.busy("bank", "shop") as saved:
            host.release = args.release
            first = host.attach()
            host.running()
            if interrupted:
                interrupt_upgrade(host)
            host.tern("upgrade")
            host.running()
            if not balanced:
                host.attach()
                host.running()
        left = sh("ovs-vsctl get-manager; pgrep -fa 'tern-(guard|upkeep) '", check=False)
        calm = host.until(lambda: not host.troubles(), 10) is not None
        right = ("Run this again" in first) != has_agent and not left and host.up(guest) and calm and not losses
        return right, f"{len(saved)} changes; between switches: {losses}; left of the old release: {left!r}; troubles: {host.troubles()}"

    right, seen = losing_nothing(host, act)
    works = works_afterwards(host, shop)
    return right and works, f"{seen}; works afterwards: {works}"


@story
def upgrade_killed(host):
    """The same, with kills as the new tier takes over. The upgrade is then run again."""
    return upgrade(host, interrupted=True)


@story
def upgrade_balanced(host: Host) -> tuple[bool, str]:
    """The upgrade, with connections through a load balancer and over IPv6 too, and with tern-attach run only once."""
    return upgrade(host, balanced=True)


@story
def services(host: Host) -> tuple[bool, str]:
    """Guests get names, metadata by http and https, health checks and limits, and the agent serves its metrics."""
    worked = try_services(host)
    return all(worked.values()), f"works: {worked}"


def cpu_seconds(pid):
    total = 0
    for task in os.listdir(f"/proc/{pid}/task"):
        with open(f"/proc/{pid}/task/{task}/schedstat") as counts:
            total += int(counts.read().split()[0]) / 1e9
    return total


@story
def cost(host):
    """Judges nothing. Times 100 pluggings after 100 others, and then the idle agent."""
    for _ in range(15):
        host.running()
    guests, times, adding = [host.bank[next(host.unused)] for _ in range(20)], [], []
    for turn in range(200):
        guest = guests[turn % 20].make("cost")
        start = time.monotonic()
        guest.add_port().set_up()
        adding.append((time.monotonic() - start) * 1000)
        assert host.reaches(host.app, guest)
        times.append((time.monotonic() - start) * 1000)
        time.sleep(0.05)
        guest.remove()
    seen = (f"add-port to the first datagram: median {statistics.median(times[100:]):.1f} ms, p95 {sorted(times[100:])[94]:.1f} ms,"
            f" of which ovs-vsctl takes {statistics.median(adding[100:]):.1f} ms")
    with contextlib.suppress(FileNotFoundError):  # Release 0.3.0 has no agent.
        before = cpu_seconds(host.agent())
        time.sleep(20)
        idle = (cpu_seconds(host.agent()) - before) / 20
        resident = int(sh(f"ps -o rss= -p {host.agent()}")) / 1024
        seen += f"; the idle agent: {idle:.3%} of a core, {resident:.0f} MB"
    return True, seen


def on_kernel():
    """Controllers would crawl under emulation, so the guest gets the rules that they wrote here."""
    with tempfile.TemporaryDirectory() as shared:
        rules = shared + "/rules"
        subprocess.run([__file__, "--release", args.release, "--dump", rules], check=True)
        return subprocess.call([ROOT + "/tools/guest", "--share", shared, __file__, "--release", args.release,
                                "--trials", str(args.trials), "--rules", rules, *args.stories])


def play(folder):
    rules = args.rules and sh(["cat", args.rules])
    host = Host(folder, args.start, rules, f"--ovs {SWITCHES}") if args.start else Host(folder, args.release, rules)
    failed = False
    if args.dump:
        with open(args.dump, "w") as dump:
            dump.write(host.dump())
    for name in args.stories:
        right, seen = STORIES[name](host)
        print(f"{'ok  ' if right else 'FAIL'} {name}: {seen}", flush=True)
        failed |= not right
    return failed


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
                                 epilog="\n".join(f"  {name:17}{each.__doc__}" for name, each in STORIES.items()))
parser.add_argument("stories", nargs="*", metavar="STORY")
parser.add_argument("--kernel", action="store_true", help="use the kernel's datapath, in tools/guest, with no controller")
parser.add_argument("--release", type=os.path.abspath, default=ROOT + "/target/tern", help="unpacked")
parser.add_argument("--start", type=os.path.abspath, help="another release to start with")
parser.add_argument("--trials", type=int, default=5)
parser.add_argument("--dump", help=argparse.SUPPRESS)
parser.add_argument("--rules", help=argparse.SUPPRESS)
args = parser.parse_args()
if unknown := set(args.stories) - set(STORIES):
    parser.error(f"no such story: {', '.join(unknown)}")
if args.kernel:
    sys.exit(on_kernel())
if os.getpid() != 1:
    os.execvp("unshare", ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
os.environ["PATH"] += ":/usr/sbin"
with tempfile.TemporaryDirectory(prefix="tern-stories-", ignore_cleanup_errors=True) as home:
    try:
        sys.exit(play(home))
    except (AssertionError, RuntimeError):
        print(sh(f"tail -n 15 {home}/tern-agent.log {home}/switch.log; {args.release}/bin/tern status", check=False), file=sys.stderr)
        raise
