package dev.tern.confirm;

import java.util.Arrays;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The tenants that had a change which changed nothing, in the latest such groups. Thread-safe. */
final class Repeats {
  private static final int MOST_GROUPS = 50_000;

  private final NavigableMap<Long, Set<Integer>> byGroup = new TreeMap<>();

  synchronized void add(long group, Collection<Integer> tenants) {
    byGroup.computeIfAbsent(group, _ -> new TreeSet<>()).addAll(tenants);
    if (byGroup.size() > MOST_GROUPS) {
      byGroup.pollFirstEntry();
    }
  }

  /** The change, with {@link AwaitedChange#repeats} filled in. */
  synchronized AwaitedChange mark(AwaitedChange change) {
    Set<Integer> tenants = byGroup.get(change.group());
    return tenants != null && Arrays.stream(change.tenants()).allMatch(tenants::contains)
        ? new AwaitedChange(change.group(), change.tenants(), change.switches(), true)
        : change;
  }
}
