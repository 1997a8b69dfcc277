# Changes that altered few rules or none held up other tenants for 50 s

Status: fixed

**Found by** the tester of heavy use.

**How it showed** A tenant with 64 large balancers moved its subnet between two routers 100 times, or relabelled the balancers. Nobody got a 429.

**Cause** The logical layer built every rule of each balancer twice, only to find them equal, and held the switches meanwhile. Admission counted only the rules that differ.

**Fix** A resource that differs only in its revision is passed over, and so are the ways back of members that stay as they were. What is still rebuilt is counted, and its tenants wait once 250,000 such rules are outstanding. A tenant at whose changes the late bulk lane keeps standing is restrained, whatever was estimated. A tenant with many unbound ports now joins a switch through the bulk lane too.

**Test** `StreamCostTest`, `CostTest` and `AdmissionTest`. The last at first compared milliseconds with nanoseconds, and passed without the fix.

**Cost** The logical layer encodes each replaced resource twice, and admission keeps a note of each change. The holds differ from those of rules version 6.
