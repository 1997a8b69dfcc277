package dev.tern.node.map;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * What the input layer knows of one node's life.
 *
 * @param silentNanos since it was last heard
 * @param steadyNanos how long it has been heard without a break, or 0 if it is not heard now
 * @param unsteadyNanos since it was last heard for longer than a crash takes
 * @param absences how often it has lately been {@link #gone}, or lost its shards by stalling
 * @param workNanos how long it has said the same of its {@link WorkState}
 */
public record Attendance(
    long silentNanos,
    long steadyNanos,
    long unsteadyNanos,
    int absences,
    Readiness readiness,
    long workNanos) {
  public static final long GONE_NANOS = SECONDS.toNanos(1);

  /** Long enough for a restart. */
  public static final long LOST_NANOS = SECONDS.toNanos(30);

  private static final int MOST_DOUBLINGS = 7;
  static final long PROBATION_NANOS = SECONDS.toNanos(10);
  private static final int FLAPS = 3;

  /** Of a node of which nothing else is known. */
  public static Attendance silentFor(long nanos) {
    return new Attendance(nanos, 0, nanos, 0, Readiness.COLD, 0);
  }

  /** With what another input controller knows. A break that only one of them saw was a cut. */
  public Attendance and(Attendance other) {
    Attendance hearing = heard() || !other.heard() ? this : other;
    return new Attendance(
        Math.min(silentNanos, other.silentNanos),
        Math.max(steadyNanos, other.steadyNanos),
        Math.min(unsteadyNanos, other.unsteadyNanos),
        Math.min(absences, other.absences),
        hearing.readiness,
        hearing.workNanos);
  }

  public boolean heard() {
    return steadyNanos > 0;
  }

  /** A shard whose replicas are both gone gets a new one. */
  public boolean gone() {
    return silentNanos >= GONE_NANOS;
  }

  /** A replica that is lost is replaced, though its twin serves. So is one in a loop of crashes. */
  public boolean lost() {
    return silentNanos >= LOST_NANOS || (gone() && unsteadyNanos >= LOST_NANOS + PROBATION_NANOS);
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
