# Bounding the bytes that requests hold

0.2.0 counted bodies, and nothing that came of them. With 512 MB heaps, 80 unread lists of 10 MB left an input controller unable
to answer, and eight bodies of 8 MB killed it while they were parsed into trees. All figures here are from a shared machine.

## One room

| | |
| --- | --- |
| stream each answer as its client reads | not built: a stalled stream keeps an old catalog alive, which is not bounded in bytes either, and has no ETag |
| make requests wait for room | not built: bodies that wait for a worker would hold the room that the worker waits for |
| **print whole, count until written, refuse and evict** | chosen |

Each request has a lease in one `RequestMemory`, from its body's first byte until its answer has left. A tenant that has filled its
quarter gets 429s. That alone would let four stalled tenants shut out all others, so a full room ends the oldest idle request of
whoever holds the most. It replaced the two limits on bodies. `TCP_NOTSENT_LOWAT` keeps unread answers where they are
counted; otherwise the kernel can take megabytes for each connection.

The room counts an answer only once it exists, so none may be huge. Pages end at 1 MiB. Bodies are parsed one operation at a
time, and an operation with over 30,000 values is refused before its tree is finished.

## What the first version missed

Eight tenants with 60,000 rules each sent a 4 KB change that patched all their groups with nothing, waited for dead switches,
and read no answer. Under a 256 MB heap the controller died. The likely cause: the
state machine's results, which every replica makes before anything is counted, held each rule as objects of about 100 bytes, and one
log entry can hold dozens of such changes. Long lists are now kept in the log's own encoding (`PackedList`), in parsed
changes too, and the same run passes. The room is also a quarter of the heap at most.

Eight such tenants at once, for 10 s, against a ninth on the same controller:

| they | heap | the ninth's changes, median / worst ms | its reads | room used |
| --- | --- | --- | --- | --- |
| (calm) | 256 MB | 16 / 33 | | |
| leave lists unread | 256 MB | 18 / 68 | 13 / 73 | 63 MiB |
| send half of an 8 MB body | 256 MB | 13 / 55 | 6 / 36 | 61 MiB |
| leave dry runs of 6 MB unread | 256 MB | 31 / 277 | 38 / 274 | 63 MiB |
| wait for dead switches with answers of 6 MB | 256 MB | not measured | 9 / 300 | 63 MiB |
| send 8 MB changes again and again | 256 MB | 47 / 1,826 | 47 / 1,901 | |
| the same, refused from the head while the tenant is in debt | 256 MB | 10 / 394 | 5 / 381 | |

The ninth tenant got no error in any of these. A second run of the waits, at a load average near 100, gave reads of 71 / 2,869 ms;
even its calm changes then took up to 654 ms.
