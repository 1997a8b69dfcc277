# `upgrade` and `resize` report a stopped local cluster as a crash

Status: fixed

**Found by** running each after `tern down`. `upgrade` of 0.5.0 does the same.

**How it showed** The command exits with 1, says that "input-0 ended", and prints the end of a log that shows no fault. It should say that the cluster is not running. Nothing is lost, and `tern up` starts the cluster.

**Cause** Neither command checks that first. Each waits for a node to be ready, and reports that it has ended.

**Fix** Both check first, as do `chaos roll` and `chaos random`.

**Test** `LauncherTest`, which fails without the fix.
