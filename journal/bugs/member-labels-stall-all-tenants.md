# A burst of labels held all input controllers for 20 s

Status: fixed

**Found by** the tester of heavy use.

**How it showed** 600 changes each relabelled two ports that were members of 98 balancers.

**Cause** Each change saved those balancers again, with 1,024 claims each. Up to 100 resources counted as small, so none waited for a turn.

**Fix** From level 8, a resource's rules, routes, members and listeners count towards that size. Reaching balancers only when certain fields differ was not built: a port's seat can change through other fields, and real changes would cost as much as before.

**Test** `CostTest`.

**Cost** A change of two or more very long resources may wait for a turn.
