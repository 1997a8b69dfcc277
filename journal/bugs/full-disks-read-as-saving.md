# `TernNotSaving` was silent while full disks refused every change

Status: fixed

**Found by** a tester of the operator's tools.

**Cause.** The alert went by `tern_input_ready`, which rightly stays 1, since reads go on.

**Fix.** `tern_input_disks_full` is 1 while a member saves only revocations, and the alert does not count such a member.

**Test.** The last case of `alerts-test.yml`, and `FullDiskTest`.
