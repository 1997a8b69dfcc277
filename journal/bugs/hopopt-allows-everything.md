# A rule for `hopopt` allowed every protocol

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** It opened TCP 22.

**Cause.** Its number is 0, which the driver took for any protocol.

**Fix.** The name is refused, in both families. A saved rule with it allows nothing.

**Test.** `test_refusals`: `test_ports_and_groups`.
