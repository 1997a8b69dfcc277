package dev.tern.model;

import java.util.List;

/** Where one resource's rules go, and how many there are at the most, without building any. */
public interface Extent {
  /**
   * A switch on which a resource is present, and which is therefore in its tenant's span.
   *
   * @param groups the keys of the security groups that the resource belongs to
   * @param filtering whether the switch must hold those groups' rules for it
   */
  record Site(int switchKey, List<Integer> groups, boolean filtering) {
    public List<Integer> enforced() {
      return filtering ? groups : List.of();
    }
  }

  /** Each on a different switch. */
  default List<Site> sites() {
    return List.of();
  }

  /** Rules on every switch of the span. */
  int mostShared();

  /** Rules on each of its {@link #sites}. */
  default int mostLocal() {
    return 0;
  }

  /** A security group's rules, on each switch that enforces it. */
  default int mostEnforced() {
    return 0;
  }

  /** How many routes, allow rules or the like the resource lists. */
  default int entries() {
    return 0;
  }
}
