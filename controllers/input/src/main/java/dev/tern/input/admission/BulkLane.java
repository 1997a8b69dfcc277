package dev.tern.input.admission;

import dev.tern.input.http.Deadlines;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps large parts from piling up between the logical and chassis layers, where other tenants'
 * changes would wait behind them. While they are late, the tenants that have lately made such
 * changes wait, and for a while after that they make one change at a time.
 */
final class BulkLane {
  /** Going one at a time, a busy controller saves about so many changes in a second. */
  static final int LONGEST_LINE = 256;

  /** A longer line is a part of a flood, and not a few changes that happen to meet one. */
  static final int SHORT_LINE = 4;

  /** A change of fewer rules has no large part. */
  private static final long BULKY_RULES = 2048;

  /** When each tenant's last bulky change was applied. */
  private final Map<String, Long> bulkyNanos = new ConcurrentHashMap<>();

  private volatile boolean strained;
  private boolean late;
  private long lateNanos;

  void charge(String tenant, long rules, long now) {
    if (rules >= BULKY_RULES) {
      bulkyNanos.put(tenant, now);
    }
  }

  /**
   * @param heldNanos see {@link ChassisProgress#heldNanos}
   */
  void update(long heldNanos, long now) {
    late = heldNanos > Deadlines.HELD;
    lateNanos = late ? now : lateNanos;
    strained = late || (strained && now - lateNanos < Deadlines.WAIT);
    if (!strained) {
      bulkyNanos.values().removeIf(at -> now - at > Deadlines.PROMISE);
    }
  }

  /** Whether the tenant's changes must queue. For any thread. */
  boolean restrains(String tenant) {
    return strained && bulkyNanos.containsKey(tenant);
  }

  boolean admits(String tenant, Payer payer) {
    return !restrains(tenant) || (!late && payer.unsaved.get() == 0);
  }
}
