package dev.tern.cli.parts;

import dev.tern.cli.common.ResourceFinder;
import dev.tern.config.field.Allocation;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Avoided;
import dev.tern.config.schema.Schema;
import dev.tern.model.Kind;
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
final class LaterValues {
  /** Outside addresses are one pool here, and so are ofports whose switch is not given. */
  private record Pool(Allocation.Pool sort, String switchName) {
    static final Pool ADDRESSES = new Pool(Allocation.Pool.OUTSIDE_ADDRESSES, "");

    static Pool of(ObjectNode op, Schema.Allocated value) {
      return new Pool(value.from().pool(), ResourceFinder.composed(op.path("switch")));
    }
  }

  private final SegmentAddresses segments;
  private final Map<Pool, List<JsonNode>> named = new HashMap<>();

  /**
   * @param rest the operations of the later parts
   */
  LaterValues(List<ObjectNode> rest, SegmentAddresses segments) {
    this.segments = segments;
    for (ObjectNode op : rest) {
      sharedOf(op)
          .filter(value -> op.hasNonNull(value.field().name()))
          .forEach(value -> namedIn(Pool.of(op, value)).add(op.get(value.field().name())));
      if (segments.isOnSegment(ResourceFinder.nameOf(op))) {
        namedIn(Pool.ADDRESSES).addAll(SegmentAddresses.namedBy(op));
      }
    }
  }

  private List<JsonNode> namedIn(Pool pool) {
    return named.computeIfAbsent(pool, _ -> new ArrayList<>());
  }

  private static Stream<Schema.Allocated> sharedOf(ObjectNode op) {
    return Schema.of(ResourceFinder.nameOf(op).kind()).shared().stream();
  }

  private static boolean mayAllocate(ObjectNode op, Schema.Allocated value) {
    String field = value.field().name();
    return !op.hasNonNull(field) && (op.has(field) || op.hasNonNull(value.scope().name()));
  }

  /** Those from which the operation may have something allocated. */
  private List<Pool> poolsOf(ObjectNode op) {
    ResourceName name = ResourceFinder.nameOf(op);
    boolean onSegment =
        name.kind() == Kind.PORT && SegmentAddresses.leavesOut(op) && segments.isOnSegment(name);
    return Stream.concat(
            sharedOf(op).filter(value -> mayAllocate(op, value)).map(value -> Pool.of(op, value)),
            onSegment ? Stream.of(Pool.ADDRESSES) : Stream.empty())
        .toList();
  }

  /** The part, with these values spread over the operations that may allocate their like. */
  List<ObjectNode> avoidedIn(List<ObjectNode> part) {
    Map<Pool, Queue<JsonNode>> left = new HashMap<>();
    List<ObjectNode> avoiding = new ArrayList<>(part.size());
    for (ObjectNode op : part) {
      ObjectNode copy = null;
      for (Pool pool : poolsOf(op)) {
        Queue<JsonNode> values = left.computeIfAbsent(pool, this::valuesIn);
        copy = copy != null || values.isEmpty() ? copy : op.deepCopy();
        while (copy != null
            && !values.isEmpty()
            && copy.path(Avoided.MEMBER).size() < Avoided.MOST) {
          copy.withArrayProperty(Avoided.MEMBER).add(values.remove());
        }
      }
      avoiding.add(copy == null ? op : copy);
    }
    if (left.values().stream().anyMatch(values -> !values.isEmpty())) {
      throw new IllegalStateException(
          "later parts name too many values for this one to keep clear of; name each outside address and ofport in the files, as an export does");
    }
    return avoiding;
  }

  private Queue<JsonNode> valuesIn(Pool pool) {
    return Stream.of(pool, new Pool(pool.sort, ""))
        .distinct()
        .flatMap(each -> named.getOrDefault(each, List.of()).stream())
        .collect(Collectors.toCollection(ArrayDeque::new));
  }
}
