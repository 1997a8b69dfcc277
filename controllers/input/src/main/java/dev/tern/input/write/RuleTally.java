package dev.tern.input.write;

import dev.tern.model.Resource;
import dev.tern.node.Digests;
import dev.tern.openflow.EncodedRule;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Rules that a tenant has before a change (sign -1) and after it (sign 1), kept as what all the
 * switches have in common and how each differs. It keeps only the digests of rules, and forgets one
 * that it has met with both signs.
 */
final class RuleTally {
  /** In place of a switch's key. */
  private static final int COMMON = Resource.NO_KEY;

  private final Map<Integer, Long2IntMap> unmatched = new HashMap<>();
  private final Int2LongOpenHashMap before = new Int2LongOpenHashMap();
  private final Int2LongOpenHashMap after = new Int2LongOpenHashMap();

  /** By sign, how many of the common rules are unmatched. */
  private final Int2LongOpenHashMap commonBySign = new Int2LongOpenHashMap();

  private final IntUnaryOperator places;

  /**
   * @param places gives the key under which a switch's rules are counted
   */
  RuleTally(IntUnaryOperator places) {
    this.places = places;
  }

  void add(UniversalRule rule, int sign) {
    EncodedRule elsewhere = rule.on(COMMON);
    add(COMMON, elsewhere, sign, 1);
    int home =
        switch (rule) {
          case UniversalRule.Shared _ -> COMMON;
          case UniversalRule.Local local -> local.switchKey();
          case UniversalRule.Located located -> located.homeSwitch();
        };
    if (home != COMMON) {
      add(places.applyAsInt(home), elsewhere, sign, -1);
      add(places.applyAsInt(home), rule.on(home), sign, 1);
    }
  }

  private void add(int place, @Nullable EncodedRule rule, int sign, int amount) {
    if (rule != null) {
      (sign < 0 ? before : after).addTo(place, amount);
      Long2IntMap counts = unmatched.computeIfAbsent(place, _ -> new Long2IntOpenHashMap());
      long digest = Digests.of(rule.bytes());
      int count = counts.get(digest) + sign * amount;
      int former = count == 0 ? counts.remove(digest) : counts.put(digest, count);
      if (place == COMMON) {
        commonBySign.addTo(Integer.signum(former), -1);
        commonBySign.addTo(Integer.signum(count), 1);
      }
    }
  }

  /** How many rules of this sign the switch has. */
  long all(int switchKey, int sign) {
    Int2LongOpenHashMap counts = sign < 0 ? before : after;
    return counts.get(COMMON) + counts.get(switchKey);
  }

  /** How many of those it does not have with the other sign. */
  long only(int switchKey, int sign) {
    long total = commonBySign.get(sign);
    Long2IntMap common = unmatched.getOrDefault(COMMON, Long2IntMaps.EMPTY_MAP);
    for (var own : unmatched.getOrDefault(switchKey, Long2IntMaps.EMPTY_MAP).long2IntEntrySet()) {
      int elsewhere = common.get(own.getLongKey());
      total +=
          ((elsewhere + own.getIntValue()) * sign > 0 ? 1 : 0) - (elsewhere * sign > 0 ? 1 : 0);
    }
    return total;
  }
}
