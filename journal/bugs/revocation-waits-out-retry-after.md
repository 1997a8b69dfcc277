# A revocation in Neutron could wait out an earlier change's `Retry-After`

Status: fixed

**Found by** the tester of the clients and connectors, by reading.

**How it showed.** It was shown only in the test. With no room for kept answers, Tern asks for up to 10 minutes, but lets a change pass that takes access away.

**Cause.** The driver paused the whole project for that time.

**Fix.** It pauses for 2 s at most.

**Test.** `test_dispatcher`: `test_a_revocation_does_not_wait_out_an_earlier_changes_retry_after`.
