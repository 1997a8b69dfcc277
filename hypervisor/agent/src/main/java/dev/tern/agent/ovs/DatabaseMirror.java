package dev.tern.agent.ovs;

import dev.tern.node.Tls;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A copy of part of the database, which its monitor keeps up to date. */
final class DatabaseMirror {
  /** What to monitor. Counters change often, and are left out. */
  static final Map<String, Object> COLUMNS =
      Map.of(
          "Bridge",
              columns(
                  "name datapath_type datapath_version fail_mode protocols flow_tables external_ids ports controller"),
          "Port", columns("interfaces"),
          "Interface", columns(Interface.COLUMNS),
          "Controller", columns("target"),
          "SSL", columns("private_key certificate ca_cert"));

  /** The version of a datapath in user space, under any name. One that has not started has none. */
  private static final String BUILT_IN = "<built-in>";

  private final Map<String, JsonNode> bridges = new HashMap<>();
  private final Map<String, List<String>> ports = new HashMap<>();
  private final Map<String, Interface> interfaces = new HashMap<>();
  private final Map<String, String> listeners = new HashMap<>();
  private final Map<String, Tls> keys = new HashMap<>();

  private static Object columns(String names) {
    return Map.of("columns", List.of(names.split(" ")));
  }

  void update(JsonNode tables) {
    update(tables.path("Bridge"), bridges, (_, row) -> row);
    update(tables.path("Port"), ports, (_, row) -> Datum.uuids(row.path("interfaces")));
    update(tables.path("Interface"), interfaces, Interface::read);
    update(tables.path("Controller"), listeners, (_, row) -> Datum.text(row.path("target")));
    update(
        tables.path("SSL"),
        keys,
        (_, row) ->
            new Tls(
                Path.of(Datum.text(row.path("ca_cert"))),
                Path.of(Datum.text(row.path("certificate"))),
                Path.of(Datum.text(row.path("private_key")))));
  }

  private static <T> void update(
      JsonNode changes, Map<String, T> rows, BiFunction<String, JsonNode, T> reader) {
    changes.forEachEntry(
        (uuid, change) ->
            rows.compute(
                uuid, (_, _) -> change.has("new") ? reader.apply(uuid, change.get("new")) : null));
  }

  @Nullable Bridge bridge(String name) {
    return bridges.values().stream()
        .filter(row -> Datum.text(row.path("name")).equals(name))
        .map(this::bridge)
        .findFirst()
        .orElse(null);
  }

  private Bridge bridge(JsonNode row) {
    String type = Datum.text(row.path("datapath_type"));
    String version = Datum.text(row.path("datapath_version"));
    List<String> controllers =
        Datum.uuids(row.path("controller")).stream()
            .map(uuid -> listeners.getOrDefault(uuid, ""))
            .toList();
    boolean tls = controllers.stream().anyMatch(target -> target.startsWith("pssl:"));
    boolean inUserSpace = !(type.isEmpty() || type.equals("system")) || version.equals(BUILT_IN);
    return new Bridge(
        type.isEmpty() ? "system" : type,
        !inUserSpace && !version.isEmpty(),
        inUserSpace,
        Datum.text(row.path("fail_mode")),
        Datum.texts(row.path("protocols")),
        Datum.keys(row.path("flow_tables")),
        Datum.map(row.path("external_ids")),
        Datum.uuids(row.path("ports")).stream()
            .flatMap(port -> ports.getOrDefault(port, List.of()).stream())
            .map(interfaces::get)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(Interface::name))
            .toList(),
        interfaces.values().stream()
            .filter(each -> each.type().equals("geneve"))
            .filter(each -> each.options().getOrDefault("dst_port", "6081").equals("6081"))
            .toList(),
        controllers,
        tls ? keys.values().stream().findFirst().orElse(null) : null);
  }
}
