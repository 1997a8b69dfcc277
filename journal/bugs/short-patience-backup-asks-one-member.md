# `tern backup --patience 15s` never left a hung member

Status: fixed

**Found by** the tester of the fix that keeps `--patience`, which caused it.

**How it showed** With the first input controller paused, a patience of 10 or 15 s ended in exit 3 beside a healthy majority.

**Cause** `TernClient.download` asked the next member only after 15 s of silence.

**Fix** Each member gets its share of the patience, and 15 s at most.

**Test** `TernClientTest.aDownloadLeavesHungControllersWithinItsPatience`.
