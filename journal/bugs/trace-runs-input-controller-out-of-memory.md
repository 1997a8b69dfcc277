# One trace could run an input controller out of memory

Status: fixed

**Found by** the tester of large tenants.

**How it showed.** A tenant with 390,000 routes traced to an address that ports on 16 switches share. The controller ended, with heaps of 2 and 3 GB.

**Cause.** The trace decoded all of the tenant's rules again for each switch that the packet visited, and kept them all.

**Fix.** A trace keeps eight bytes for each rule: a hash of what it matches exactly, and its resource. A look-up compiles again the few resources that fit.
That trace now takes 3 s. One through 99,000 ports with address pairs keeps 15 MB. To keep each rule once, still encoded, was weighed: at the limit of 1,500,000 rules that is still hundreds of megabytes.

**Cost.** A resource whose rules are met is compiled more than once. Dry runs are not changed.

**Test.** `TraceMemoryTest` kept 107 MB without the fix, and allows 10.
