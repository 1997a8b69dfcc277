"""Gives each read a place in the known order of one register's writes."""

import heapq
from bisect import bisect_left
from itertools import accumulate

NEVER = float("inf")


def place(writes, reads):
    """Yields each read with the earliest write that it can have seen, or with None if there is none.

    `writes` are the times of each write's first sending and first acknowledgement, in committed order.
    `reads` are (start, end, fits, line), where `fits` takes the index of a write.
    """
    sent = list(accumulate((start for start, _ in writes), max))
    done = list(accumulate((end for _, end in reversed(writes)), min))[::-1]
    finishing, floor = [], 0
    for start, end, fits, line in sorted(reads, key=lambda read: read[0]):
        while finishing and finishing[0][0] < start:
            floor = max(floor, heapq.heappop(finishing)[1])
        possible = range(max(floor, bisect_left(done, start) - 1), bisect_left(sent, end))
        index = next(filter(fits, possible), None)
        if index is not None:
            heapq.heappush(finishing, (end, index))
        yield line, index
