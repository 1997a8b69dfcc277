# One dry run could run an input controller out of memory

Status: fixed

**Found by** a developer, who looked for the mistake of the traces elsewhere.

**How it showed** A tenant's dry run moved a subnet of 98,000 ports, each in 16 groups with long names. A controller with a heap of 1 GB ended.

**Cause** An answer had no bound. Each port also had its own copy of each name, in a saved change too, where that would end all members. An operator's dry run kept every rule that it compared.

**Fix** Long names are shared, and `also_changed` is printed a resource at a time. Past 64 MiB, a dry run is a 413 and a saved change has no `resources`. Rules are compared by their digests.

**Test** `LongAnswersTest` and `SmallHeapTest`.

**Cost** A reference to a name of over 16 characters takes a look-up.
