package dev.tern.config.command;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.Supplier;

/**
 * From feature level 6 each switch has a second account, for changes that give it only a few rules.
 * So a stream of those cannot outrun it, and yet they wait for no large change. In a {@link
 * Footprint} and a {@link Budget} that account is the switch's key, negated.
 *
 * <p>Finding a change's switches takes longer than applying it. So a sample stands for all, until
 * an account fills up and is watched. All of this is frozen.
 */
public final class FewRules {
  /** More rules than this for one switch make a change large. */
  public static final int MOST = 100;

  private static final int SAMPLE_BITS = 5;

  private FewRules() {}

  public static int accountOf(int switchKey) {
    return -switchKey;
  }

  public static boolean isAccount(int key) {
    return key < 0;
  }

  /** Takes either of a switch's accounts. */
  public static int switchOf(int account) {
    return Math.abs(account);
  }

  /**
   * What to count for a change, by account.
   *
   * @param inAll a bound on what it gives any switch, in parts of a few rules each
   * @param bySwitch the sums of those parts
   */
  public static Int2LongMap count(
      long revision, long inAll, IntSet watched, Supplier<Int2LongMap> bySwitch) {
    boolean sampled = ((revision * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - SAMPLE_BITS)) == 0;
    boolean exact = inAll > MOST;
    if (inAll == 0 || !(exact || sampled || !watched.isEmpty())) {
      return Int2LongMaps.EMPTY_MAP;
    }
    Int2LongMap sums = bySwitch.get();
    var counted = new Int2LongOpenHashMap(exact || sampled ? sums.size() : 0);
    for (Int2LongMap.Entry at : Int2LongMaps.fastIterable(sums)) {
      long rules = at.getLongValue();
      int account = rules > MOST ? at.getIntKey() : accountOf(at.getIntKey());
      if (exact || watched.contains(account)) {
        counted.put(account, rules);
      } else if (sampled) {
        counted.put(account, rules << SAMPLE_BITS);
      }
    }
    return counted;
  }
}
