"""Says which jobs a run has, in which phase, and on how many cores. journal/ci-runs.md has the reasons."""
import re
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PHASES = UNTIMED, TIMED, ALONE = "untimed", "timed", "alone"
EVERY_CORE = 4096


@dataclass(frozen=True)
class Needs:
    phase: str
    cores: int
    disk: bool = False
    online: bool = False


@dataclass(frozen=True)
class Job:
    """Either some test classes of one module, or a command."""

    name: str
    needs: Needs
    module: str = ""
    classes: tuple[str, ...] = ()
    command: tuple[str, ...] = ()


# The first pattern that matches a class's whole name, less "dev.tern.", decides.
NEEDS = {
    r"system\.(Architecture|SignedClaims|StoredFormat|UnreadOutput|WideChange|WideLinkLog)Test": Needs(UNTIMED, 4),
    r"system\.(Bench|ControllerFault|ControllerRejoin|CutOffShard|MajorityAndRetry|Mayhem|Nodes|SplitGroup|SwitchFault)Test":
        Needs(TIMED, 8, disk=True),
    r"system\.(\w+|packets\.RealSwitchFaultTest)": Needs(TIMED, 6, disk=True),
    r"system\.model\..*": Needs(UNTIMED, 6),
    r"system\..*": Needs(UNTIMED, 4),
    r"(consensus|input)\.\w+|(cli|client|input\.http)\..*": Needs(TIMED, 4, disk=True),
    r"(consensus|input)\..*": Needs(UNTIMED, 2, disk=True),
    r".*": Needs(UNTIMED, 2),
}
# Each of these classes is a job. The others make one for each package.
LONG = r"(system|simulation)\..*|(consensus|input)\.\w+"

LINT = Job("lint", Needs(UNTIMED, 2), command=("tools/lint",))
# The upgrade builds the earlier release, which may need libraries that this one does not.
COMMANDS = [
    LINT,
    Job("suite", Needs(UNTIMED, 2), command=("python3", "-B", "tools/suite/test_suite.py")),
    Job("record", Needs(UNTIMED, 8, disk=True), command=("tools/black-box-tests", "record")),
    Job("audit", Needs(UNTIMED, 16, disk=True), command=("tools/black-box-tests", "audit")),
    Job("upgrade", Needs(UNTIMED, 6, disk=True, online=True), command=("tools/black-box-tests", "upgrade")),
    Job("way-back", Needs(UNTIMED, 6, disk=True, online=True), command=("tools/black-box-tests", "way-back")),
    *(Job(f"neutron-{half}", Needs(UNTIMED, 6, disk=True), command=("integrations/neutron/test", f"quick-{half}"))
      for half in (1, 2)),
    Job("release", Needs(UNTIMED, 6, disk=True), command=("tools/release-test",)),
]
FAULTS_OF_THE_GATE = Job("system.ControllerFaultTest", Needs(TIMED, 8, disk=True), "testing/system-tests",
                         ("dev.tern.system.ControllerFaultTest#changesFlow*",))


def java() -> list[Job]:
    """Every test class, once."""
    jobs: dict[tuple[str, Needs, str], list[str]] = defaultdict(list)
    for source in sorted(ROOT.glob("*/*/src/test/java/dev/tern/**/*Test.java")):
        module, path = str(source.relative_to(ROOT).with_suffix("")).split("/src/test/java/dev/tern/")
        name = path.replace("/", ".")
        needs = next(needs for pattern, needs in NEEDS.items() if re.fullmatch(pattern, name))
        if '@Tag("alone")' in source.read_text(encoding="utf-8"):
            needs = Needs(ALONE, EVERY_CORE, disk=True)
        single = needs.phase == ALONE or re.fullmatch(LONG, name)
        jobs[name if single else name.rpartition(".")[0], needs, module].append("dev.tern." + name)
    return [Job(*key, classes=tuple(classes)) for key, classes in jobs.items()]


def gate() -> list[Job]:
    """Leaves out the log's tests in real time, and all tests of real processes but one."""
    slow = r"consensus\.\w+Test|system\.(?!ArchitectureTest).*"
    return [LINT, FAULTS_OF_THE_GATE, *(job for job in java() if not re.fullmatch(slow, job.name))]


def share(wanted: int, cores: int) -> int:
    """How many cores a job gets. It takes all if no second job of its size would fit."""
    return wanted if 2 * wanted <= cores else cores
