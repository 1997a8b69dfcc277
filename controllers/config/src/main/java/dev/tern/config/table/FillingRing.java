package dev.tern.config.table;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/**
 * Searches a ring of numbers from 0, of which none becomes free meanwhile. It remembers the runs
 * that it found taken, so that many searches together pass over each number once.
 */
public final class FillingRing {
  public static final long FULL = -1;

  private final long size;

  /** From the first number of each run to the one after its last. No two touch. */
  private final TreeMap<Long, Long> runs = new TreeMap<>();

  public FillingRing(long size) {
    this.size = size;
  }

  /**
   * The first free number from this one on, wrapping once; or {@link #FULL}.
   *
   * @param candidateFrom gives a free number back. For a taken one it gives a higher one, below
   *     which all are taken too
   */
  public long firstFree(long start, LongUnaryOperator candidateFrom) {
    long found = firstUpToTheEnd(start, candidateFrom);
    return found == FULL ? firstUpToTheEnd(0, candidateFrom) : found;
  }

  private long firstUpToTheEnd(long start, LongUnaryOperator candidateFrom) {
    Map.Entry<Long, Long> around = runs.floorEntry(start);
    long first = around != null && around.getValue() >= start ? around.getKey() : start;
    long at = first;
    while (true) {
      at = absorbRuns(first, at);
      long next = at == size ? at : Math.min(size, candidateFrom.applyAsLong(at));
      if (next == at) {
        break;
      }
      at = next;
    }
    if (at > first) {
      runs.put(first, at);
    }
    return at < size ? at : FULL;
  }

  /** Takes out the runs that begin in a stretch or adjoin it, and gives the end of them all. */
  private long absorbRuns(long first, long end) {
    for (var run = runs.ceilingEntry(first);
        run != null && run.getKey() <= end;
        run = runs.ceilingEntry(first)) {
      runs.remove(run.getKey());
      end = Math.max(end, run.getValue());
    }
    return end;
  }
}
