package dev.tern.confirm.log;

/** The hash of the history at each of the log's latest groups. Any thread may use it. */
public final class Chains {
  public static final int NO_MARK = 0;

  private static final int KEPT = 1 << 16;

  private final long[] groups = new long[KEPT];
  private final long[] chains = new long[KEPT];

  public synchronized void add(long group, long chain) {
    groups[Math.floorMod(group, KEPT)] = group;
    chains[Math.floorMod(group, KEPT)] = chain;
  }

  /** As much of the group's chain as a switch keeps, or {@link #NO_MARK} if it is not known. */
  public synchronized int mark(long group) {
    int at = Math.floorMod(group, KEPT);
    return groups[at] == group ? Long.hashCode(chains[at]) : NO_MARK;
  }

  /** Whether the log is known to have another history through the group. */
  public synchronized boolean refutes(long group, long chain) {
    int at = Math.floorMod(group, KEPT);
    return chain != 0 && group != 0 && groups[at] == group && chains[at] != chain;
  }
}
