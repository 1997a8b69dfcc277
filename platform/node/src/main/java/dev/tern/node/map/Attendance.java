package dev.tern.node.map;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * What the input layer knows of one node's life.
 *
 * @param silentNanos since it was last heard
 * @param steadyNanos how long it has been heard without a break, or 0 if it is not heard now
 * @param absences how often it has lately been {@link #gone}
 */
public record Attendance(long silentNanos, long steadyNanos, int absences, Readiness readiness) {
  public static final long GONE_NANOS = SECONDS.toNanos(1);

  /** Long enough for a restart. */
  public static final long LOST_NANOS = SECONDS.toNanos(30);

  private static final int MOST_DOUBLINGS = 7;
  private static final long PROBATION_NANOS = SECONDS.toNanos(10);
  private static final int FLAPS = 3;

  public boolean heard() {
    return steadyNanos > 0;
  }

  /** A shard whose replicas are both gone gets a new one. */
  public boolean gone() {
    return silentNanos >= GONE_NANOS;
  }

  /** A replica that is lost is replaced, though its twin serves. */
  public boolean lost() {
    return silentNanos >= LOST_NANOS;
  }

  /** Nodes that fail together are replaced by one map, since each map costs its heirs a load. */
  boolean nearLoss() {
    return Math.abs(silentNanos - LOST_NANOS) <= GONE_NANOS;
  }

  /** Whether it may get shards that have a good home. Each absence doubles the wait for that. */
  public boolean proven() {
    return provenIn(0);
  }

  /** Whether it will be by then, if it stays. */
  boolean provenIn(long nanos) {
    return heard()
        && (absences == 0
            || steadyNanos >= (PROBATION_NANOS << Math.min(absences - 1, MOST_DOUBLINGS)) - nanos);
  }

  boolean flaps() {
    return absences >= FLAPS && !proven();
  }
}
