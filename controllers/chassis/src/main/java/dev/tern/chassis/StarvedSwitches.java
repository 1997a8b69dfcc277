package dev.tern.chassis;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Finds the group that a twentieth of a shard's switches, and more than a few, have owed for two to
 * three seconds though they answer. An overloaded controller starves a minority, whose merged
 * updates then look like large changes.
 */
final class StarvedSwitches {
  private static final int FEW = 7;
  private static final int PARTS = 20;

  /** The head at each of the last three whole seconds, oldest first. */
  private final long[] earlierHeads = new long[3];

  private long second;

  /**
   * Gives that group, or {@link Long#MAX_VALUE}. Call it at every tick.
   *
   * @param owed the oldest group of each switch that answers and has one to write; it is used up
   */
  long oldest(LongArrayList owed, int switches, long head, long nowNanos) {
    if (nowNanos / 1_000_000_000 != second) {
      second = nowNanos / 1_000_000_000;
      System.arraycopy(earlierHeads, 1, earlierHeads, 0, earlierHeads.length - 1);
      earlierHeads[earlierHeads.length - 1] = head;
    }
    owed.removeIf((long group) -> group > earlierHeads[0]);
    owed.unstableSort(null);
    int few = Math.max(FEW, switches / PARTS);
    return owed.size() > few ? owed.getLong(few) : Long.MAX_VALUE;
  }
}
