package dev.tern.cli.change;

import dev.tern.cli.common.ResourceFinder;
import dev.tern.client.RefusedException;
import dev.tern.config.field.ResourceName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds what files ask for that may be so already. They may then repeat a move or a revocation that
 * is still on its way, though all that they change now is harmless.
 */
final class Restated {
  private static final Set<String> REACH_NO_SWITCH =
      Set.of("kind", "tenant", "name", "revision", "labels", "description");

  private Restated() {}

  /** One such resource of each tenant. Call this before the operations are sent. */
  static List<ResourceName> among(List<ObjectNode> ops, ResourceFinder finder) {
    try {
      return onePerTenant(ops, finder);
    } catch (IllegalArgumentException _) {
      return List.of(); // The cluster will refuse that name, and say where it stands.
    }
  }

  private static List<ResourceName> onePerTenant(List<ObjectNode> ops, ResourceFinder finder) {
    List<ObjectNode> owned =
        ops.stream().filter(op -> ResourceFinder.nameOf(op).kind().inTenant()).toList();
    Map<String, ResourceName> byTenant = new LinkedHashMap<>();
    owned.stream()
        .filter(restating(owned, finder))
        .map(ResourceFinder::nameOf)
        .forEach(name -> byTenant.putIfAbsent(name.owner(), name));
    // A deletion waits for all that by itself.
    ops.stream()
        .filter(op -> ResourceFinder.is("delete", op))
        .forEach(op -> byTenant.remove(ResourceFinder.nameOf(op).owner()));
    return List.copyOf(byTenant.values());
  }

  private static Predicate<ObjectNode> restating(List<ObjectNode> ops, ResourceFinder finder) {
    try {
      var saved = finder.saved(ops);
      return op -> {
        JsonNode old = saved.get(ResourceFinder.nameOf(op));
        return old != null && (!ResourceFinder.is("patch", op) || restates(op, old));
      };
    } catch (RefusedException _) {
      return _ -> true; // The change's own refusal, if any, says more.
    }
  }

  /** A whole list also speaks of what it lacks. */
  private static boolean restates(ObjectNode patch, JsonNode old) {
    return patch
        .propertyStream()
        .filter(it -> !REACH_NO_SWITCH.contains(it.getKey()) && !it.getKey().startsWith("add_"))
        .anyMatch(
            it ->
                it.getValue().isNull()
                    ? !old.hasNonNull(it.getKey())
                    : it.getValue().isArray() || it.getValue().equals(old.get(it.getKey())));
  }
}
