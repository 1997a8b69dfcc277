# A revoked operator token issued a new one, and took a backup, at a follower that had been paused

Status: fixed

**Found by** the testers of the clients, of storage and of the operator's tools, each alone.

**How it showed** The revocation got 200 and the leader answered 401. A follower that woke from a pause still served tokens, backups, the audit trail, groups and `PUT /v1/members`.

**Cause** `Api.identify` went by what the member had applied. Changes and reads of resources checked again, and every other route had to remember to.

**Fix** `Api.answer` checks for all routes. After a read barrier it authenticates again: before a write's handler, and before a read's answer leaves. Only the status, the list of members and changes, which the log checks, skip the barrier. `trust-disk` cannot pass one, so it takes only the cluster file's token. A write other than a change is dropped if its client has left or it is 4.5 s old, so a copy that lay at a paused member cannot undo a later request. The commands for tokens carry their caller from feature level 6 on, which closes the moment between the barrier and the log; `PUT /v1/members` keeps that moment.

**Test** `PausedMemberTest`, and `aReadThatWaitsTellsNothingOnceItsTokenIsRevoked` and `onlyTheClusterFilesTokenVouchesForADisk` in `TenantAccessTest`. Each failed without the fix.

**Cost** A named operator can no longer call `trust-disk`, and needs a majority for `GET /v1/groups/{n}`. Changes pass no further barrier, and other reads still pass one.
