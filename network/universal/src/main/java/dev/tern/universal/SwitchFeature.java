package dev.tern.universal;

import dev.tern.openflow.EncodedRule;

/**
 * What a switch holds base rules for only while a tenant's rule there uses it. A rule's table tells
 * what it uses.
 *
 * <p>A set of features is a number with their {@link #bit}s. <em>Uses</em> are counted in one
 * number for all features, so they add up over rules as digests do.
 */
public enum SwitchFeature {
  IPV6(0),
  GATEWAY(1),
  BALANCERS(2);

  /** How many sets there are. */
  public static final int SETS = 1 << 3;

  public static final int ADMIT6 = 78;
  public static final int SUBNET6 = 81;
  public static final int LISTENER = 93;

  /** Of one feature's count. A switch may hold a tenth as many rules. */
  private static final int COUNT_BITS = 21;

  private final int place;

  SwitchFeature(int place) {
    this.place = place;
  }

  public int bit() {
    return 1 << place;
  }

  private long once() {
    return 1L << (place * COUNT_BITS);
  }

  /** The uses of a tenant's rule. */
  public static long uses(EncodedRule rule) {
    return switch (rule.table()) {
      case ADMIT6, NameNotes.ALIASES, SUBNET6 -> IPV6.once();
      case Question.OUTSIDE -> GATEWAY.once();
      case LISTENER -> BALANCERS.once();
      default -> 0;
    };
  }

  /** The set of those that are used at all. */
  public static int inUse(long uses) {
    return IPV6.bitIfUsed(uses) | GATEWAY.bitIfUsed(uses) | BALANCERS.bitIfUsed(uses);
  }

  private int bitIfUsed(long uses) {
    return (uses & (once() * ((1L << COUNT_BITS) - 1))) == 0 ? 0 : bit();
  }

  public static boolean includes(int set, int other) {
    return (other & ~set) == 0;
  }
}
