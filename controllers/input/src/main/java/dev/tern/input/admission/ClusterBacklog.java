package dev.tern.input.admission;

import dev.tern.input.http.Deadlines;
import java.util.ArrayDeque;

/**
 * The units of work that are saved but not yet written to the switches, and how fast they drain.
 * The room for more follows from that speed, so the wait is the same at any speed, whichever layer
 * is the slowest. From rest, the room trebles with each report of progress.
 */
final class ClusterBacklog {
  /**
   * One change counts for no more units than this. {@link SwitchBacklogs} bounds the large ones.
   */
  private static final int MOST_UNITS = 32;

  /** So many changes may always be on their way to the log. */
  private static final int LEAST_UNSAVED = 256;

  private static final int PARTS = 4;

  /**
   * The changes up to a group.
   *
   * @param own how many of the changes came through this controller
   */
  private record Saved(long group, long changes, long units, long own, long nanos) {}

  private final ArrayDeque<Saved> saved = new ArrayDeque<>();
  private final Throughput unitsDrained;
  private final Throughput unitsDrainedOnAverage;
  private final Throughput ownDrained;
  private final long floor;
  private long changes;
  private long units;
  private long allUnits;
  private long allOwn;
  private long written;
  private long limit;
  private long window = LEAST_UNSAVED;
  private long movedNanos;
  private long calmNanos;
  private long slowNanos;
  private long headStart;

  /** For so long a change still seems on its way to the log after the leader has applied it. */
  long trailsNanos;

  /** The units that a burst may begin with, unless the layers below have lately been slow. */
  long credit;

  /**
   * @param floor the units that are allowed however slowly they drain
   */
  ClusterBacklog(long floor, long nowNanos) {
    this.floor = floor;
    limit = floor;
    unitsDrained = new Throughput(Deadlines.SPEED, nowNanos);
    unitsDrainedOnAverage = new Throughput(Deadlines.AVERAGE, nowNanos);
    ownDrained = new Throughput(Deadlines.SPEED, nowNanos);
    movedNanos = calmNanos = nowNanos;
    slowNanos = nowNanos - Deadlines.AVERAGE;
  }

  static long unitsOf(long rules) {
    return Math.clamp(rules / TenantQueue.UNIT_RULES, 1, MOST_UNITS);
  }

  void add(long group, long moreChanges, long moreUnits, long own, long nowNanos) {
    if (moreChanges > 0 || own > 0) {
      saved.add(new Saved(group, moreChanges, moreUnits, own, nowNanos));
      changes += moreChanges;
      units += moreUnits;
    }
  }

  /** The switches are written through this group. */
  void heard(long group) {
    written = Math.max(written, group);
  }

  /**
   * Takes off what is written, and works out the room.
   *
   * @param overloaded whether changes have lately been refused. One quick second then proves
   *     nothing
   * @param excused whether a standstill says nothing of the speed just now
   */
  void update(boolean overloaded, boolean excused, long nowNanos) {
    while (!saved.isEmpty() && saved.element().group <= written) {
      Saved done = saved.remove();
      changes -= done.changes;
      units -= done.units;
      allUnits += done.units;
      allOwn += done.own;
      movedNanos = nowNanos;
    }
    boolean known = movedNanos == nowNanos || saved.isEmpty();
    unitsDrained.sample(allUnits, known, nowNanos);
    ownDrained.sample(allOwn, known, nowNanos);
    unitsDrainedOnAverage.sample(allUnits, known, nowNanos);
    if (!overloaded) {
      calmNanos = nowNanos;
      headStart = 0;
    }
    if (ageNanos(nowNanos) > Deadlines.BACKLOG || nowNanos - calmNanos > Deadlines.BACKLOG) {
      slowNanos = nowNanos;
    }
    long lent = nowNanos - slowNanos < Deadlines.AVERAGE ? 0 : credit;
    long drained =
        overloaded ? drainedInAFlood(nowNanos) : unitsDrained.growthIn(Deadlines.BACKLOG);
    long earned = Math.max(lent, floor + drained);
    limit = excused && units > 0 && movedNanos != nowNanos ? Math.max(limit, earned) : earned;
    window =
        Math.max(LEAST_UNSAVED, lent / PARTS)
            + unitsDrained.growthIn(Deadlines.UNSAVED)
            + ownDrained.growthIn(trailsNanos);
  }

  /**
   * While the layers below keep up, the time before the flood does not count: what drained then was
   * all that there was.
   */
  private long drainedInAFlood(long nowNanos) {
    if (nowNanos - calmNanos > Deadlines.AVERAGE) {
      headStart = 0;
    } else if (ageNanos(nowNanos) < Deadlines.FLOOD_BACKLOG / 2) {
      headStart = unitsDrainedOnAverage.growthIn(Deadlines.BACKLOG, calmNanos - Deadlines.SPEED);
    }
    return Math.min(
        unitsDrained.growthIn(Deadlines.FLOOD_BACKLOG),
        Math.max(headStart, unitsDrainedOnAverage.growthIn(Deadlines.BACKLOG)));
  }

  /**
   * How many more changes may go, while so many are on their way to the log.
   *
   * @param stretch a factor on the limits
   * @param contested whether other controllers may want the same room. Each then takes a part of it
   *     at a time, or whichever looks first would get it all
   */
  long room(int unsaved, double stretch, boolean contested) {
    double unitsEach = (double) (units + floor) / (changes + floor);
    long shared = (long) ((stretch * limit - units) / unitsEach) - unsaved;
    return Math.min(
        contested ? Math.ceilDiv(shared, PARTS) : shared, (long) (stretch * window) - unsaved);
  }

  /** How this controller's own changes drain. */
  Throughput own() {
    return ownDrained;
  }

  /** How long the oldest has waited, and so about how long one that is saved now will. */
  long ageNanos(long nowNanos) {
    return saved.isEmpty() ? 0 : nowNanos - saved.element().nanos;
  }

  boolean stalled(long nowNanos) {
    return nowNanos - movedNanos > Deadlines.STALL;
  }

  long units() {
    return units;
  }

  long written() {
    return written;
  }
}
