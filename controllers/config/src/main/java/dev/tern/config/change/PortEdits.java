package dev.tern.config.change;

import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.ExternalNetworkSchema;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.store.Draft;
import dev.tern.node.Feature;
import java.util.ArrayList;
import java.util.List;

/** What an operation may do to a port's {@link Draft}, and what follows for its other fields. */
final class PortEdits {
  private PortEdits() {}

  /**
   * A tenant's export has the limits and the lock that an operator had set. If the port has lost
   * them since, as by its deletion, it is put back without them.
   */
  static Operation withoutLapsedRestraints(Operation op, Draft port) {
    if (op.readAt() == 0 || (port.before != null && port.before.revision() == op.readAt())) {
      return op;
    }
    Fields saved = port.live ? port.fields() : Fields.EMPTY;
    Fields given = op.fields();
    for (Field<?> field : List.of(PortSchema.LIMITS, PortSchema.LOCKED)) {
      given = saved.get(field) == null ? given.with(field, null) : given;
    }
    return op.withFields(given);
  }

  static void checkLock(Operation op, Draft port) {
    boolean locked = port.live && port.fields().getOr(PortSchema.LOCKED, false);
    Fields given = op.fields();
    if (given.mentions(PortSchema.LOCKED) && given.getOr(PortSchema.LOCKED, false) != locked) {
      throw Access.operatorsOnly(PortSchema.LOCKED);
    }
    if (locked && op.verb() == Verb.DELETE) {
      throw new Refusal(
          Code.FORBIDDEN, "an operator has locked it, so only operators may delete it");
    }
    if (locked
        && !port.fields().getOr(PortSchema.ENABLED, true)
        && (op.verb() == Verb.PUT || given.mentions(PortSchema.ENABLED))
        && given.getOr(PortSchema.ENABLED, true)) {
      throw new Refusal(
              Code.FORBIDDEN, "an operator has locked it, so only operators may enable it")
          .in(PortSchema.ENABLED);
    }
  }

  /** What is left of a port's or an external network's fields once a switch is gone. */
  static Fields without(String switchName, Fields fields) {
    Fields left = fields;
    if (switchName.equals(fields.get(PortSchema.SWITCH))) {
      left =
          left.with(PortSchema.SWITCH, null)
              .with(PortSchema.OFPORT, null)
              .with(PortSchema.MIGRATING_TO, null);
    }
    for (Field<String> field : List.of(PortSchema.MIGRATING_TO, PortSchema.MIGRATED_FROM)) {
      left = switchName.equals(left.get(field)) ? left.with(field, null) : left;
    }
    for (Field<List<String>> field :
        List.of(PortSchema.EARLIER_SOURCES, ExternalNetworkSchema.SWITCHES)) {
      List<String> names = left.get(field);
      if (names != null) {
        left = left.with(field, names.stream().filter(name -> !name.equals(switchName)).toList());
      }
    }
    return left;
  }

  /** Call once the draft has the given fields. */
  static void write(Draft port, Fields old, Fields given, int level) {
    keepAllocated(port, old, given, PortSchema.IP, PortSchema.SUBNET);
    keepAllocated(port, old, given, PortSchema.MAC, PortSchema.SUBNET);
    keepAllocated(port, old, given, PortSchema.IP6, PortSchema.SUBNET);
    port.pinned |= given.get(PortSchema.IP6) == null ? 0 : PortSchema.IP6.bit();
    keepAllocated(port, old, given, PortSchema.OFPORT, PortSchema.SWITCH);
    port.shifted &= given.get(PortSchema.IP) == null;

    if (!old.sameIn(port.fields(), PortSchema.SWITCH)) {
      endMigration(port, old, given, level);
    }
    if (given.clears(PortSchema.MIGRATED_FROM)) {
      port.set(port.fields().with(PortSchema.EARLIER_SOURCES, null));
    }
    if (port.fields().get(PortSchema.SWITCH) == null && given.get(PortSchema.OFPORT) == null) {
      port.set(port.fields().with(PortSchema.OFPORT, null));
    }
  }

  /**
   * The port has gone to another switch. If that is not where it was migrating, it gives that up.
   */
  private static void endMigration(Draft port, Fields old, Fields given, int level) {
    String destination = old.get(PortSchema.MIGRATING_TO);
    if (destination != null) {
      if (given.get(PortSchema.MIGRATING_TO) == null
          || given.sameIn(old, PortSchema.MIGRATING_TO)) {
        port.set(port.fields().with(PortSchema.MIGRATING_TO, null));
      }
      if (destination.equals(port.fields().get(PortSchema.SWITCH))
          && !given.clears(PortSchema.MIGRATED_FROM)) {
        port.set(port.fields().with(PortSchema.MIGRATED_FROM, old.get(PortSchema.SWITCH)));
        String last = old.get(PortSchema.MIGRATED_FROM);
        if (last != null && Feature.EARLIER_SOURCES.at(level)) {
          var earlier = new ArrayList<>(old.getOr(PortSchema.EARLIER_SOURCES, List.of()));
          earlier.addFirst(last);
          port.set(port.fields().with(PortSchema.EARLIER_SOURCES, List.copyOf(earlier)));
        }
      }
    }
  }

  private static void keepAllocated(
      Draft port, Fields old, Fields given, Field<?> field, Field<?> scope) {
    if (given.get(field) != null) {
      port.loose &= ~field.bit();
    } else {
      port.set(port.fields().orFrom(old, field));
      port.loose |= old.sameIn(port.fields(), scope) ? 0 : field.bit();
    }
  }
}
