package dev.tern.input;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** How much a running total grew in the last second. One thread samples it. */
final class LastSecond {
  private record Sample(long nanos, long total) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  long growth(long total, long nowNanos) {
    samples.addLast(new Sample(nowNanos, total));
    while (nowNanos - samples.getFirst().nanos > TimeUnit.SECONDS.toNanos(1)) {
      samples.removeFirst();
    }
    return total - samples.getFirst().total;
  }
}
