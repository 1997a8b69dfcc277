package dev.tern.cli.parts;

import dev.tern.config.field.ResourceName;
import dev.tern.model.Kind;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/**
 * Outside addresses and ofports are shared among tenants. What leaves one out could be given the
 * value that a later one of the {@link Parts} names.
 */
final class SharedValues {
  private enum Value {
    ADDRESS("external_network"),
    OFPORT("switch");

    /** The field with which a resource needs such a value. */
    private final String neededWith;

    Value(String neededWith) {
      this.neededWith = neededWith;
    }
  }

  private final Set<ResourceName> naming = new HashSet<>();
  private final Set<ResourceName> leaving = new HashSet<>();

  SharedValues(Map<ResourceName, List<ObjectNode>> written) {
    Map<Value, Set<ResourceName>> named = new EnumMap<>(Value.class);
    Map<Value, Set<ResourceName>> leftOut = new EnumMap<>(Value.class);
    written.forEach(
        (name, ops) -> {
          Kind kind = name.kind();
          if (kind == Kind.PORT || kind == Kind.ROUTER || kind == Kind.FLOATING_IP) {
            Value value = kind == Kind.PORT ? Value.OFPORT : Value.ADDRESS;
            if (give(
                ops, kind == Kind.PORT ? "ofport" : kind == Kind.ROUTER ? "external_ip" : "ip")) {
              named.computeIfAbsent(value, _ -> new HashSet<>()).add(name);
            } else if (give(ops, value.neededWith)) {
              leftOut.computeIfAbsent(value, _ -> new HashSet<>()).add(name);
            }
          }
        });
    leftOut.forEach(
        (value, names) -> {
          if (named.containsKey(value)) {
            naming.addAll(named.get(value));
            leaving.addAll(names);
          }
        });
  }

  static boolean give(Collection<ObjectNode> ops, String... fields) {
    return ops.stream().anyMatch(op -> Stream.of(fields).anyMatch(op::hasNonNull));
  }

  /** The resources that name a value of a sort that another leaves out. */
  Set<ResourceName> naming() {
    return naming;
  }

  /** Those others. Such a one may also be giving up the value that is named. */
  Set<ResourceName> leaving() {
    return leaving;
  }
}
