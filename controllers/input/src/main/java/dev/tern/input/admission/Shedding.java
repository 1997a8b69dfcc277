package dev.tern.input.admission;

import dev.tern.input.http.Deadlines;

/** Tells an overload, in which changes are refused, from a burst or a stall, in which they wait. */
final class Shedding {
  /** So many changes may wait, however slowly the last ones came, until the queue is timed. */
  private static final int UNTIMED_QUEUE = 5000;

  private long untimedQueue = UNTIMED_QUEUE;
  private long crowdedFromNanos;
  private long timedFromNanos;
  private long lastShedNanos;
  private long firstKeptNanos;
  private long lastKeptNanos;
  private long laneFloodNanos;

  Shedding(long now) {
    crowdedFromNanos = timedFromNanos = now;
    lastShedNanos = now - 2 * Deadlines.AVERAGE;
    firstKeptNanos = lastKeptNanos = laneFloodNanos = lastShedNanos;
  }

  /** A change was refused for want of room. */
  void shed(long now) {
    lastShedNanos = now;
  }

  /** Takes how many changes wait for room. More than can be served in time are an overload. */
  void queued(long changes, boolean crowded, Unwritten backlog, long now) {
    if (!crowded) {
      untimedQueue = Math.max(UNTIMED_QUEUE, backlog.own().growthIn(Deadlines.BURST));
      crowdedFromNanos = timedFromNanos = now;
      return;
    }
    // Work that drains in long steps never stops looking stalled.
    if (backlog.stalled(now) && now - crowdedFromNanos < 2 * Deadlines.LASTING) {
      timedFromNanos = now;
    }
    long most =
        now - timedFromNanos >= Deadlines.MEASURE
            ? backlog.own().growthIn(Deadlines.BURST, timedFromNanos)
            : untimedQueue;
    if (changes > Math.max(Payer.MOST_UNSAVED, most)) {
      shed(now);
    }
  }

  /**
   * A change has long waited for room, and was told to stay. The queue of a burst or a stall soon
   * drains. One that stands is an overload, whose clients are too few to make it overflow.
   */
  void kept(long now) {
    firstKeptNanos = now - lastKeptNanos < Deadlines.LASTING ? firstKeptNanos : now;
    lastKeptNanos = now;
    if (now - firstKeptNanos > Deadlines.WAIT) {
      shed(now);
    }
  }

  /** More waits for the {@link BulkLane} than it can serve. */
  void laneFloods(long now) {
    laneFloodNanos = now;
  }

  boolean laneIsFlooded(long now) {
    return now - laneFloodNanos < Deadlines.AVERAGE;
  }

  boolean overloaded(long now) {
    return now - lastShedNanos < Deadlines.AVERAGE;
  }
}
