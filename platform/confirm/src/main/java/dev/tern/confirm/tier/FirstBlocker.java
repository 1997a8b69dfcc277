package dev.tern.confirm.tier;

/**
 * The first thing found to hold a change up in one tier. It only says when to look again: a wrong
 * one makes an answer late, but never early.
 *
 * @param tier its {@link Tier#id}, or 0 for a switch
 */
record FirstBlocker(Kind kind, long tier, long at) {
  enum Kind {
    /** Some shard has not computed the group {@code at}. */
    GROUP,
    /** The next report of the shard {@code at} may help. */
    SHARD,
    /** Only news of the lagging switch {@code at} can help. */
    SWITCH
  }

  static FirstBlocker ofSwitch(int key) {
    return new FirstBlocker(Kind.SWITCH, 0, key);
  }
}
