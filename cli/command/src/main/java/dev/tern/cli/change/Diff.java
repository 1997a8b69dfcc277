package dev.tern.cli.change;

import dev.tern.cli.common.ResourceFinder;
import dev.tern.cli.common.ResourceTables;
import dev.tern.config.field.ResourceName;
import dev.tern.node.Suggestions;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a change would make of one resource.
 *
 * @param before null if it would be created
 * @param after null if it would be deleted
 */
record Diff(@Nullable JsonNode before, @Nullable JsonNode after) {
  private static final Set<String> NOT_COMPARED =
      Set.of("kind", "tenant", "name", "revision", "up", "up_stale", "by_number");

  /**
   * Compares the answer to a dry run with what is saved now, and leaves out what stays. What is
   * deleted and made again shows as both, since more than its fields ends, such as a tenant's
   * tokens.
   */
  static List<Diff> of(ResourceFinder finder, List<ObjectNode> ops, List<JsonNode> answers) {
    List<JsonNode> written = new ArrayList<>();
    List<JsonNode> named =
        new ArrayList<>(ops.stream().filter(op -> ResourceFinder.is("delete", op)).toList());
    Set<ResourceName> deleted =
        named.stream().map(ResourceFinder::nameOf).collect(Collectors.toSet());
    for (JsonNode answer : answers) {
      answer.path("resources").forEach(written::add);
      answer.path("also_changed").forEach(written::add);
      answer.path("also_deleted").forEach(named::add);
    }
    named.addAll(0, written);
    Map<ResourceName, JsonNode> before = finder.saved(named);
    Map<ResourceName, JsonNode> after = new HashMap<>();
    written.forEach(resource -> after.put(ResourceFinder.nameOf(resource), resource));
    return named.stream()
        .map(ResourceFinder::nameOf)
        .distinct()
        .flatMap(
            name ->
                deleted.contains(name)
                    ? Stream.of(new Diff(before.get(name), null), new Diff(null, after.get(name)))
                    : Stream.of(new Diff(before.get(name), after.get(name))))
        .filter(diff -> (diff.before == null) != (diff.after == null) || !diff.lines().isEmpty())
        .toList();
  }

  void print(PrintWriter out) {
    String sign = before == null ? "+ " : after == null ? "- " : "~ ";
    out.println(sign + ResourceFinder.nameOf(Objects.requireNonNullElse(after, before)));
    if (after != null) {
      lines().forEach(line -> out.println("    " + Suggestions.printable(line)));
    }
  }

  private List<String> lines() {
    JsonNode old = Objects.requireNonNullElse(before, MissingNode.getInstance());
    JsonNode now = Objects.requireNonNullElse(after, MissingNode.getInstance());
    Set<String> fields = new LinkedHashSet<>(now.propertyNames());
    fields.addAll(old.propertyNames());
    fields.removeAll(NOT_COMPARED);
    List<String> lines = new ArrayList<>();
    for (String field : fields) {
      if (!old.path(field).equals(now.path(field))) {
        changes(field, old.path(field), now.path(field))
            .forEach(change -> lines.add(field + ": " + change));
      }
    }
    return lines;
  }

  private List<String> changes(String field, JsonNode was, JsonNode is) {
    List<String> entries = new ArrayList<>();
    lacking(was, is).forEach(item -> entries.add("- " + ResourceTables.cell(field, item)));
    lacking(is, was).forEach(item -> entries.add("+ " + ResourceTables.cell(field, item)));
    String from = ResourceTables.cell(field, was);
    String to = ResourceTables.cell(field, is);
    if (before == null) {
      return entries.isEmpty() ? List.of(to) : entries;
    }
    if (entries.isEmpty()
        || ResourceTables.meansAll(field, was)
        || ResourceTables.meansAll(field, is)) {
      return List.of(from + " -> " + to);
    }
    return entries;
  }

  /** The entries of a list that another lacks. */
  private static Stream<JsonNode> lacking(JsonNode list, JsonNode other) {
    Set<JsonNode> others = other.valueStream().collect(Collectors.toSet());
    return list.isArray()
        ? list.valueStream().filter(item -> !others.contains(item))
        : Stream.empty();
  }
}
