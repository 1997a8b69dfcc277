package dev.tern.input;

import java.util.ArrayDeque;

/**
 * How fast a running total has grown over the last second. A total that grows in steps further
 * apart than that is timed from the step before. One thread samples it.
 */
final class LastSecond {
  private static final long SECOND = 1_000_000_000;

  private record Sample(long nanos, long total) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  /** The last sample that is over a second old. */
  private Sample before;

  private Sample latest;

  LastSecond(long nowNanos) {
    before = new Sample(nowNanos - SECOND, 0);
    latest = new Sample(nowNanos, 0);
  }

  /**
   * @param exact false between steps, while work is done that the total does not show yet
   */
  void sample(long total, boolean exact, long nowNanos) {
    latest = new Sample(nowNanos, total);
    if (exact) {
      samples.add(latest);
    }
    while (!samples.isEmpty() && nowNanos - samples.element().nanos >= SECOND) {
      before = samples.remove();
    }
  }

  /** How much it would grow in so long. */
  long growthIn(long nanos) {
    return growthFrom(before, nanos);
  }

  /** The same, going by no time before {@code sinceNanos}. */
  long growthIn(long nanos, long sinceNanos) {
    Sample first = before;
    for (Sample each : samples) {
      first = each.nanos - sinceNanos <= 0 ? each : first;
    }
    long from = first.nanos - sinceNanos < 0 ? sinceNanos : first.nanos;
    return growthFrom(new Sample(from, first.total), nanos);
  }

  private long growthFrom(Sample first, long nanos) {
    return (long) ((double) (latest.total - first.total) * nanos / (latest.nanos - first.nanos));
  }
}
