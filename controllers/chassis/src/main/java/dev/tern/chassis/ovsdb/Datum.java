package dev.tern.chassis.ovsdb;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** The database's notation for values. An optional value is a set of at most one. */
final class Datum {
  static final List<Object> NOTHING = set(List.of());

  private Datum() {}

  static List<Object> set(List<?> members) {
    return List.of("set", members);
  }

  static List<Object> uuid(String uuid) {
    return List.of("uuid", uuid);
  }

  static List<Object> map(Map<String, String> map) {
    return List.of(
        "map",
        map.entrySet().stream().map(pair -> List.of(pair.getKey(), pair.getValue())).toList());
  }

  static Map<String, String> readMap(JsonNode datum) {
    var map = new LinkedHashMap<String, String>();
    datum.path(1).forEach(pair -> map.put(pair.path(0).asString(), pair.path(1).asString()));
    return map;
  }

  static List<String> readUuids(JsonNode datum) {
    return members(datum).stream().map(uuid -> uuid.path(1).asString()).toList();
  }

  /** Empty if it is not set. */
  static String readString(JsonNode datum) {
    return members(datum).stream().map(JsonNode::asString).findFirst().orElse("");
  }

  /** Zero if it is not set. */
  static int readInt(JsonNode datum) {
    return members(datum).stream().map(JsonNode::asInt).findFirst().orElse(0);
  }

  /** A set of one may be written as its member. */
  private static List<JsonNode> members(JsonNode datum) {
    return datum.path(0).asString("").equals("set")
        ? datum.path(1).valueStream().toList()
        : List.of(datum);
  }
}
