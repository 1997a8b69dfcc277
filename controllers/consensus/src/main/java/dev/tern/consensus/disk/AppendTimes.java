package dev.tern.consensus.disk;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** How long the last few appends took. One slow one says little of a disk. Thread-safe. */
final class AppendTimes {
  private static final long MEMORY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final long[] nanos = new long[3];
  private int next;
  private long endedNanos = System.nanoTime();

  synchronized void ended(long beganNanos) {
    endedNanos = System.nanoTime();
    nanos[next] = endedNanos - beganNanos;
    next = (next + 1) % nanos.length;
  }

  /** The quickest of them, or 0 if there has long been none. */
  synchronized long latelyAtLeast() {
    return System.nanoTime() - endedNanos > MEMORY_NANOS
        ? 0
        : Arrays.stream(nanos).min().orElseThrow();
  }
}
