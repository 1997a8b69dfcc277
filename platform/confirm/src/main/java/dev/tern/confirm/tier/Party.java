package dev.tern.confirm.tier;

import java.util.List;

/**
 * Tiers that can speak for each other, as in a resize. Two releases cannot, since a change may
 * alter a switch under the rules of only one. So nothing is installed until some tier of each party
 * has finished with it.
 *
 * @param rules the version of a release that is to have some switch, or {@link #ANY_RULES}
 * @param tiers none while no replica is heard
 */
record Party(int rules, List<Tier> tiers) {
  /** No rollout has said whose the switches are. */
  static final int ANY_RULES = -1;
}
