package dev.tern.chassis.ovsdb;

import dev.tern.node.ProtocolException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A copy of a database's bridges, ports and interfaces, which its monitor keeps up to date. */
final class Mirror {
  /** What to monitor. Counters and link states change often, and are left out. */
  static final Map<String, Object> COLUMNS =
      new TreeMap<>(
          Map.of(
              "Bridge",
              columns("name datapath_id fail_mode external_ids ports"),
              "Port",
              columns("interfaces"),
              "Interface",
              columns(
                  "name type options external_ids ofport ofport_request ifindex mac_in_use error")));

  private final Map<String, JsonNode> bridges = new TreeMap<>();
  private final Map<String, List<String>> ports = new HashMap<>();
  private final Map<String, Interface> interfaces = new HashMap<>();
  private final Map<String, Integer> rowSizes = new HashMap<>();
  private int size;

  private static Object columns(String names) {
    return Map.of("columns", List.of(names.split(" ")));
  }

  void update(JsonNode tables) {
    update(tables.path("Bridge"), bridges, (_, row) -> row);
    update(tables.path("Port"), ports, (_, row) -> Datum.readUuids(row.path("interfaces")));
    update(tables.path("Interface"), interfaces, Interface::read);
    if (size > JsonStream.MAX_MESSAGE_BYTES) {
      throw new ProtocolException("it holds over " + JsonStream.MAX_MESSAGE_BYTES + " bytes");
    }
  }

  private <T> void update(
      JsonNode changes, Map<String, T> rows, BiFunction<String, JsonNode, T> reader) {
    changes.forEachEntry(
        (uuid, change) -> {
          JsonNode row = change.get("new");
          size -= Objects.requireNonNullElse(rowSizes.remove(uuid), 0);
          if (row == null) {
            rows.remove(uuid);
          } else {
            rows.put(uuid, reader.apply(uuid, row));
            size += rowSizes.computeIfAbsent(uuid, _ -> uuid.length() + row.toString().length());
          }
        });
  }

  @Nullable Bridge bridge(long datapathId) {
    String wanted = "%016x".formatted(datapathId);
    return bridges.entrySet().stream()
        .filter(entry -> Datum.readString(entry.getValue().path("datapath_id")).equals(wanted))
        .map(entry -> bridge(entry.getKey(), entry.getValue()))
        .findFirst()
        .orElse(null);
  }

  private Bridge bridge(String uuid, JsonNode row) {
    return new Bridge(
        uuid,
        Datum.readString(row.path("name")),
        Datum.readString(row.path("fail_mode")),
        Datum.readMap(row.path("external_ids")),
        Datum.readUuids(row.path("ports")).stream()
            .flatMap(port -> ports.getOrDefault(port, List.of()).stream())
            .map(interfaces::get)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(Interface::name))
            .toList(),
        interfaces.values().stream()
            .filter(each -> each.type().equals("geneve"))
            .filter(each -> each.options().getOrDefault("dst_port", "6081").equals("6081"))
            .toList());
  }
}
