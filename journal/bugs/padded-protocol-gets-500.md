# Neutron answered 500 to a rule for protocol `006`

Status: fixed

**Found by** a developer, trying spellings.

**How it showed.** The request failed, and nothing was saved.

**Cause.** Neutron's API keeps any text that Python reads as a number, and its objects take only the plain spelling.

**Fix.** The driver respells the number before Neutron's checks, so these also find duplicates. What is no whole number gets a 400.

**Test.** `test_refusals`: `test_every_spelling_of_a_protocol_is_one_value`, which fails without the fix.
