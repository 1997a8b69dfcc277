# A network's `ERROR` for a refused group did not follow its ports

Status: fixed

**Found by** the tester of the driver's fixes.

**How it showed.** It stayed after the last port had left the group, and did not come when one joined.

**Cause.** Networks were looked at only when a refusal began or ended.

**Fix.** Also when a change reaches a refused group.

**Test.** `test_operator`: `test_a_network_is_in_error_while_one_of_its_ports_has_a_refused_group`.
