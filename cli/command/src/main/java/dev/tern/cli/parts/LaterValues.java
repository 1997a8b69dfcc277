package dev.tern.cli.parts;

import dev.tern.cli.common.ResourceFinder;
import dev.tern.config.field.Allocation;
import dev.tern.config.schema.Avoided;
import dev.tern.config.schema.Schema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Some files have no order of {@link Parts} in which all {@link SharedValues} are named before any
 * is left out. So a part tells the cluster which values not to allocate.
 */
public final class LaterValues {
  /** Outside addresses are one pool here, and so are ofports whose switch is not given. */
  private record Pool(Allocation.Pool sort, String switchName) {
    static Pool of(ObjectNode op, Schema.Allocated value) {
      return new Pool(value.from().pool(), ResourceFinder.composed(op.path("switch")));
    }
  }

  private LaterValues() {}

  private static Stream<Schema.Allocated> sharedOf(ObjectNode op) {
    return Schema.of(ResourceFinder.nameOf(op).kind()).shared().stream();
  }

  private static boolean mayAllocate(ObjectNode op, Schema.Allocated value) {
    String field = value.field().name();
    return !op.hasNonNull(field) && (op.has(field) || op.hasNonNull(value.scope().name()));
  }

  /**
   * The part, with what the rest names spread over the operations that may allocate such values.
   */
  public static List<ObjectNode> avoidedIn(List<ObjectNode> part, List<ObjectNode> rest) {
    Map<Pool, List<JsonNode>> named = new HashMap<>();
    for (ObjectNode op : rest) {
      sharedOf(op)
          .filter(value -> op.hasNonNull(value.field().name()))
          .forEach(
              value ->
                  named
                      .computeIfAbsent(Pool.of(op, value), _ -> new ArrayList<>())
                      .add(op.get(value.field().name())));
    }
    Map<Pool, Queue<JsonNode>> left = new HashMap<>();
    List<ObjectNode> avoiding = new ArrayList<>(part);
    avoiding.replaceAll(
        op -> {
          Queue<JsonNode> values =
              sharedOf(op)
                  .filter(value -> mayAllocate(op, value))
                  .findFirst()
                  .map(
                      value ->
                          left.computeIfAbsent(Pool.of(op, value), pool -> valuesIn(pool, named)))
                  .orElseGet(ArrayDeque::new);
          ObjectNode copy = values.isEmpty() ? op : op.deepCopy();
          while (!values.isEmpty() && copy.path(Avoided.MEMBER).size() < Avoided.MOST) {
            copy.withArrayProperty(Avoided.MEMBER).add(values.remove());
          }
          return copy;
        });
    if (left.values().stream().anyMatch(values -> !values.isEmpty())) {
      throw new IllegalStateException(
          "later parts name too many values for this one to keep clear of; name each outside address and ofport in the files, as an export does");
    }
    return avoiding;
  }

  private static Queue<JsonNode> valuesIn(Pool pool, Map<Pool, List<JsonNode>> named) {
    return Stream.of(pool, new Pool(pool.sort, ""))
        .distinct()
        .flatMap(each -> named.getOrDefault(each, List.of()).stream())
        .collect(Collectors.toCollection(ArrayDeque::new));
  }
}
