#!/usr/bin/env python3
"""Lays out a load's attempts by the second in which they were sent, and splits up slow changes.

Usage: attempts.py RECORD/client-0.jsonl   (from 'tern bench --keep')
"""
import collections
import json
import sys

SLOW_US = 10_000_000


def spread(times_us):
    """Count, median and worst, in milliseconds."""
    times = sorted(times_us)
    if not times:
        return " " * 19
    return f"{len(times):6} {times[len(times) // 2] // 1000:5} /{times[-1] // 1000:5}"


with open(sys.argv[1]) as record:
    changes = [c for c in map(json.loads, record) if c.get("key") and "populate" not in c["key"]]
start = min(change["scheduled_us"] for change in changes)
seconds = collections.defaultdict(lambda: collections.defaultdict(list))
pauses, saving, twice = [], [], 0
for change in changes:
    attempts = change["attempts"]
    for a in attempts:
        column = a["status"] if a["status"] in (200, 429) else "other"
        seconds[(a["sent_us"] - start) // 10**6][column].append(a["answered_us"] - a["sent_us"])
    saved = sorted((a for a in attempts if a["status"] == 200), key=lambda a: a["answered_us"])
    if saved:
        twice += len(saved) - 1
        done = saved[0]["answered_us"]
        refused = [a["answered_us"] for a in attempts if a["status"] in (429, 503)]
        since = max([min(a["sent_us"] for a in attempts)] + [t for t in refused if t < done])
        if done - since > SLOW_US:
            pauses.append(max(0, saved[0]["sent_us"] - since))
            saving.append(done - saved[0]["sent_us"])

print("second: count, median / worst ms of 200s | 429s | others")
for second, row in sorted(seconds.items()):
    print(f"{second:3}", " | ".join(spread(row[column]) for column in (200, 429, "other")))
print("saved more than once:", twice)
print("over 10 s from the last refusal or first sending to the acknowledgement:")
print("  until the saved attempt was sent", spread(pauses))
print("  the saved attempt               ", spread(saving))
