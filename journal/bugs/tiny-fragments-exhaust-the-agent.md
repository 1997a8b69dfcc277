# One guest's tiny fragments run its hypervisor's agent out of memory

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** An unfiltered guest sent its balancer 3,000 later fragments a second, of 8 bytes each in padded frames. The agent died in 30 s, and another tenant's guest got no lease.

**Cause.** `Fragments` bounded a datagram by its payload, and kept whole frames. It trusted the tracker to pass only complete datagrams, but in user space that passes small fragments singly. One port could also push all others' datagrams out.

**Fix.** All waiting frames together may take 2 MiB. Past that, the port that takes most gives up its oldest datagram.

**Cost.** None.

**Test.** `FragmentsTest`.
