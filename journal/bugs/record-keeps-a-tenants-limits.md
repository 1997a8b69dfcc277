# The record's model kept the limits of a port that a tenant put back

Status: fixed

**Found by** CI.

**How it showed.** `testing/record --seed 1` failed once, with a port whose `limits` the model had and Tern had not. That run's evidence was not kept.

**Cause.** From level 8, a port that a tenant puts back has no limits and no lock, as the manual says. The model did not know that. With more write-backs in the traffic, the same failure showed within 20 s.

**Fix.** The model has that rule, and passes the same evidence.

**Test.** `testing/record`.
