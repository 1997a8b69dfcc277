package dev.tern.cli.parts;

import dev.tern.cli.common.ResourceFinder;
import dev.tern.config.field.ResourceName;
import dev.tern.model.Kind;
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
  private record Pool(String field, String name) {}

  private record Value(Pool pool, String text) {
    /** Its text is empty if it is left out. */
    static Optional<Value> of(JsonNode resource) {
      Kind kind = ResourceFinder.nameOf(resource).kind();
      String field = kind == Kind.PORT ? "switch" : "external_network";
      return field(kind).isEmpty() || !resource.hasNonNull(field)
          ? Optional.empty()
          : Optional.of(
              new Value(
                  new Pool(field, ResourceFinder.composed(resource.path(field))),
                  resource.path(field(kind)).asString("")));
    }
  }

  private LaterValues() {}

  private static String field(Kind kind) {
    return switch (kind) {
      case PORT -> "ofport";
      case ROUTER -> "external_ip";
      case FLOATING_IP -> "ip";
      default -> "";
    };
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
            (name, value) -> {
              if (!value.text.isEmpty()) {
                named.put(value, name);
              }
            });
    Set<Pool> pools = named.keySet().stream().map(Value::pool).collect(Collectors.toSet());
    Set<ResourceName> leaving = new HashSet<>();
    lastOnEachName(part)
        .forEach(
            (name, value) -> {
              if (value.text.isEmpty() && pools.contains(value.pool)) {
                leaving.add(name);
              }
            });
    if (leaving.isEmpty()) {
      return Optional.empty();
    }
    for (JsonNode resource : dryRun.get().path("resources")) {
      ResourceName name = ResourceFinder.nameOf(resource);
      Optional<Value> taken = Value.of(resource).filter(named::containsKey);
      if (leaving.contains(name) && taken.isPresent()) {
        return Optional.of(
            "%s would have %s %s, which %s names in a later part; name each %s in the files, as an export does"
                .formatted(
                    name,
                    field(name.kind()),
                    taken.get().text,
                    named.get(taken.get()),
                    name.kind() == Kind.PORT ? "ofport" : "outside address"));
      }
    }
    return Optional.empty();
  }

  private static Map<ResourceName, Value> lastOnEachName(List<ObjectNode> ops) {
    Map<ResourceName, Value> values = new HashMap<>();
    for (ObjectNode op : ops) {
      ResourceName name = ResourceFinder.nameOf(op);
      values.remove(name);
      if (!ResourceFinder.is("delete", op)) {
        Value.of(op).ifPresent(value -> values.put(name, value));
      }
    }
    return values;
  }
}
