# The driver enabled a port that had just been put in quarantine

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** While the owner kept updating the port, 4 of 25 quarantines were lost.

**Cause.** The fence guards the tenant, which an operator's patch of a port leaves alone.

**Fix.** Each operation holds only at the revision that was read. After a 412, the driver reads again.

**Test.** `test_operator`: `test_a_quarantine_is_not_overwritten_from_an_earlier_read`.
