"""Counts the tests of a run, and says enough of each failure to look for its cause."""
import re
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

from plan import ROOT
from runner import LOGS, Outcome

ALL_DETAILS = 40_000
WIDEST_LINE = 300
TROUBLE = re.compile(r"WARN|ERR|EMER|Exception|Error|exit status|stopping:|^BROKEN|^ +! |^FAIL")
FOREIGN_FRAME = re.compile(r"\s+(at (?!dev\.tern)|\.\.\. \d+ more)")


@dataclass(frozen=True)
class Failure:
    name: str
    message: str
    evidence: str


def excerpt(log: Path, troubles: int, last: int) -> str:
    """The last lines of a log, after the last of its earlier lines that tell of trouble."""
    lines = [line for line in log.read_text(errors="replace").splitlines() if "\tat " not in line]
    chosen = [line for line in lines[:-last] if TROUBLE.search(line)][-troubles:] + lines[-last:]
    return f"--- {log.relative_to(LOGS)}\n" + "".join(line[:WIDEST_LINE] + "\n" for line in chosen)


def excerpts(folder: Path) -> str:
    """Input controllers come first, since their logs explain the most."""
    logs = sorted(folder.rglob("*.log"), key=lambda log: (not log.name.startswith("input"), log))
    return "".join(excerpt(log, 4, 3) for log in logs if log.stat().st_size)


def failure_of(case: ElementTree.Element, fault: ElementTree.Element) -> Failure:
    test_class, name = case.get("classname", ""), case.get("name", "")
    trace = "\n".join(line for line in (fault.text or "").splitlines() if not FOREIGN_FRAME.match(line))
    # KeptLogs fills this folder.
    kept = LOGS / (test_class.rpartition(".")[2] + "." + re.split(r"\W", name)[0])
    return Failure(f"{test_class}.{name}", trace.strip() or fault.get("message", ""), excerpts(kept))


def judge(outcome: Outcome) -> tuple[Counter[str], list[Failure]]:
    """A command counts as one test. So does a job that failed outside its tests."""
    counts: Counter[str] = Counter()
    failures = []
    job = outcome.job
    for name in job.classes:
        report = ROOT / job.module / f"target/surefire-reports/TEST-{name.partition('#')[0]}.xml"
        try:
            cases = list(ElementTree.parse(report).iter("testcase"))
        except (FileNotFoundError, ElementTree.ParseError):
            continue  # Either Maven's arguments left the class out, or its JVM ended and Maven has failed.
        for case in cases:
            if faults := case.findall("failure") + case.findall("error"):
                failures.append(failure_of(case, faults[0]))
            else:
                counts["passed" if case.find("skipped") is None else "skipped"] += 1
    if outcome.status and not failures:
        message = f"exit status {outcome.status}\n{excerpt(outcome.log, 12, 25)}"
        failures.append(Failure(job.name, message, excerpts(LOGS / job.name)))
    elif job.command:
        counts["skipped" if outcome.log.read_bytes().startswith(b"SKIPPED") else "passed"] += 1
    counts["failed"] = len(failures)
    return counts, failures


def tally(counts: Counter[str]) -> str:
    return f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped"


def details(failures: list[Failure]) -> str:
    """The names and messages come last, for those who see only the end of the output."""
    room = max(1000, ALL_DETAILS // len(failures))
    return "\n".join([
        *(f"Logs of {each.name}:\n{each.evidence[:room // 2]}\n" for each in failures if each.evidence),
        *(f"FAILED {each.name}\n{each.message[:min(8000, room // 2)]}\n" for each in failures),
        f"What FAILED (the logs are in {LOGS.relative_to(ROOT)}):",
        *(f"  {each.name}: {' '.join(each.message.split())[:WIDEST_LINE]}" for each in failures)])
