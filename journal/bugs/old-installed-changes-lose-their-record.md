# Past 1,024 changes that were held up, a tenant's installed changes lost their record

Status: fixed

**Found by** the reader of [the journal](../installed-in-the-log.md).

**How it showed** Only in a test. After a restart of both replicas beside a dead switch, those changes could read as pending.

**Cause** A tenant kept 1,024 spans, and each change that is held up parts two.

**Fix** From level 8, all tenants share a million more. That is about as many changes as the default history holds. Past that million a tenant's oldest still go, since memory must have a bound. Joining old spans would call pending changes installed.

**Test** `InstalledRecordTest`.

**Cost** Up to about 100 MB in each input controller, by estimate, while a switch is dead for long.
