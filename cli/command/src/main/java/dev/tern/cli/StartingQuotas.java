package dev.tern.cli;

import dev.tern.config.ResourceName;
import dev.tern.model.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A quota does not hold for the change that makes its tenant, but would for later {@link Parts}. So
 * such a tenant starts with a quota that just holds what the files put, and gets its own last.
 */
final class StartingQuotas {
  private final Map<ObjectNode, ObjectNode> raised = new HashMap<>();
  private final List<ObjectNode> lowering = new ArrayList<>();

  /**
   * @param resumed whether an earlier command may have made some of the tenants
   */
  StartingQuotas(List<ObjectNode> ops, ResourceFinder finder, boolean resumed) {
    Map<String, List<ObjectNode>> byOwner =
        ops.stream().collect(Collectors.groupingBy(op -> ResourceFinder.nameOf(op).owner()));
    for (ObjectNode op : ops) {
      ResourceName name = ResourceFinder.nameOf(op);
      if (name.kind() == Kind.TENANT
          && op.get("quota") instanceof ObjectNode quota
          && ResourceFinder.is("put", op)) {
        List<ObjectNode> owned = byOwner.getOrDefault(name.owner(), List.of());
        ObjectNode enough = holding(quota, owned);
        if (!enough.equals(quota)
            && isLastOnItsName(op, owned)
            && ResourceFinder.ifThere(() -> List.of(finder.get(name))).stream()
                .allMatch(saved -> resumed && enough.equals(saved.get("quota")))) {
          raised.put(op, op.deepCopy().set("quota", enough));
          lowering.add(ResourceFinder.op("patch", name).set("quota", quota));
        }
      }
    }
  }

  private static boolean isLastOnItsName(ObjectNode tenant, List<ObjectNode> owned) {
    return owned.reversed().stream()
        .filter(op -> ResourceFinder.nameOf(op).kind() == Kind.TENANT)
        .limit(1)
        .allMatch(tenant::equals);
  }

  private static ObjectNode holding(ObjectNode quota, List<ObjectNode> owned) {
    ObjectNode enough = quota.deepCopy();
    owned.stream()
        .filter(op -> ResourceFinder.is("put", op))
        .map(ResourceFinder::nameOf)
        .distinct()
        .collect(Collectors.groupingBy(name -> name.kind().plural(), Collectors.summingInt(_ -> 1)))
        .forEach(
            (kinds, count) -> {
              JsonNode most = quota.path(kinds);
              if (most.isIntegralNumber() && most.asLong() < count) {
                enough.put(kinds, count);
              }
            });
    return enough;
  }

  /** The operations as they are to be sent. */
  List<ObjectNode> raisedIn(List<ObjectNode> part) {
    return part.stream().map(op -> raised.getOrDefault(op, op)).toList();
  }

  /** What must follow all the parts. */
  List<ObjectNode> lowering() {
    return lowering;
  }
}
