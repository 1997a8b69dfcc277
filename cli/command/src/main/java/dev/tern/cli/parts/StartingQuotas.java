package dev.tern.cli.parts;

import dev.tern.cli.common.ResourceFinder;
import dev.tern.config.field.ResourceName;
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
 * such a tenant starts with a quota that just holds what the files put, and gets its own last. A
 * command that finds such a higher quota, as after one that stopped halfway, does the same.
 */
public final class StartingQuotas {
  private final Map<ObjectNode, ObjectNode> raised = new HashMap<>();
  private final List<ObjectNode> lowering = new ArrayList<>();

  /**
   * @param saved how many of the operations an earlier command has saved
   * @param sent the same, with those whose outcome is unknown
   */
  public StartingQuotas(List<ObjectNode> ops, ResourceFinder finder, int saved, int sent) {
    Map<String, List<ObjectNode>> byOwner =
        ops.stream().collect(Collectors.groupingBy(op -> ResourceFinder.nameOf(op).owner()));
    for (int i = 0; i < ops.size(); i++) {
      ObjectNode op = ops.get(i);
      ResourceName name = ResourceFinder.nameOf(op);
      List<ObjectNode> owned = byOwner.getOrDefault(name.owner(), List.of());
      if (name.kind() == Kind.TENANT
          && op.get("quota") instanceof ObjectNode quota
          && ResourceFinder.is("put", op)
          && isLastOnItsName(op, owned)) {
        JsonNode start = holding(quota, owned);
        if (i < saved || !start.equals(quota)) {
          // A tenant that exists is never raised, and a stale put must meet its check.
          boolean mayWait = i < sent || !(op.has("revision") || op.has("if_revision"));
          for (JsonNode tenant : ResourceFinder.ifThere(() -> List.of(finder.get(name)))) {
            start = mayWait && isAbove(tenant.path("quota"), quota) ? tenant.get("quota") : quota;
          }
        }
        if (!start.equals(quota)) {
          raised.put(op, op.deepCopy().set("quota", start));
          lowering.add(ResourceFinder.op("patch", name).set("quota", quota));
        }
      }
    }
  }

  private static boolean isAbove(JsonNode saved, JsonNode quota) {
    return saved.isObject()
        && saved.size() == quota.size()
        && quota
            .propertyStream()
            .allMatch(most -> saved.path(most.getKey()).asLong(-1) >= most.getValue().asLong(0));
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
  public List<ObjectNode> raisedIn(List<ObjectNode> part) {
    return part.stream().map(op -> raised.getOrDefault(op, op)).toList();
  }

  /** What must follow all the parts. */
  public List<ObjectNode> lowering() {
    return lowering;
  }
}
