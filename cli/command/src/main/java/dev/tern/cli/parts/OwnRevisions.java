package dev.tern.cli.parts;

import dev.tern.cli.common.ResourceFinder;
import dev.tern.config.field.ResourceName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

  private final Map<ResourceName, JsonNode> atStart = new HashMap<>();

  private final Set<Long> own = new HashSet<>();

  /** What the last part had in place of its operations. A repeat of it must have the same. */
  private Map<String, ObjectNode> inDoubt;

  /** Call before the first part is sent. */
  public OwnRevisions(
      List<ObjectNode> later,
      Function<List<ObjectNode>, Map<ResourceName, JsonNode>> reader,
      PartNotes earlier) {
    this.reader = reader;
    own.addAll(earlier.own());
    inDoubt = earlier.inDoubt();
    Map<ResourceName, JsonNode> readEarlier = new HashMap<>();
    earlier.atStart().forEach(old -> readEarlier.put(ResourceFinder.nameOf(old), old));
    List<ObjectNode> guarded =
        later.stream()
            .filter(op -> op.has("revision") && !ResourceFinder.is("delete", op))
            .toList();
    Map<ResourceName, JsonNode> readNow = reader.apply(guarded);
    for (ObjectNode op : guarded) {
      ResourceName name = ResourceFinder.nameOf(op);
      JsonNode then = readEarlier.get(name);
      JsonNode old = then != null && revision(then) == revision(op) ? then : readNow.get(name);
      if (old != null && revision(old) == revision(op)) {
        atStart.put(name, old);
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
    inDoubt = Map.of();
  }

  /** Notes that the last part was refused. */
  public void refused() {
    inDoubt = Map.of();
  }

  /** For the command that goes on. */
  public PartNotes notes() {
    return new PartNotes(List.copyOf(atStart.values()), Set.copyOf(own), inDoubt);
  }

  /** The part, as it is to be sent now. */
  public List<ObjectNode> followedIn(List<ObjectNode> part) {
    Map<ResourceName, JsonNode> saved =
        reader.apply(part.stream().filter(edits::containsKey).toList());
    List<ObjectNode> sent = new ArrayList<>();
    Map<String, ObjectNode> replaced = new HashMap<>();
    for (ObjectNode op : part) {
      String digest = PartKey.digest(List.of(op));
      ObjectNode followed =
          inDoubt.getOrDefault(digest, followed(op, saved.get(ResourceFinder.nameOf(op))));
      if (!followed.equals(op)) {
        replaced.put(digest, followed);
      }
      sent.add(followed);
    }
    inDoubt = replaced;
    return sent;
  }

  private ObjectNode followed(ObjectNode op, @Nullable JsonNode now) {
    List<String> edited = edits.get(op);
    JsonNode old = atStart.get(ResourceFinder.nameOf(op));
    if (now == null
        || old == null
        || edited == null
        || revision(now) == revision(op)
        || !own.contains(revision(now))
        || edited.stream().anyMatch(field -> differ(now, old, field) && differ(now, op, field))) {
      return op;
    }
    // A field that has been cleared since is absent from the read.
    ObjectNode followed = ((ObjectNode) now).deepCopy().without(edited);
    return followed.setAll(op.deepCopy().retain(edited));
  }

  private static boolean differ(JsonNode one, JsonNode other, String field) {
    return !one.path(field).toString().equals(other.path(field).toString());
  }

  private static long revision(JsonNode resource) {
    return resource.path("revision").asLong(0);
  }
}
