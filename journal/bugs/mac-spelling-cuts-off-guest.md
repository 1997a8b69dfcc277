# A pair's MAC in another spelling disabled its port

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** `0000.5e00.0101` got a 200, and Tern refused it. `0:0:5e:0:1:1` got a 500.

**Cause.** The driver only lowered the case.

**Fix.** It parses each MAC with Neutron's own library.

**Test.** `test_refusals`: `test_every_spelling_of_a_mac_is_one_value`.
