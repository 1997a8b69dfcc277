package dev.tern.confirm;

/** The hash of the history at each of the log's latest groups. Any thread may use it. */
final class Chains {
  private static final int KEPT = 1 << 16;

  private final long[] groups = new long[KEPT];
  private final long[] chains = new long[KEPT];

  synchronized void add(long group, long chain) {
    groups[Math.floorMod(group, KEPT)] = group;
    chains[Math.floorMod(group, KEPT)] = chain;
  }

  /** Whether the log is known to have another history through the group. */
  synchronized boolean refutes(long group, long chain) {
    int at = Math.floorMod(group, KEPT);
    return chain != 0 && group != 0 && groups[at] == group && chains[at] != chain;
  }
}
