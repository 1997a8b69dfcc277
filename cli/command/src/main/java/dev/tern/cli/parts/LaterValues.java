package dev.tern.cli.parts;

import dev.tern.cli.common.ResourceFinder;
import dev.tern.config.field.Allocation;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Schema;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Some files have no order of {@link Parts} in which all {@link SharedValues} are named before any
 * is left out. Only the cluster knows whether such a part would be given one that is named later.
 */
public final class LaterValues {
  /** An external network or a switch. */
  private record Pool(Allocation.Pool sort, String name) {}

  /** Its text is empty if it is left out. */
  private record Value(Pool pool, String text) {}

  private LaterValues() {}

  /** The resource's shared values, by their fields. */
  private static Map<String, Value> valuesOf(JsonNode resource) {
    Map<String, Value> values = new HashMap<>();
    for (Schema.Allocated each : Schema.of(ResourceFinder.nameOf(resource).kind()).shared()) {
      String field = each.field().name();
      if (resource.hasNonNull(each.scope().name())) {
        var pool =
            new Pool(
                each.from().pool(), ResourceFinder.composed(resource.path(each.scope().name())));
        values.put(field, new Value(pool, resource.path(field).asString("")));
      }
    }
    return values;
  }

  /**
   * Tells why the rest would be refused if the part were saved.
   *
   * @param dryRun of the part. It is asked only if the part leaves out what the rest may name
   */
  public static Optional<String> clash(
      List<ObjectNode> part, List<ObjectNode> rest, Supplier<JsonNode> dryRun) {
    if (rest.stream().anyMatch(op -> op.path("cascade").asBoolean(false))) {
      return Optional.empty(); // It may free the value again.
    }
    Map<Value, ResourceName> named = new HashMap<>();
    lastOnEachName(rest)
        .forEach(
            (name, values) ->
                values.stream()
                    .filter(it -> !it.text.isEmpty())
                    .forEach(it -> named.put(it, name)));
    Set<Pool> pools = named.keySet().stream().map(Value::pool).collect(Collectors.toSet());
    Set<ResourceName> leaving = new HashSet<>();
    lastOnEachName(part)
        .forEach(
            (name, values) -> {
              if (values.stream().anyMatch(it -> it.text.isEmpty() && pools.contains(it.pool))) {
                leaving.add(name);
              }
            });
    if (leaving.isEmpty()) {
      return Optional.empty();
    }
    for (JsonNode resource : dryRun.get().path("resources")) {
      ResourceName name = ResourceFinder.nameOf(resource);
      for (var each : valuesOf(resource).entrySet()) {
        Value taken = each.getValue();
        if (leaving.contains(name) && named.containsKey(taken)) {
          return Optional.of(
              "%s would have %s %s, which %s names in a later part; name each %s in the files, as an export does"
                  .formatted(
                      name, each.getKey(), taken.text, named.get(taken), taken.pool.sort.noun));
        }
      }
    }
    return Optional.empty();
  }

  private static Map<ResourceName, Collection<Value>> lastOnEachName(List<ObjectNode> ops) {
    Map<ResourceName, Collection<Value>> values = new HashMap<>();
    for (ObjectNode op : ops) {
      ResourceName name = ResourceFinder.nameOf(op);
      values.remove(name);
      if (!ResourceFinder.is("delete", op)) {
        values.put(name, valuesOf(op).values());
      }
    }
    return values;
  }
}
