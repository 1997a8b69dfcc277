package dev.tern.launcher;

import java.util.ArrayList;
import java.util.List;

/** Chooses the files in {@code jvm/} for a local cluster's controllers. Later ones override. */
final class JvmProfiles {
  private static final int MOST_OF_FEW_SWITCHES = 50;

  /** As in {@code bin/tern}. */
  private static final int ENOUGH_CORES_EACH = 2;

  private JvmProfiles() {}

  static List<String> of(ClusterSpec spec) {
    return of(spec, Runtime.getRuntime().availableProcessors());
  }

  static List<String> of(ClusterSpec spec, int cores) {
    if (Boolean.TRUE.equals(spec.small())) {
      return List.of("brief");
    }
    var profiles = new ArrayList<>(List.of("controller"));
    int switches = spec.count(Role.SWITCH);
    // With no switch of its own, a cluster is meant for an unknown number of others.
    if (spec.small() == null && switches > 0 && switches <= MOST_OF_FEW_SWITCHES) {
      profiles.add("few-switches");
    } else if (cores < ENOUGH_CORES_EACH * (spec.inputs() + spec.logical() + spec.chassis())) {
      profiles.add("few-cores");
    }
    return profiles;
  }
}
