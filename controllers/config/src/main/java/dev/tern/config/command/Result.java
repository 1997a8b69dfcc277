package dev.tern.config.command;

import dev.tern.config.field.Problem;
import dev.tern.config.schema.View;
import dev.tern.node.Feature;
import java.util.List;

/** The state machine's answer to one command. */
public sealed interface Result {
  /**
   * The change is saved. A retry with its idempotency key gets an equal answer.
   *
   * @param resources what the change put or patched and left in place, each once
   * @param tenants the keys of the tenants whose resources changed; never the system tenant
   * @param switches the keys of the switches that were themselves written or deleted, and of the
   *     datapaths that a move which it repeats has left
   * @param effective it is known to have changed something, and so is no repeat of an earlier one
   * @param revokes it is known to take access away, which answers say from level 8 on
   * @param notRestored what a revert has left otherwise than it was
   */
  record Accepted(
      long group,
      List<View> resources,
      List<Integer> tenants,
      List<Integer> switches,
      boolean effective,
      boolean revokes,
      List<Shortfall> notRestored)
      implements Result {
    public Accepted(
        long group, List<View> resources, List<Integer> tenants, List<Integer> switches) {
      this(group, resources, tenants, switches, false, false, List.of());
    }

    /** As the log keeps it at this level. */
    public Accepted after(Altered altered, int operations, boolean takesAway, Levels levels) {
      return levels.has(Feature.ANSWERS_TELL_EFFECT) && !altered.isNothing(operations)
          ? asEffective(takesAway && levels.has(Feature.ANSWERS_TELL_REVOCATION))
          : this;
    }

    public Accepted withoutResources() {
      return new Accepted(group, List.of(), tenants, switches, effective, revokes, notRestored);
    }

    public Accepted naming(List<Shortfall> shortfalls) {
      return new Accepted(group, resources, tenants, switches, effective, revokes, shortfalls);
    }

    Accepted asEffective(boolean takesAway) {
      return new Accepted(group, resources, tenants, switches, true, takesAway, notRestored);
    }
  }

  /** Nothing was applied. */
  record Refused(Problem problem) implements Result {}

  /** Nothing was applied. The change is to be sent again once a {@link Budget} calls its ticket. */
  record Deferred(long ticket) implements Result {}

  /** The token that the request got when it first came. It may have been revoked since. */
  record Granted(Grant grant) implements Result {}

  /** Any other command that is not a change took effect. */
  record Done() implements Result {}
}
