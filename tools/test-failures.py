#!/usr/bin/env python3
"""Prints the name and message of each failed test in Maven's reports."""
from pathlib import Path
from xml.etree import ElementTree

LONGEST_MESSAGE = 3000

for report in sorted(Path(__file__).resolve().parent.parent.glob("*/*/target/surefire-reports/TEST-*.xml")):
    for case in ElementTree.parse(report).iter("testcase"):
        for fault in case.findall("failure") + case.findall("error"):
            message = (fault.get("message") or fault.text or "").strip()
            print(f"FAILED {case.get('classname')}.{case.get('name')}: {fault.get('type')}\n{message[:LONGEST_MESSAGE]}\n")
