package dev.tern.confirm;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The tenants that had some kind of change, in each of the latest such groups. Thread-safe. */
final class MarkedTenants {
  private static final int MOST_GROUPS = 50_000;

  private final NavigableMap<Long, Set<Integer>> byGroup = new TreeMap<>();

  synchronized void add(long group, Collection<Integer> tenants) {
    byGroup.computeIfAbsent(group, _ -> new TreeSet<>()).addAll(tenants);
    if (byGroup.size() > MOST_GROUPS) {
      byGroup.pollFirstEntry();
    }
  }

  /** How many of the change's tenants are marked in its group. */
  synchronized int count(AwaitedChange change) {
    Set<Integer> marked = byGroup.getOrDefault(change.group(), Set.of());
    int count = 0;
    for (int tenant : change.tenants()) {
      count += marked.contains(tenant) ? 1 : 0;
    }
    return count;
  }
}
