package dev.tern.cli.parts;

import dev.tern.config.field.Allocation.Pool;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Schema;
import dev.tern.config.schema.SubnetSchema;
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
 * Some values, such as outside addresses and ofports, are shared among tenants. What leaves one out
 * could be given the value that a later one of the {@link Parts} names.
 */
final class SharedValues {

  private final Set<ResourceName> naming = new HashSet<>();
  private final Set<ResourceName> leaving = new HashSet<>();
  private final Set<ResourceName> namingPrefixes = new HashSet<>();

  SharedValues(Map<ResourceName, List<ObjectNode>> written, SegmentAddresses segments) {
    Map<Pool, Set<ResourceName>> named = new EnumMap<>(Pool.class);
    Map<Pool, Set<ResourceName>> leftOut = new EnumMap<>(Pool.class);
    written.forEach(
        (name, ops) -> {
          if (segments.mayBeOnSegment(name)) {
            if (ops.stream().anyMatch(SegmentAddresses::namesAny)) {
              named.computeIfAbsent(Pool.OUTSIDE_ADDRESSES, _ -> new HashSet<>()).add(name);
            }
            if (name.kind() == Kind.PORT && give(ops, "subnet") && !give(ops, "ip")) {
              leftOut.computeIfAbsent(Pool.OUTSIDE_ADDRESSES, _ -> new HashSet<>()).add(name);
            }
          }
          for (Schema.Allocated value : Schema.of(name.kind()).shared()) {
            if (give(ops, value.field().name())) {
              named.computeIfAbsent(value.from().pool(), _ -> new HashSet<>()).add(name);
            } else if (give(ops, value.scope().name())) {
              leftOut.computeIfAbsent(value.from().pool(), _ -> new HashSet<>()).add(name);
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
    notePrefixes(written);
  }

  /** An IPv6 prefix is left out by writing {@code auto}. */
  private void notePrefixes(Map<ResourceName, List<ObjectNode>> written) {
    Set<ResourceName> named = new HashSet<>();
    Set<ResourceName> leftOut = new HashSet<>();
    written.forEach(
        (name, ops) -> {
          for (ObjectNode op : ops) {
            String prefix = op.path(SubnetSchema.CIDR6.name()).asString("").strip();
            if (name.kind() == Kind.SUBNET && !prefix.isEmpty()) {
              (prefix.equalsIgnoreCase("auto") ? leftOut : named).add(name);
            }
          }
        });
    if (!named.isEmpty() && !leftOut.isEmpty()) {
      namingPrefixes.addAll(named);
      naming.addAll(named);
      leaving.addAll(leftOut);
    }
  }

  static boolean give(Collection<ObjectNode> ops, String... fields) {
    return ops.stream().anyMatch(op -> Stream.of(fields).anyMatch(op::hasNonNull));
  }

  /** The resources that name a value of a sort that another leaves out. */
  Set<ResourceName> naming() {
    return naming;
  }

  /** Those of them that must go first, since no part can be told to avoid a prefix. */
  Set<ResourceName> namingPrefixes() {
    return namingPrefixes;
  }

  /** Those that leave one out. Such a one may also be giving up the value that is named. */
  Set<ResourceName> leaving() {
    return leaving;
  }
}
