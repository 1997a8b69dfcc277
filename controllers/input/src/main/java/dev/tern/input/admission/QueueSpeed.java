package dev.tern.input.admission;

import dev.tern.input.http.Deadlines;

/** How fast this controller's lines move, and so how many changes may wait in them. */
final class QueueSpeed {
  /** What may wait gets through in this long. */
  static final long DRAINS_IN = 2 * Deadlines.SPEED;

  /**
   * What the lines have shown so far.
   *
   * @param seats how many changes would get through in time
   * @param moved whether anything has got through since there last was room
   * @param movedNanos when that first happened
   * @param ordinaryRate the changes a second that a stall excuses: what the cluster is built for,
   *     or, in a stall of the log, twice what this controller has just carried
   */
  record Outlook(long seats, boolean moved, long movedNanos, long ordinaryRate) {}

  private final ClusterBacklog backlog;

  /** This controller's changes a second: when there last was room, and at the last progress. */
  private long provenRate;

  private long lastRate;

  /** From when on the queue has shown its speed. It is the present, until the queue moves. */
  private long movedNanos;

  private boolean moved;
  private long progressNanos;
  private long highestLimit;

  /** When no change last stayed. */
  private long stayingNanos;

  QueueSpeed(ClusterBacklog backlog, long now) {
    this.backlog = backlog;
    movedNanos = progressNanos = stayingNanos = now;
  }

  /**
   * @param anyStays whether some have been told to stay
   * @param flooded whether far more than the usual load is asked
   */
  Outlook update(boolean crowded, boolean anyStays, boolean flooded, long now) {
    stayingNanos = anyStays ? stayingNanos : now;
    follow(!crowded, now);
    // The older the work below, the less of the deadline is left for waiting.
    long left = backlog.allowedNanos() + Deadlines.SPEED - backlog.ageNanos(now);
    // A queue that stands may not be as long as a burst's.
    long longest = now - stayingNanos < Deadlines.WAIT ? DRAINS_IN : Deadlines.SPEED;
    long nanos = Math.clamp(left, 0, longest);
    long seats = rate(now) * nanos / Deadlines.SPEED;
    return new Outlook(
        Math.max(TenantQueue.MOST_UNSAVED, seats), moved, movedNanos, excused(flooded, now));
  }

  /** Late layers may only have slowed down, and could then not take a heavy load in time. */
  private long excused(boolean flooded, long now) {
    if (backlog.ageNanos(now) > Deadlines.VERDICT) {
      return flooded ? 0 : backlog.builtFor();
    }
    return Math.max(backlog.builtFor(), 2 * provenRate);
  }

  private void follow(boolean hasRoom, long now) {
    boolean progress = backlog.movedNanos() != progressNanos;
    // A long step that doubles the limit shows only that the limit was too low.
    boolean tooLow =
        now - progressNanos > Deadlines.VERDICT && backlog.unitsLimit() > 2 * highestLimit;
    progressNanos = backlog.movedNanos();
    highestLimit = Math.max(hasRoom ? 0 : highestLimit, backlog.unitsLimit());
    if (hasRoom || progress) {
      lastRate = backlog.own().growthIn(Deadlines.SPEED);
    }
    if (hasRoom) {
      provenRate = lastRate;
    }
    if (hasRoom || tooLow || !moved) {
      moved = progress && !hasRoom && !tooLow;
      movedNanos = now;
    }
  }

  /** A stall says nothing of the speed after it. */
  private long rate(long now) {
    return now - movedNanos < Deadlines.VERDICT
        ? lastRate
        : Math.max(lastRate, backlog.own().growthIn(Deadlines.SPEED, movedNanos));
  }
}
