package dev.tern.model;

import java.util.HashMap;
import java.util.Map;

/** How many resources of each kind an operator lets a tenant have. */
public record Quota(Map<Kind, Integer> counts) {
  /** Leaves only the cluster's own limit in force. */
  public static final int UNSET = Integer.MAX_VALUE;

  public static final Quota NONE = new Quota(Map.of());

  public int of(Kind kind) {
    return counts.getOrDefault(kind, UNSET);
  }

  public Quota with(Kind kind, int count) {
    if (count == of(kind)) {
      return this;
    }
    Map<Kind, Integer> changed = new HashMap<>(counts);
    var _ = count == UNSET ? changed.remove(kind) : changed.put(kind, count);
    return new Quota(Map.copyOf(changed));
  }
}
