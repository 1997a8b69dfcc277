package dev.tern.agent.ovs;

import dev.tern.universal.LimitsNote;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * Limits in the database, from which Open vSwitch sets them up again after any restart. What a
 * guest sends is policed on its interface, and what it receives is shaped by a QoS row, of which
 * there is one for each rate. Tern marks what it has set, and lifts nothing else.
 */
public final class Throttles {
  private static final String MARK = "tern-limits";
  private static final String POLICING = "ingress_policing_";

  /** It must hold a segment of 64 KB. */
  private static final int LEAST_BURST_KBIT = 1000;

  private final List<Object> edits = new ArrayList<>();

  /** By rate, how the transaction refers to its QoS row. */
  private final Map<Integer, List<String>> shapers = new HashMap<>();

  private Throttles() {}

  /**
   * Gives interfaces these limits, by the ids of their rows. Others stay as they are.
   *
   * @return whether anything of Tern's is or was there
   */
  public static boolean set(LocalSwitch ovs, Map<String, LimitsNote> wanted) throws IOException {
    JsonNode tables =
        ovs.transact(
            List.of(
                select(
                    "Interface",
                    "external_ids " + String.join(" ", policing(LimitsNote.NONE).keySet())),
                select("Port", "interfaces qos"),
                select("QoS", "type external_ids other_config queues"),
                select("Queue", "external_ids other_config")));
    var change = new Throttles();
    for (JsonNode row : tables.at("/0/rows")) {
      LimitsNote limits = wanted.get(id(row));
      if (limits != null) {
        change.police(row, limits);
      }
    }
    List<JsonNode> shapers = marked(tables.at("/2/rows"));
    change.shape(tables.at("/1/rows"), shapers, marked(tables.at("/3/rows")), wanted);
    if (!change.edits.isEmpty()) {
      var _ = ovs.transact(change.edits);
    }
    return !(change.edits.isEmpty() && shapers.isEmpty() && marked(tables.at("/0/rows")).isEmpty());
  }

  /** TCP stalls after each loss, and reaches its rate only if it may then catch up. */
  private static Map<String, Integer> policing(LimitsNote limits) {
    int kbps = limits.egressKbps();
    return Map.of(
        POLICING + "rate",
        kbps,
        POLICING + "burst",
        kbps == 0 ? 0 : Math.max(kbps / 2, LEAST_BURST_KBIT),
        POLICING + "kpkts_rate",
        limits.egressKpps(),
        POLICING + "kpkts_burst",
        Math.ceilDiv(limits.egressKpps(), 2));
  }

  private void police(JsonNode row, LimitsNote limits) {
    Map<String, Integer> columns = policing(limits);
    boolean limited = !columns.equals(policing(LimitsNote.NONE));
    if ((limited || isMarked(row))
        && columns.entrySet().stream()
            .anyMatch(it -> row.path(it.getKey()).asLong() != it.getValue())) {
      edit("update", "Interface", row, "row", columns);
    }
    if (limited != isMarked(row)) {
      var mutation =
          limited
              ? List.of("external_ids", "insert", map(MARK, "set"))
              : List.of("external_ids", "delete", MARK);
      edit("mutate", "Interface", row, "mutations", List.of(mutation));
    }
  }

  private void shape(
      JsonNode ports, List<JsonNode> rows, List<JsonNode> queues, Map<String, LimitsNote> wanted) {
    Map<String, JsonNode> queueById = new HashMap<>();
    queues.forEach(queue -> queueById.put(id(queue), queue));
    Map<String, JsonNode> unused = new HashMap<>();
    for (JsonNode row : rows) {
      unused.put(id(row), row);
      adopt(row, queueById);
    }
    Set<String> own = Set.copyOf(unused.keySet());
    for (JsonNode port : ports) {
      LimitsNote limits = wanted.get(Datum.uuids(port.path("interfaces")).getFirst());
      String has = Datum.uuids(port.path("qos")).stream().findAny().orElse("");
      if (limits != null && limits.ingressKbps() > 0) {
        List<String> shaper = shapers.computeIfAbsent(limits.ingressKbps(), this::insert);
        unused.remove(shaper.getLast());
        if (!has.equals(shaper.getLast())) {
          edit("update", "Port", port, "row", Map.of("qos", shaper));
        }
      } else if (limits != null && own.contains(has)) {
        edit("update", "Port", port, "row", Map.of("qos", List.of("set", List.of())));
      } else {
        unused.remove(has);
      }
    }
    Set<String> needed = new HashSet<>();
    for (JsonNode row : rows) {
      if (unused.containsKey(id(row))) {
        delete("QoS", row);
      } else {
        needed.add(queueOf(row));
      }
    }
    queues.stream()
        .filter(queue -> !needed.contains(id(queue)))
        .forEach(queue -> delete("Queue", queue));
  }

  /** Takes a row for its rate's, unless somebody has edited it. */
  private void adopt(JsonNode row, Map<String, JsonNode> queues) {
    String mark = Datum.map(row.path("external_ids")).getOrDefault(MARK, "");
    int kbps = mark.matches("[0-9]{1,9}") ? Integer.parseInt(mark) : 0;
    Map<String, String> rate = Map.of("max-rate", kbps + "000");
    JsonNode queue = queues.get(queueOf(row));
    if (queue != null
        && Datum.text(row.path("type")).equals("linux-htb")
        && rate.equals(Datum.map(row.path("other_config")))
        && rate.equals(Datum.map(queue.path("other_config")))) {
      shapers.put(kbps, List.of("uuid", id(row)));
    }
  }

  /** Without a queue, nothing is shaped. */
  private List<String> insert(int kbps) {
    var queue =
        Map.of("external_ids", map(MARK, "" + kbps), "other_config", map("max-rate", kbps + "000"));
    var row = new HashMap<>(queue);
    row.put("type", "linux-htb");
    row.put("queues", map(0, List.of("named-uuid", "queue" + kbps)));
    edits.add(Map.of("op", "insert", "table", "Queue", "uuid-name", "queue" + kbps, "row", queue));
    edits.add(Map.of("op", "insert", "table", "QoS", "uuid-name", "qos" + kbps, "row", row));
    return List.of("named-uuid", "qos" + kbps);
  }

  private void edit(String op, String table, JsonNode row, String member, Object value) {
    edits.add(Map.of("op", op, "table", table, "where", only(row), member, value));
  }

  private void delete(String table, JsonNode row) {
    edits.add(Map.of("op", "delete", "table", table, "where", only(row)));
  }

  private static Object select(String table, String columns) {
    return Map.of(
        "op",
        "select",
        "table",
        table,
        "where",
        List.of(),
        "columns",
        ("_uuid " + columns).split(" "));
  }

  private static Object only(JsonNode row) {
    return List.of(List.of("_uuid", "==", row.path("_uuid")));
  }

  private static Object map(Object key, Object value) {
    return List.of("map", List.of(List.of(key, value)));
  }

  private static String id(JsonNode row) {
    return row.at("/_uuid/1").asString();
  }

  private static String queueOf(JsonNode shaper) {
    return shaper.at("/queues/1/0/1/1").asString("");
  }

  private static boolean isMarked(JsonNode row) {
    return Datum.map(row.path("external_ids")).containsKey(MARK);
  }

  private static List<JsonNode> marked(JsonNode rows) {
    return rows.valueStream().filter(Throttles::isMarked).toList();
  }
}
