"""Holds every change of `tern load` to the bound, and traces each that took longer from its first sending.

The audit does not know which switches such a change affects. So it counts as installed when its answer says so, or else when some
status first calls its group installed, which is never too early: the judge of the status and `tern check` see to that.
While switches are away, `tern check` holds each change to the bound on those that are left.
"""

import json
import re
from bisect import bisect_left
from collections import defaultdict, namedtuple
from itertools import accumulate

from judge_timing import BOUND, NEVER
from record import SECOND

ANSWER = re.compile(r'\{"group":(\d+),"installed":(true)?')

Change = namedtuple("Change", "key sent refused answered group installed")


def read(folder):
    changes = []
    for path in (folder / "record").glob("client-*.jsonl"):
        with open(path) as file:
            for line in map(json.loads, file):
                if line.get("path", "").startswith("/v1/changes"):
                    attempts = line["attempts"]
                    saved = next((each for each in attempts if each.get("status") == 200), None)
                    answer = saved and ANSWER.match(saved["answer"])
                    changes.append(Change(
                        line["key"], min(each["sent_us"] for each in attempts),
                        [each["answered_us"] for each in attempts if each.get("status") == 429],
                        saved["answered_us"] if saved else NEVER, answer and int(answer[1]), bool(answer and answer[2])))
    return changes


def checker_excuses(windows):
    """The options that tell `tern check` of the outages, overloads and absent switches."""
    outages = [window for window in windows if window.state == "outage"]
    for window in windows:
        end = window.end
        if window.state == "stalled":
            for outage in outages:  # No switch catches up during one.
                if outage.start < end + BOUND and end < outage.end:
                    end = outage.end
        option = {"outage": "--outage", "overloaded": "--overload", "stalled": "--away=" + ",".join(window.nodes)}
        if window.state in option:
            yield f"{option[window.state]}={window.start / SECOND}:{end / SECOND}"


def judge(history, verdicts):
    answers = sorted((line.end, line.installed or 0) for line in history.lines["status"] if line.status == 200)
    highest = list(accumulate((installed for _, installed in answers), max))
    times = [time for time, _ in answers] + [NEVER]
    excuses = sorted(history.windows("outage") + history.windows("stalled"), key=lambda window: window.start)
    slow, worst, prompt = defaultdict(list), (0, 0), 0
    for change in history.lines["load"]:
        if not answers or change.sent < times[0]:
            continue  # The load founds its tenants before anybody watches.
        end = NEVER if not change.group else change.answered if change.installed else max(
            change.answered, times[bisect_left(highest, change.group)])
        start, case = change.sent, "from the first sending"
        if end - start > BOUND:
            for window in excuses:
                if window.start < min(end, start + BOUND) and start < window.end:
                    start, case = window.end, "from the end of a larger outage or of a switch's stall"
            refused = max((time for time in change.refused if time < end
                           and any(window.start < time < window.end for window in history.windows("overloaded"))), default=0)
            if end - start > BOUND and refused > start:
                start, case = refused, "from the last 429 in an overload"
            slow[history.during(change.sent + BOUND / 2).partition(" into ")[2].rstrip("]"), case].append((end - change.sent, end - start))
            verdicts.check("load-delay", case, end - start <= BOUND, change, "took", (end - start) / SECOND, "s",
                           end - start > BOUND and history.during(start))
        else:
            prompt += 1
            if end - start > worst[0] and not any(window.start < end and start < window.end for window in excuses):
                worst = (end - start, start)
    if prompt:
        verdicts.cases["load-delay"]["from the first sending"] += prompt
        verdicts.notes["load-delay"].append(
            f"worst of those within the bound, outside outages and stalls: {worst[0] / SECOND:.2f} s {history.during(worst[1])}")
    for (fault, case), delays in slow.items():
        whole, counted = (max(each) / SECOND for each in zip(*delays))
        verdicts.notes["load-delay"].append(f"{len(delays):,} took up to {whole:.1f} s in {fault}; {counted:.1f} s {case}")
