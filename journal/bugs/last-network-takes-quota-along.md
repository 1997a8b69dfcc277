# A project shed its quota by deleting its last network

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** With a quota of 2 ports, it then had 5.

**Cause.** The driver deleted the empty tenant.

**Fix.** A tenant with a quota or a share stays.

**Test.** `test_operator`: `test_a_quota_outlasts_the_last_network`.
