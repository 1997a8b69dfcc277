# A retry said `installed: false` after `true`

Status: fixed

**Found by** the tester who checked a record of clients' requests.

**How it showed** At an input controller that was a moment behind, every retry without `wait` said so.

**Cause** A change counted as new, and so as not installed, if its group was above what the member had applied when the request came. On a member that lags, that holds for a repeat too.

**Fix** A change with a key is asked about whenever the log has recorded it as installed. The retry's own entry comes after that record, so the member has applied it.

**Test** `LaggingMemberTest`, which also checks that every read waits for what was acknowledged.

**Cost** One look-up for each change that has a key and no `wait`.
