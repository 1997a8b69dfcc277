package dev.tern.input.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.config.command.Cost;
import dev.tern.input.http.Deadlines;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps large parts from piling up between the logical and chassis layers, where other tenants'
 * changes would wait behind them. While they are late, the tenants that have lately made such
 * changes wait, and for a while after that they make one change at a time. No switch owes anything
 * for {@link Cost#rebuilt} rules, so those have a bound here.
 */
final class BulkLane {
  /** Going one at a time, a busy controller saves about so many changes in a second. */
  static final int LONGEST_LINE = 256;

  /** A longer line is a part of a flood, and not a few changes that happen to meet one. */
  private static final int SHORT_LINE = 4;

  /** Large parts that trail their groups by this long hold back the tenants that make them. */
  private static final long LATE = MILLISECONDS.toNanos(500);

  /** A change of fewer rules has no large part. */
  private static final long BULKY_RULES = 2048;

  /** The logical layer builds about so many in half a second. */
  private static final long MOST_REBUILT = 250_000;

  private record Saved(long group, String tenant, long rebuilt, long nanos) {}

  /** The changes whose large parts may yet have to be built, in order. */
  private final ArrayDeque<Saved> unbuilt = new ArrayDeque<>();

  /** By tenant, the rules that those rebuild. */
  private final Map<String, Long> rebuilding = new ConcurrentHashMap<>();

  /** By tenant, for how long the late lane has stood at its changes. */
  private final Map<String, Long> blameNanos = new HashMap<>();

  /** When each tenant's last bulky change was applied. */
  private final Map<String, Long> bulkyNanos = new ConcurrentHashMap<>();

  private volatile boolean strained;
  private volatile boolean full;
  private long rebuiltInAll;
  private long updatedNanos;
  private boolean late;
  private long lateNanos;

  void charge(Cost cost, long group, long now) {
    if (cost.rules() - cost.copies() + cost.rebuilt() >= BULKY_RULES) {
      bulkyNanos.put(cost.tenant(), now);
    }
    unbuilt.add(new Saved(group, cost.tenant(), cost.rebuilt(), now));
    count(unbuilt.getLast(), 1);
  }

  private void count(Saved change, int sign) {
    if (change.rebuilt >= BULKY_RULES) {
      rebuilding.merge(change.tenant, sign * change.rebuilt, Long::sum);
      rebuilding.remove(change.tenant, 0L);
      rebuiltInAll += sign * change.rebuilt;
      full = rebuiltInAll >= MOST_REBUILT;
    }
  }

  /**
   * @param heldNanos see {@link ChassisProgress#heldNanos}
   * @param whole see {@link ChassisProgress#whole}
   */
  void update(long heldNanos, long whole, long now) {
    while (!unbuilt.isEmpty()
        && (unbuilt.element().group <= whole
            || now - unbuilt.element().nanos > Deadlines.PROMISE)) {
      count(unbuilt.remove(), -1);
    }
    late = heldNanos > LATE;
    if (late) {
      blame(whole + 1, now);
    }
    updatedNanos = now;
    lateNanos = late ? now : lateNanos;
    strained = late || (strained && now - lateNanos < Deadlines.WAIT);
    if (!strained) {
      blameNanos.clear();
      bulkyNanos.values().removeIf(at -> now - at > Deadlines.PROMISE);
    }
  }

  /** If the lane keeps standing at a tenant's changes, they are bulky, whatever was estimated. */
  private void blame(long group, long now) {
    List<String> tenants =
        unbuilt.stream()
            .takeWhile(change -> change.group == group)
            .map(Saved::tenant)
            .distinct()
            .toList();
    if (tenants.stream().noneMatch(bulkyNanos::containsKey)) {
      for (String tenant : tenants) {
        if (blameNanos.merge(tenant, (now - updatedNanos) / tenants.size(), Long::sum) > LATE / 2) {
          bulkyNanos.put(tenant, now);
        }
      }
    }
  }

  /** Whether the tenant's changes must queue. For any thread. */
  boolean restrains(String tenant) {
    return (strained && bulkyNanos.containsKey(tenant)) || rebuildsTooMuch(tenant);
  }

  /**
   * The operators' long lines are an overload even while there is room. No other line is, so one
   * tenant's flood takes no wait from another's changes. For any thread.
   */
  boolean holdsUpLongLine(String tenant, TenantQueue payer) {
    return payer.operator && payer.waiting > SHORT_LINE && restrains(tenant);
  }

  private boolean rebuildsTooMuch(String tenant) {
    return full && rebuilding.containsKey(tenant);
  }

  boolean admits(String tenant, TenantQueue payer) {
    return !restrains(tenant) || (!late && !rebuildsTooMuch(tenant) && payer.unsaved.get() == 0);
  }
}
