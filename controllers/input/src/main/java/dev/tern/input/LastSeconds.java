package dev.tern.input;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** How much a running total grew in the last second, or the last few. One thread samples it. */
final class LastSeconds {
  private record Sample(long nanos, long total) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private final long windowNanos;

  LastSeconds(int seconds) {
    windowNanos = TimeUnit.SECONDS.toNanos(seconds);
  }

  long growth(long total, long nowNanos) {
    samples.addLast(new Sample(nowNanos, total));
    while (nowNanos - samples.getFirst().nanos > windowNanos) {
      samples.removeFirst();
    }
    return total - samples.getFirst().total;
  }
}
