# With every logical controller dead in an idle cluster, `TernNotInstalling` was silent

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed** Only the tickets for single controllers came, until somebody sent a change.

**Cause** The rule looked only at chassis shards and at the age of the backlog.

**Fix** Each input controller counts the logical shards that do not listen to it, in `tern_input_unserved_logical_shards`, and the rule reads that too.

**Test** `StatusPageTruthTest.withALayerDeadChangesAreSaidToWait`, which failed without the fix. `alerts-test.yml` covers the rule.
