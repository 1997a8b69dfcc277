package dev.tern.config.change;

import dev.tern.config.store.Draft;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.ResourceCodec;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.model.Tenant;
import java.util.HashSet;
import java.util.Objects;

/** Tells the writes that cut traffic off. */
final class Revocations {
  private Revocations() {}

  /**
   * Takes a draft that the change has deleted or altered. These go through when there is no room
   * for answers.
   */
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

  static boolean addsRule(Draft draft) {
    return draft.continued() instanceof SecurityGroup old
        && draft.after instanceof SecurityGroup now
        && !new HashSet<>(old.rules()).containsAll(now.rules());
  }

  /**
   * Whether the rules of a lost history may pass something that those after the change do not. That
   * history may have made anything of a resource that has not been written since.
   */
  static boolean mayCutOff(Draft draft, long historyBegan) {
    Resource before = draft.before;
    Resource after = draft.after;
    if (before == null) {
      return after instanceof Port port && !port.enabled();
    }
    if (after == null
        || draft.replaced
        || takesAway(draft)
        || (before.kind().inTenant() && before.revision() <= historyBegan)) {
      return true;
    }
    return switch (before) {
      case Port old -> givesUpAnything(old, (Port) after);
      case SecurityGroup _, Tenant _, Switch _ -> false;
      default -> !ResourceCodec.withRevision(after, before.revision()).equals(before);
    };
  }

  /** Takes a draft that is left as it was. A write of it may undo a lost one, or repeat a cut. */
  static boolean mayRepeatOne(Draft draft) {
    return draft.writtenBy >= 0
        && !(draft.after instanceof Tenant || draft.after instanceof Switch);
  }

  private static boolean givesUpAnything(Port old, Port now) {
    return old.subnet() != now.subnet()
        || old.ip() != now.ip()
        || old.mac() != now.mac()
        || !now.pairs().containsAll(old.pairs())
        || (old.migratingTo() != null && !old.migratingTo().equals(now.migratingTo()))
        || (old.binding() != null
            && !(old.binding().equals(now.binding())
                && Objects.equals(old.ifaceId(), now.ifaceId())));
  }
}
