# A quota that was full for 3 s told Nova that a plug had failed

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** Nova heard `network-vif-plugged` as `failed`, and then as `completed`.

**Cause.** ML2 sends that event when a port goes from `DOWN` to `ERROR`.

**Fix.** The driver writes `ERROR` to the database itself.

**Cost.** A boot whose port stays refused fails only at Nova's timeout.

**Test.** `test_nova`: `test_a_refusal_that_passes_ends_no_boot`.
