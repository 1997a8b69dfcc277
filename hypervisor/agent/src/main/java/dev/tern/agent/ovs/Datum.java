package dev.tern.agent.ovs;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Reads the database's notation for values. An optional value is a set of at most one. */
final class Datum {
  private Datum() {}

  static Map<String, String> map(JsonNode datum) {
    var map = new HashMap<String, String>();
    datum.path(1).forEach(pair -> map.put(pair.path(0).asString(), pair.path(1).asString()));
    return Map.copyOf(map);
  }

  static Set<String> keys(JsonNode map) {
    return map.path(1)
        .valueStream()
        .map(pair -> pair.path(0).asString())
        .collect(Collectors.toUnmodifiableSet());
  }

  static List<String> uuids(JsonNode datum) {
    return members(datum).stream().map(uuid -> uuid.path(1).asString()).toList();
  }

  static List<String> texts(JsonNode datum) {
    return members(datum).stream().map(JsonNode::asString).toList();
  }

  /** Zero if it is not set. */
  static int number(JsonNode datum) {
    return members(datum).stream().map(JsonNode::asInt).findFirst().orElse(0);
  }

  /** Empty if it is not set. */
  static String text(JsonNode datum) {
    return members(datum).stream().map(JsonNode::asString).findFirst().orElse("");
  }

  /** A set of one may be written as its member. */
  private static List<JsonNode> members(JsonNode datum) {
    return datum.path(0).asString("").equals("set")
        ? datum.path(1).valueStream().toList()
        : List.of(datum);
  }
}
