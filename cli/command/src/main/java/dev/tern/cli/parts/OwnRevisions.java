package dev.tern.cli.parts;

import dev.tern.cli.common.ResourceFinder;
import dev.tern.config.field.ResourceName;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One of several {@link Parts} can revise what a later one writes back, as a subnet does its ports.
 * The file's edits of such a resource are then made to it as it has become.
 */
public final class OwnRevisions {
  private final Function<List<ObjectNode>, Map<ResourceName, JsonNode>> reader;

  /**
   * The fields in which each operation differed from its resource, if it was fresh at the start.
   */
  private final IdentityHashMap<ObjectNode, List<String>> edits = new IdentityHashMap<>();

  private final Map<ResourceName, JsonNode> atStart;

  private final Set<Long> own = new HashSet<>();

  /** Call before the first part is sent. */
  public OwnRevisions(
      List<ObjectNode> later, Function<List<ObjectNode>, Map<ResourceName, JsonNode>> reader) {
    this.reader = reader;
    List<ObjectNode> guarded =
        later.stream()
            .filter(op -> op.has("revision") && !ResourceFinder.is("delete", op))
            .toList();
    atStart = reader.apply(guarded);
    for (ObjectNode op : guarded) {
      JsonNode old = atStart.get(ResourceFinder.nameOf(op));
      if (old != null && revision(old) == revision(op)) {
        edits.put(
            op,
            Stream.concat(op.propertyNames().stream(), old.propertyNames().stream())
                .filter(field -> differ(op, old, field))
                .toList());
      }
    }
  }

  /** Takes the resources of a part's answer. */
  public void saved(JsonNode resources) {
    resources.valueStream().mapToLong(OwnRevisions::revision).max().ifPresent(own::add);
  }

  /** The part, as it is to be sent now. */
  public List<ObjectNode> followedIn(List<ObjectNode> part) {
    Map<ResourceName, JsonNode> saved =
        reader.apply(part.stream().filter(edits::containsKey).toList());
    return part.stream()
        .map(
            op -> {
              JsonNode now = saved.get(ResourceFinder.nameOf(op));
              List<String> edited = edits.get(op);
              JsonNode old = atStart.get(ResourceFinder.nameOf(op));
              if (now == null
                  || old == null
                  || edited == null
                  || revision(now) == revision(op)
                  || !own.contains(revision(now))
                  || edited.stream()
                      .anyMatch(field -> differ(now, old, field) && differ(now, op, field))) {
                return op;
              }
              // A field that has been cleared since is absent from the read.
              ObjectNode followed = ((ObjectNode) now).deepCopy().without(edited);
              return followed.setAll(op.deepCopy().retain(edited));
            })
        .toList();
  }

  private static boolean differ(JsonNode one, JsonNode other, String field) {
    return !one.path(field).toString().equals(other.path(field).toString());
  }

  private static long revision(JsonNode resource) {
    return resource.path("revision").asLong(0);
  }
}
