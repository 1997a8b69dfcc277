package dev.tern.input.admission;

import dev.tern.input.http.Deadlines;

/** What {@link Admission} remembers of the times at which it had too little room. */
final class Shedding {
  private long firstShedNanos;
  private long lastShedNanos;
  private long floodNanos;
  private long firstKeptNanos;
  private long lastKeptNanos;
  private long laneFloodNanos;

  Shedding(long now) {
    firstShedNanos = lastShedNanos = floodNanos = now - 2 * Deadlines.AVERAGE;
    firstKeptNanos = lastKeptNanos = laneFloodNanos = lastShedNanos;
  }

  /** A change was refused for want of room. */
  void shed(long now) {
    firstShedNanos = goesOn(now) ? firstShedNanos : now;
    lastShedNanos = now;
    floodNanos = now - firstShedNanos >= Deadlines.LASTING ? now : floodNanos;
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

  boolean goesOn(long now) {
    return now - lastShedNanos < Deadlines.LASTING;
  }

  boolean overloaded(long now) {
    return now - lastShedNanos < Deadlines.AVERAGE;
  }

  /** Whether the overload has lasted. */
  boolean flood(long now) {
    return now - floodNanos < Deadlines.AVERAGE;
  }
}
