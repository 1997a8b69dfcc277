# A controller that runs out of memory does not exit while nobody reads its output

Status: fixed

**Found by** a reading of [merely-stuck](../merely-stuck.md).

**How it showed.** With its standard output a full pipe, a controller that had run out of memory was still there after 60 s.

**Cause.** The JVM prints its last line itself, past the log's queue.

**Fix.** If a controller's standard output is a pipe or a socket, `bin/tern` gives the JVM a pipe of its own, which `cat` empties. Only the JVM writes there, so it has room. `-XX:-DisplayVMOutput` also ends the hang, but then no exit for lack of memory would say why.

**Cost.** One idle `cat` beside each such controller, and its machine needs `bash`.

**Test.** `UnreadOutputTest`.
