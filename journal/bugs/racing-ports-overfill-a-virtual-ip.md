# Two Neutron requests at once can put a 17th port on a virtual IP, which is then in `ERROR`

Status: open

**Found by** a developer, while adding [the locking reads](deleted-floating-ip-keeps-forwarding.md).

**How it showed.** Both get a 200, and Tern refuses one port.

**Cause.** The count of such ports is read without a lock.

**Fix.** None. With a lock, that read covers every address pair of the cloud. Then 24 updates met 29 deadlocks, and took four times as long.

**Test.** `tests.long.test_open_bugs`, as an expected failure.
