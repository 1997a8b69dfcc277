package dev.tern.confirm.log;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The tenants that had some kind of change, in each of the latest such groups. In a group that is
 * forgotten, or was never seen, any tenant may have had one. Thread-safe.
 */
public final class MarkedTenants {
  private static final int MOST_GROUPS = 50_000;

  private final NavigableMap<Long, Set<Integer>> byGroup = new TreeMap<>();
  private long unknownThrough;

  public synchronized void add(long group, Collection<Integer> tenants) {
    byGroup.computeIfAbsent(group, _ -> new TreeSet<>()).addAll(tenants);
    if (byGroup.size() > MOST_GROUPS) {
      forgetThrough(byGroup.firstKey());
    }
  }

  public synchronized void forgetThrough(long group) {
    unknownThrough = group;
    byGroup.headMap(group, true).clear();
  }

  /** Whether a change that names no tenant is marked under the system's, or may be. */
  public synchronized boolean marksNoTenant(AwaitedChange change) {
    return change.tenants().length == 0
        && (change.group() <= unknownThrough
            ? change.switches().length == 0
            : byGroup.getOrDefault(change.group(), Set.of()).contains(AwaitedChange.SYSTEM_TENANT));
  }

  /** How many of the change's tenants are marked in its group, or may be. */
  public synchronized int count(AwaitedChange change) {
    if (change.group() <= unknownThrough) {
      return change.tenants().length;
    }
    Set<Integer> marked = byGroup.getOrDefault(change.group(), Set.of());
    int count = 0;
    for (int tenant : change.tenants()) {
      count += marked.contains(tenant) ? 1 : 0;
    }
    return count;
  }
}
