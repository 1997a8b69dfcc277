# Past 1,024 changes that were held up, a tenant's installed changes lost their record

Status: fixed

**Found by** the reader of [the journal](../installed-in-the-log.md).

**How it showed** Only in a test. After a restart of both replicas beside a dead switch, those changes could read as pending.

**Cause** A tenant kept 1,024 spans, and each change that is held up parts two.

**Fix** From level 8, all tenants share a million more. That is about as many changes as the default history holds. At first, a full room cost whichever tenant came next its oldest span, which could be seconds old. Now the oldest of all tenants go. So a change loses its record only once a million later spans are kept, and over 1,024 of its own tenant's. Joining old spans would call pending changes installed.

**Test** `InstalledRecordTest`.

**Cost** Up to about 100 MB in each input controller, by estimate, while a switch is dead for long.
