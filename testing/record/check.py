"""Judges the folder that a run leaves. It exits with 0 if all is right, 1 on a finding, and 2 if the record is not whole.

--corruptions spoils the record in many ways, and shows that each is noticed.
"""

import argparse
import json
import re
import sys
from collections import Counter
from pathlib import Path

from judge import Judge


def corruptions(lines, logs):
    """Each spoils a copy, and names the finding that must follow."""

    def nth(what, test, n=20):
        found = [line for line in lines if line["what"] == what and line.get("status", 200) == 200 and test(line)]
        return found[min(n, len(found) - 1)]

    def saved(line):
        return "group" in line["answer"] and any(it["kind"] == "port" for it in line["answer"]["resources"])

    def stale():
        late = nth("read", lambda l: l["key"][0] == "port", 10**6)
        early = nth("read", lambda l: l["key"][0] == "port", 0)
        late.update(key=early["key"], answer=early["answer"], etag=early["etag"])

    def bundle():
        return [e for e in max(logs.values(), key=len) if any(Judge.fact(r) for r in e.get("add", ())) and e["from"]][
            20
        ]

    return [
        ("an acknowledged change", lambda: nth("change", saved)["answer"].__setitem__("group", 1)),
        ("an error applies", lambda: [s.update(status=503) for s in lines if s["what"] == "change" and s["id"] == 1]),
        (
            "a resource is shown",
            lambda: nth("read", lambda l: l["key"][0] == "port")["answer"].__setitem__("filtered", "x"),
        ),
        ("a read is fresh", stale),
        ("a list is the state", lambda: nth("list", lambda l: l["answer"]["items"])["answer"]["items"].pop()),
        (
            "each change is told",
            lambda: nth("events", lambda l: l["feed"] == "copy" and any(e["installed"] for e in l["answer"]["events"]))[
                "answer"
            ]["events"].clear(),
        ),
        (
            "what a trail lacks",
            lambda: [
                l["answer"].update(items=l["answer"]["items"][:-1], gaps=[]) for l in lines if l["what"] == "audit"
            ],
        ),
        ("the past is the", lambda: nth("past", lambda l: l["answer"]["items"])["answer"]["items"].pop()),
        ("a revert leaves", lambda: [l.update(at="4") for l in lines if l["what"] == "revert"]),
        ("each member ends", lambda: nth("final", lambda l: l["answer"]["items"])["answer"]["items"].pop()),
        ("a table is that", lambda: bundle().update(add=[])),
        ("a whole table is", lambda: [l["answer"].update(digest="") for l in lines if l["what"] == "rules-now" and l["answer"]]),
        ("a switch only goes", lambda: bundle().update(to=1)),
        ("installed means", lambda: [e.update(time_us=e["time_us"] + 10**5) for e in max(logs.values(), key=len)]),
        (
            "a token works",
            lambda: [l for l in lines if l["what"] == "use" and l["status"] == 401][0].update(status=200),
        ),
        ("only a fault takes", lambda: [l.update(words=["none"]) for l in lines if l["what"] == "fault"]),
        ("a lost switch is taken", lambda: [l.update(since=l["since"] - 5) for l in lines if l["what"] == "loss"]),
        ("only its own fault", lambda: [l.update(said="") for l in lines if l["what"] == "fault"]),
        ("a lost node is", lambda: [l.update(promised=0) for l in lines if l["what"] == "node-loss"]),
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--corruptions", action="store_true")
    parser.add_argument("--show", type=int, default=2)
    options = parser.parse_args()
    began = options.folder / "history-began"  # After a restore, numbers are read as if they had not jumped.
    jump = int(began.read_text()) if began.exists() else 0

    def small(m):
        return str(int(m[0]) - jump + 1) if 0 <= int(m[0]) - jump < 10**7 else m[0]

    def plain(line):
        return re.sub(r'(?<!_us": )(?<!_us":)\b\d{16}\b', small, line) if jump else line

    def read(path):
        return [json.loads(plain(line)) for line in path.open() if line.endswith("\n")]

    def load():
        return (
            read(options.folder / "record.jsonl"),
            {p.stem: read(p) for p in sorted((options.folder / "switches").iterdir())},
        )

    try:
        judge = Judge(*load()).run()
    except (EOFError, IndexError, OSError) as error:
        print("NO VERDICT:", repr(error))
        return 2
    if options.corruptions:
        missed = 0
        for i in range(len(corruptions([], {}))):
            lines, logs = load()
            promise, spoil = corruptions(lines, logs)[i]
            spoil()
            more = [
                kind
                for kind, found in Judge(lines, logs).run().found.items()
                if len(found) > len(judge.found.get(kind, ())) and kind.startswith(promise)
            ]
            missed += not more
            print(promise, "noticed:" if more else "MISSED", *more[:1])
        print("FAIL: %d corruptions were missed" % missed if missed else "PASS: every corruption was noticed")
        return int(missed > 0)
    print(
        "%d changes in %d groups, %d faults, slowest probe %.1f s; sendings by status: %s"
        % (
            len(judge.changes) - 1,
            len(judge.groups),
            len(judge.by["fault"]),
            getattr(judge, "slowest", 0),
            dict(Counter(s["status"] for s in judge.by["change"])),
        )
    )
    print(
        "held: "
        + "; ".join("%s %d" % (kind, n) for kind, n in sorted(judge.checked.items()) if kind not in judge.found)
    )
    broken = list(judge.found)
    for kind, found in sorted(judge.found.items()):
        print("BROKEN %s: %d of %d" % (kind, len(found), judge.checked[kind]))
        for detail in found[: options.show]:
            print("    ", str(detail)[:900])
    print("FAIL: " + "; ".join(broken) if broken else "PASS")
    return int(bool(broken))


if __name__ == "__main__":
    sys.exit(main())
