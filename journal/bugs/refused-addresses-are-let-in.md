# Most addresses of a refused `add_addresses` were let in

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** A request with 120 got a 400, and Tern allowed 99 of them.

**Cause.** Neutron commits each address by itself, and the driver refused only the one that passed the limit.

**Fix.** The driver wraps Neutron's method, and adds all in one transaction. Their groups are then also translated once, and not for each address.

**Test.** `test_refusals`: `test_addresses_are_added_all_or_none`.
