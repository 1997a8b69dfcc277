package dev.tern.input.admission;

import dev.tern.input.http.Deadlines;

/** Tells an overload, in which changes are refused, from a burst or a stall, in which they wait. */
final class Shedding {
  /** So many changes may wait, however slowly the last ones came, until the queue is timed. */
  private static final int UNTIMED_QUEUE = 5000;

  /** So many may come within one {@link Deadlines#VERDICT} meanwhile, which is 2,500 a second. */
  private static final int UNTIMED_ARRIVALS = 1750;

  private static final long LONGEST_STALL = 2 * Deadlines.LASTING;

  /** What this controller could serve in a {@link Deadlines#BURST} when it last had room. */
  private long provenQueue;

  private long crowdedFromNanos;
  private long timedFromNanos;
  private long lastShedNanos;
  private long firstKeptNanos;
  private long lastKeptNanos;
  private long laneFloodNanos;
  private long suspectedNanos;

  Shedding(long now) {
    crowdedFromNanos = timedFromNanos = now;
    lastShedNanos = now - 2 * Deadlines.AVERAGE;
    firstKeptNanos = lastKeptNanos = laneFloodNanos = suspectedNanos = lastShedNanos;
  }

  /** A change was refused for want of room. */
  void shed(long now) {
    lastShedNanos = now;
  }

  /** Takes how many changes wait for room. More than can be served in time are an overload. */
  void queued(long changes, boolean crowded, ClusterBacklog backlog, long now) {
    if (!crowded) {
      provenQueue = backlog.own().growthIn(Deadlines.BURST);
      crowdedFromNanos = timedFromNanos = now;
      return;
    }
    // Work that drains in long steps never stops looking stalled.
    if (backlog.stalled(now) && now - crowdedFromNanos < LONGEST_STALL) {
      timedFromNanos = now;
    }
    long most =
        timed(now)
            ? backlog.own().growthIn(Deadlines.BURST, timedFromNanos)
            : Math.max(UNTIMED_QUEUE, provenQueue);
    if (changes > Math.max(TenantQueue.MOST_UNSAVED, most)) {
      shed(now);
    }
  }

  private boolean timed(long now) {
    return now - timedFromNanos >= Deadlines.MEASURE;
  }

  /**
   * A change is due for its verdict, and so many have come since. The onset of a slowdown looks
   * like a stall, and once it is timed, whoever was told to stay can only be refused late. So a
   * stall excuses no more load than the cluster is built for, or has just carried.
   */
  void verdictIsDue(long arrivals, ClusterBacklog backlog, long now) {
    long most = Math.max(UNTIMED_ARRIVALS, Math.max(backlog.credit, provenQueue));
    if (arrivals > most && !timed(now) && !overloaded(now)) {
      suspectedNanos = now;
      shed(now);
    }
  }

  /** Whether the overload has just been declared by {@link #verdictIsDue}, and may be a stall. */
  boolean onlySuspected(long now) {
    return now - suspectedNanos < LONGEST_STALL;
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
