package dev.tern.cli.parts;

import dev.tern.cli.common.ResourceFinder;
import dev.tern.config.field.ResourceName;
import dev.tern.model.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * On a provider network, a port's address and a router's are outside addresses too. This tells
 * which operations have to do with such, as far as the operations themselves show it.
 */
final class SegmentAddresses {
  /** What a resource is on, and for a network its external network. */
  private static final Map<Kind, Kind> PARENTS =
      Map.of(
          Kind.PORT, Kind.SUBNET, Kind.SUBNET, Kind.NETWORK, Kind.NETWORK, Kind.EXTERNAL_NETWORK);

  private final Map<ResourceName, ResourceName> parents = new HashMap<>();
  private final Map<ResourceName, Boolean> networks = new HashMap<>();

  SegmentAddresses(List<ObjectNode> ops) {
    for (ObjectNode op : ops) {
      ResourceName name = ResourceFinder.nameOf(op);
      Kind parent = PARENTS.get(name.kind());
      if (parent == Kind.EXTERNAL_NETWORK && ResourceFinder.is("put", op)) {
        networks.merge(name, op.hasNonNull("external_network"), Boolean::logicalOr);
      } else if (parent != null && op.hasNonNull(parent.toString())) {
        parents.put(
            name, name.referent(parent, ResourceFinder.composed(op.path(parent.toString()))));
      }
    }
  }

  /** Whether the operations show that it is a provider network's port or subnet. */
  boolean isOnSegment(ResourceName name) {
    return name.kind() != Kind.NETWORK && networks.getOrDefault(topOf(name), false);
  }

  /** The same, or they do not show which network it is on. */
  boolean mayBeOnSegment(ResourceName name) {
    return (name.kind() == Kind.PORT || name.kind() == Kind.SUBNET)
        && networks.getOrDefault(topOf(name), true);
  }

  private ResourceName topOf(ResourceName name) {
    ResourceName parent = parents.get(name);
    return parent == null ? name : topOf(parent);
  }

  /** The single IPv4 addresses that an operation on a port or a subnet names. */
  static List<JsonNode> namedBy(ObjectNode op) {
    return Stream.concat(
            Stream.of(op.path("ip"), op.path("gateway_ip")),
            op.path("allowed_address_pairs").valueStream().map(pair -> pair.path("ip")))
        .filter(value -> value.isString() && value.asString().matches("[0-9.]+"))
        .toList();
  }

  /** The same, or a pair that is a range. */
  static boolean namesAny(ObjectNode op) {
    return !namedBy(op).isEmpty() || !op.path("allowed_address_pairs").isEmpty();
  }

  /** Whether an operation on a port may have it allocated an address. */
  static boolean leavesOut(ObjectNode op) {
    return !op.hasNonNull("ip") && (op.has("ip") || op.hasNonNull("subnet"));
  }
}
