package dev.tern.chassis.drive;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Counts the tables that wait to be read for the same changes. Those are installed only with the
 * last of their tables, so a table that some narrow change waits for as well should go first.
 */
final class PendingTableReads {
  // So many tables, or so many rules in all, take long enough to hold others up.
  private static final int MANY_TABLES = 8;
  private static final int MANY_RULES = 50_000;

  private final Long2IntOpenHashMap tables = new Long2IntOpenHashMap();

  /** One switch's part in the count. */
  final class Member {
    private boolean counted;
    private long lacks;

    /**
     * Counts it among those that lack the same, and returns whether they may be a crowd. At first
     * they may, since the others have yet to be counted.
     *
     * @param fingerprint of what it lacks
     */
    boolean join(long fingerprint, int rules) {
      boolean first = !counted;
      leave();
      counted = true;
      lacks = fingerprint;
      long others = tables.addTo(lacks, 1);
      return first || others >= MANY_TABLES || others * rules >= MANY_RULES;
    }

    /** How many lack the same. */
    int size() {
      return counted ? tables.get(lacks) : 0;
    }

    void leave() {
      if (counted && tables.addTo(lacks, -1) == 1) {
        tables.remove(lacks);
      }
      counted = false;
    }
  }
}
