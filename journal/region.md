# The region on separate machines

## The questions

A region has 15,000 switches and 500,000 ports, which become about 30 million rules. One 32-core machine holds only a part of it,
and its zones share one kernel, lose no unsynced write, and are no distance apart. So these need machines:

1. At 5,000 changes a second, with three zones 2 ms apart and TLS, how far is the p99 from the floor's on the same machines? And at 10 ms?
2. Do 20,000 changes a second pass for five minutes with no 429? If not, which thread is full?
3. When the leader's zone loses power, or is cut off, how long does the slowest change elsewhere take, with a third of the map healing under load?
4. When that zone returns, how long until its 5,000 switches are current?
5. What does it cost to lose a controller's machine for good, and to add another?
6. After all controllers have been without power for a minute, when do changes flow, and when is the backlog gone?
7. How long does one port's change take in a tenant of 100,000 ports on 5,000 switches?

The smallest set that answers them has 87 machines and 270 cores, for under an hour: 3 input controllers and 3 generators of 8 cores, 6 logical and
24 chassis controllers of 4, and 51 machines of 2 cores with 294 switches each. That is the sizing table's 9,000 bundles a second for a chassis controller.

The first set answered all but the last, whose code was not ready. A second set of the same size, for about 25 minutes, is for that one, and for two that the first raised:

8. Does the mended wait shorten the return from a total loss of power? The fault grows with the square of the size.
9. Do the heap's new aim and its huge pages remove the calm stalls, or add to them, on machines whose fresh memory is slow?
