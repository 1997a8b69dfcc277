# Beside a dead logical shard, the status said that changes were saved, while nearly all got a 429

Status: fixed

**Cause** One sentence served both lower layers, and was true only of the chassis layer.

**Fix** It says that changes are not being installed, and may be refused.

**Test** `StatusPageTruthTest.withALayerDeadChangesAreSaidToWait`.
