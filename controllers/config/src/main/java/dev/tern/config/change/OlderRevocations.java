package dev.tern.config.change;

import dev.tern.config.command.AnswerSpace;
import dev.tern.config.store.Draft;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.node.Feature;
import dev.tern.node.FeatureLevel;
import java.util.HashSet;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Which changes passed a full {@link AnswerSpace} below {@link FeatureLevel#REGION}. Logs are
 * replayed by this, so it never learns of another kind or field.
 */
final class OlderRevocations {
  private OlderRevocations() {}

  /**
   * @param changed the drafts that the change has deleted or altered
   */
  static boolean pass(AnswerSpace room, int level, List<Draft> changed, BooleanSupplier isShort) {
    boolean mustBeShort =
        !room.takesLongRevocation()
            || (!room.takesRefusal()
                && Feature.SHORT_ANSWERS_TO_NEW_RULES.at(level)
                && changed.stream().anyMatch(OlderRevocations::addsRule));
    return !changed.isEmpty()
        && changed.stream().allMatch(OlderRevocations::takesAway)
        && (!mustBeShort || isShort.getAsBoolean());
  }

  private static boolean takesAway(Draft draft) {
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

  private static boolean addsRule(Draft draft) {
    return draft.continued() instanceof SecurityGroup old
        && draft.after instanceof SecurityGroup now
        && !new HashSet<>(old.rules()).containsAll(now.rules());
  }
}
