package dev.tern.input.admission;

import dev.tern.input.http.Deadlines;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the changes that a controller refuses unparsed, to catch up with its reading. Of the
 * operators', it spares those that have long been returning, up to half of all. Otherwise every
 * retry would be a new draw, and some would lose them all. For any thread.
 */
final class LateReading {
  private static final int MOST_REMEMBERED = 1 << 17;
  private static final int MOST_SPARED_IN_A_ROW = 1024;

  /** By the hash of an idempotency key. */
  private final Int2LongLinkedOpenHashMap firstSentNanos = new Int2LongLinkedOpenHashMap();

  private int maySpare;
  private volatile long lateSinceNanos;
  private volatile boolean readsLate;

  boolean refuses(boolean byOperator, @Nullable String key, long unreadNanos, long nowNanos) {
    boolean late = unreadNanos > Deadlines.READ_LATE;
    if (late != readsLate) {
      lateSinceNanos = nowNanos;
      readsLate = late;
    }
    boolean stale = unreadNanos > Deadlines.UNREAD;
    boolean sheds = stale || (late && byOperator && nowNanos - lateSinceNanos > Deadlines.CATCH_UP);
    return sheds && !(byOperator && key != null && spares(key, stale, unreadNanos, nowNanos));
  }

  private synchronized boolean spares(String key, boolean stale, long unreadNanos, long nowNanos) {
    firstSentNanos.putIfAbsent(key.hashCode(), nowNanos - unreadNanos);
    long ageNanos = nowNanos - firstSentNanos.get(key.hashCode());
    if (firstSentNanos.size() > MOST_REMEMBERED) {
      firstSentNanos.removeFirstLong();
    }
    boolean spared = !stale && ageNanos > Deadlines.OVERDUE && maySpare > 0;
    maySpare = Math.min(MOST_SPARED_IN_A_ROW, maySpare + (spared ? -1 : 1));
    return spared;
  }
}
