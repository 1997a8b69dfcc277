# A controller that runs out of memory does not exit while nobody reads its output

Status: open

**Found by** a reading of [merely-stuck](../merely-stuck.md), and then shown on a bare JVM.

**How it showed.** With its standard output a full pipe, a JVM with `-XX:+ExitOnOutOfMemoryError` was still there after 15 s. It was not shown on a controller, whose output is full only if it shares a pipe with the log.

**Cause.** The JVM prints its last line itself, past the log's queue.

**Fix.** None yet. `-XX:-DisplayVMOutput` ends the hang, but then no exit for lack of memory would say why.

**Test.** None.
