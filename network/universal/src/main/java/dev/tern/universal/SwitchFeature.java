package dev.tern.universal;

import dev.tern.openflow.EncodedRule;

/**
 * What a switch holds base rules for only while a tenant's rule there uses it. A rule's table tells
 * what it uses.
 *
 * <p>A set of features is a number with their {@link #bit}s. <em>Uses</em> are counted in one
 * number for all features, so they add up over rules as digests do. That has room for any one
 * tenant's. A switch adds up its tenants as {@link #users}.
 */
public enum SwitchFeature {
  IPV6(0, 0, 19),
  GATEWAY(1, 19, 15),
  BALANCERS(2, 34, 16),
  FLOODS(3, 50, 14);

  /** How many sets there are. */
  public static final int SETS = 1 << 4;

  public static final int ADMIT6 = 78;
  public static final int SUBNET6 = 81;
  public static final int LISTENER = 93;
  public static final int ASK_AROUND = 153;

  /** A tenant counts at most twice, and takes one of the switch's 32,232 seats. */
  private static final int USERS_BITS = 16;

  private static final SwitchFeature[] ALL = values();

  private final int place;
  private final long once;
  private final long countMask;

  SwitchFeature(int place, int countAt, int countBits) {
    this.place = place;
    this.once = 1L << countAt;
    this.countMask = ((1L << countBits) - 1) << countAt;
  }

  public int bit() {
    return 1 << place;
  }

  /** The uses of a tenant's rule. */
  public static long uses(EncodedRule rule) {
    return switch (rule.table()) {
      case ADMIT6, NameNotes.ALIASES, SUBNET6 -> IPV6.once;
      case Question.OUTSIDE -> GATEWAY.once;
      case LISTENER -> BALANCERS.once;
      case ASK_AROUND -> FLOODS.once;
      default -> 0;
    };
  }

  /** The set of those that are used at all. */
  public static int inUse(long uses) {
    int set = 0;
    for (SwitchFeature each : ALL) {
      set |= (uses & each.countMask) == 0 ? 0 : each.bit();
    }
    return set;
  }

  /** Counts one user for each feature among some of a tenant's uses. */
  public static long users(long uses) {
    long users = 0;
    for (SwitchFeature each : ALL) {
      users |= (uses & each.countMask) == 0 ? 0 : 1L << (each.place * USERS_BITS);
    }
    return users;
  }

  /** The set of those that have any, in a sum of {@link #users}. */
  public static int withUsers(long users) {
    int set = 0;
    for (SwitchFeature each : ALL) {
      set |= (short) (users >>> (each.place * USERS_BITS)) == 0 ? 0 : each.bit();
    }
    return set;
  }

  public static boolean includes(int set, int other) {
    return (other & ~set) == 0;
  }
}
