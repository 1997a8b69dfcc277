package dev.tern.input;

import dev.tern.config.Cost;
import dev.tern.config.Limits;
import dev.tern.config.Sizes.Scope;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The rules that each switch has yet to write for changes that gave it many, and whose they are.
 */
final class SwitchLoads {
  /** About half a second's work for a switch. */
  static final long FULL = 50_000;

  static final int NONE = -1;

  private final Map<String, Int2LongOpenHashMap> byPayer = new HashMap<>();
  private final Int2LongOpenHashMap bySwitch = new Int2LongOpenHashMap();
  private final IntSet full = new IntOpenHashSet();
  private final Map<String, Integer> fillers = new HashMap<>();
  private long total;

  /** Takes over the cost's table of switches. */
  void add(Cost cost) {
    for (Int2LongMap.Entry at : cost.bySwitch().int2LongEntrySet()) {
      count(cost.payer(), at.getIntKey(), at.getLongValue());
    }
  }

  /** Keeps the change's load only on the switches that are still busy with it, if there are any. */
  boolean keep(Cost cost, IntPredicate busy) {
    for (var left = cost.bySwitch().int2LongEntrySet().iterator(); left.hasNext(); ) {
      Int2LongMap.Entry at = left.next();
      if (!busy.test(at.getIntKey())) {
        count(cost.payer(), at.getIntKey(), -at.getLongValue());
        left.remove();
      }
    }
    return !cost.bySwitch().isEmpty();
  }

  private void count(String payer, int switchKey, long rules) {
    total += rules;
    Int2LongOpenHashMap own = byPayer.computeIfAbsent(payer, _ -> new Int2LongOpenHashMap());
    if (addTo(own, switchKey, rules) == 0 && own.isEmpty()) {
      byPayer.remove(payer);
    }
    long load = addTo(bySwitch, switchKey, rules);
    var _ = load >= FULL ? full.add(switchKey) : full.remove(switchKey);
    if (load == 0 && !fillers.isEmpty()) {
      fillers.values().removeIf(key -> key == switchKey);
    }
  }

  private static long addTo(Int2LongOpenHashMap loads, int switchKey, long rules) {
    long load = loads.addTo(switchKey, rules) + rules;
    if (load == 0) {
      loads.remove(switchKey);
    }
    return load;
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
    Int2LongMap own = byPayer.get(payer);
    for (var keys = full.iterator(); own != null && keys.hasNext(); ) {
      int key = keys.nextInt();
      if (own.containsKey(key)) {
        fillers.put(payer, key);
        return key;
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
