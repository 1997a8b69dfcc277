package dev.tern.config;

import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import java.util.HashSet;

/** Tells the writes that cut traffic off. They go through when there is no room for answers. */
final class Revocations {
  private Revocations() {}

  /** Takes a draft that the change has deleted or altered. */
  static boolean takesAway(Draft draft) {
    Resource before = draft.continued();
    if (before instanceof Port old && draft.after instanceof Port now) {
      return (old.enabled() && !now.enabled())
          || (!old.filtered() && now.filtered())
          || (old.binding() != null && now.binding() == null)
          || !now.securityGroups().containsAll(old.securityGroups());
    }
    if (before instanceof SecurityGroup old && draft.after instanceof SecurityGroup now) {
      return !new HashSet<>(now.rules()).containsAll(old.rules());
    }
    if (before instanceof Subnet old && draft.after instanceof Subnet now) {
      return old.routed() && !now.routed();
    }
    if (before instanceof Router old && draft.after instanceof Router now) {
      return !new HashSet<>(now.routes()).containsAll(old.routes());
    }
    return draft.after == null;
  }
}
