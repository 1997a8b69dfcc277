# Beside 200 refused ports, a floating IP was not tried again for 50 s

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** It stayed in `ERROR` long after its quota was raised.

**Cause.** Each pause of up to 30 s was followed by only 20 retries.

**Fix.** Retries go in rounds over all refusals, 20 to a pass, and the pause comes between rounds.

**Cost.** A tenant with many fresh refusals sends more requests that Tern refuses.

**Test.** `tests.unit.test_dispatcher`.
