#!/usr/bin/env python3
"""timeline.py FOLDER: what clients sent and got in each second of a 'tern bench --keep' run."""
import collections
import json
import sys
from pathlib import Path


def main(folder: Path) -> None:
    rows: dict[int, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    with next(folder.rglob("client-0.jsonl")).open() as record:
        for change in map(json.loads, record):
            attempts = change.get("attempts")
            if not attempts or not change.get("key") or "populate" in change["key"]:
                continue
            rows[min(each["sent_us"] for each in attempts) // 10**6]["new"] += 1
            saved = False
            for each in sorted(attempts, key=lambda it: it["answered_us"]):
                row = rows[each["answered_us"] // 10**6]
                label = "copies" if saved and each["status"] == 200 else str(each["status"])
                saved |= each["status"] == 200
                row[label] += 1
                slowest = f"{label} slowest ms"
                row[slowest] = max(row[slowest], (each["answered_us"] - each["sent_us"]) // 1000)
    for second, row in sorted(rows.items()):
        print(second - min(rows), dict(sorted(row.items())))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
