# With full disks, one tenant could stop all reads

Status: fixed

**Found by** a tester who recorded clients' requests under faults.

**How it showed.** A tenant kept patching disabled ports with `enabled: false` and new labels. After about 900 such changes the reserves were gone, and every read and revocation got a 503. `audit/` had 15 MB and `recent/` 5 MB, of a reserve of 26.

**Cause.** [Those patches passed as revocations](full-disks-refuse-revocations.md). And the audit trail and the recent groups wrote into space that the log had just freed, before the reserve took it back.
The audit trail never deletes its last file, which could grow to 16 MB.

**Fix.** The trails and the recent groups count only the free space that the reserve does not lack. A trail's files are as small as its room, down to 64 KB.
Operations that change nothing still pass, since a repeat or `tern apply` needs them, but a tenant has an allowance for them.

**Test.** `FullDiskTest.aTenantThatRepeatsItselfIsStoppedButMayStillRevoke`, `SharedPastTest.itTakesNoRoomThatTheLogsReserveLacks`.
