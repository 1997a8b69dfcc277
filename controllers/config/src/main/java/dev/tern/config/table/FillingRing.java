package dev.tern.config.table;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.LongPredicate;

/**
 * Searches a ring of numbers from 0, of which none becomes free meanwhile. It remembers the runs
 * that it found taken, so that many searches together pass over each number once.
 */
public final class FillingRing {
  public static final long FULL = -1;

  private final long size;

  /** For a number that is taken, a later one, before which all are taken. */
  private final Long2LongOpenHashMap skips = new Long2LongOpenHashMap();

  public FillingRing(long size) {
    this.size = size;
  }

  /** The first free number from this one on, wrapping once; or {@link #FULL}. */
  public long firstFree(long start, LongPredicate isFree) {
    long at = start;
    while (skips.containsKey(at) || !isFree.test(at)) {
      skips.putIfAbsent(at, (at + 1) % size);
      if (skips.size() == size) {
        return FULL;
      }
      at = skips.get(at);
    }
    for (long passed = start; passed != at; ) {
      passed = skips.put(passed, at);
    }
    return at;
  }
}
