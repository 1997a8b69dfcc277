package dev.tern.input.admission;

import java.util.ArrayDeque;

/**
 * How fast a running total has grown over the last span of time. A total that grows in steps
 * further apart than that is timed from the step before. One thread samples it.
 */
final class Throughput {
  private record Sample(long nanos, long total) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private final long spanNanos;

  /** The last sample that is older than the span. */
  private Sample before;

  private Sample latest;

  Throughput(long spanNanos, long nowNanos) {
    this.spanNanos = spanNanos;
    before = new Sample(nowNanos - spanNanos, 0);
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
    while (!samples.isEmpty() && nowNanos - samples.element().nanos >= spanNanos) {
      before = samples.remove();
    }
  }

  /** How much it has grown in the span. */
  long growth() {
    return latest.total - before.total;
  }

  /** How much it would grow in so long. */
  long growthIn(long nanos) {
    return growthFrom(before, nanos);
  }

  /** The same, going by no time before {@code sinceNanos}. */
  long growthIn(long nanos, long sinceNanos) {
    Sample first = before;
    for (Sample each : samples) {
      if (each.nanos - sinceNanos > 0) {
        break;
      }
      first = each;
    }
    long from = first.nanos - sinceNanos < 0 ? sinceNanos : first.nanos;
    return growthFrom(new Sample(from, first.total), nanos);
  }

  private long growthFrom(Sample first, long nanos) {
    long elapsed = Math.max(1, latest.nanos - first.nanos);
    return (long) ((double) (latest.total - first.total) * nanos / elapsed);
  }
}
