package dev.tern.input;

import dev.tern.config.Cost;
import dev.tern.config.Limits;
import dev.tern.config.Sizes.Scope;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The rules that each switch has yet to write for changes that gave it many, and whose they are.
 */
final class SwitchLoads {
  /** About half a second's work for a switch. */
  static final long FULL = 50_000;

  static final int NONE = -1;

  private final Map<String, List<Cost>> byPayer = new HashMap<>();
  private final Int2LongOpenHashMap bySwitch = new Int2LongOpenHashMap();
  private final IntSet full = new IntOpenHashSet();
  private final Map<String, Integer> fillers = new HashMap<>();
  private long total;

  /** Takes over the cost's table of switches. */
  void add(Cost cost) {
    byPayer.computeIfAbsent(cost.payer(), _ -> new ArrayList<>(2)).add(cost);
    cost.bySwitch().int2LongEntrySet().forEach(at -> count(at.getIntKey(), at.getLongValue()));
  }

  /** Keeps the change's load only on the switches that are still busy with it, if there are any. */
  boolean keep(Cost cost, IntPredicate busy) {
    for (var left = cost.bySwitch().int2LongEntrySet().iterator(); left.hasNext(); ) {
      Int2LongMap.Entry at = left.next();
      if (!busy.test(at.getIntKey())) {
        count(at.getIntKey(), -at.getLongValue());
        left.remove();
      }
    }
    byPayer.computeIfPresent(
        cost.payer(),
        (_, costs) -> {
          costs.removeIf(each -> each.bySwitch().isEmpty());
          return costs.isEmpty() ? null : costs;
        });
    fillers.values().removeIf(key -> !bySwitch.containsKey(key.intValue()));
    return !cost.bySwitch().isEmpty();
  }

  private void count(int switchKey, long rules) {
    long load = bySwitch.addTo(switchKey, rules) + rules;
    total += rules;
    var _ = load >= FULL ? full.add(switchKey) : full.remove(switchKey);
    if (load == 0) {
      bySwitch.remove(switchKey);
    }
  }

  /**
   * A full switch that the payer has helped to fill, or {@link #NONE}. The payer goes on waiting
   * for it once its own part is written, or else any number of tenants could each have a part
   * there.
   */
  int filledBy(String payer) {
    if (full.isEmpty() && fillers.isEmpty()) {
      return NONE;
    }
    Integer earlier = fillers.get(payer);
    if (earlier != null && full.contains(earlier.intValue())) {
      return earlier;
    }
    fillers.remove(payer);
    for (Cost cost : byPayer.getOrDefault(payer, List.of())) {
      for (int key : cost.bySwitch().keySet()) {
        if (full.contains(key)) {
          fillers.put(payer, key);
          return key;
        }
      }
    }
    return NONE;
  }

  /** Large changes that are under way together are held to the limit on one. */
  boolean haveRoomFor(Scope change) {
    return !meet(change.switches(), full)
        && (total < FULL || total + change.rules() <= Limits.RULES_PER_CHANGE);
  }

  long total() {
    return total;
  }

  static boolean meet(IntSet some, IntSet others) {
    return some.size() > others.size()
        ? meet(others, some)
        : some.intStream().anyMatch(others::contains);
  }
}
