package dev.tern.chassis.ovsdb;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Changes to one bridge, made all together or not at all. They fail if the {@code external_ids} of
 * the bridge, or of an interface that they touch, are no longer as they were seen.
 */
public final class BridgeTransaction {
  private static final String INTERFACE = "Interface";
  private static final String BRIDGE = "Bridge";
  private static final String IDS = "external_ids";

  private final Bridge bridge;
  private final List<Object> conditions = new ArrayList<>();
  private final List<Object> writes = new ArrayList<>();
  private final List<String> summary = new ArrayList<>();

  public BridgeTransaction(Bridge bridge) {
    this.bridge = bridge;
    expectIds(BRIDGE, bridge.uuid(), bridge.externalIds());
  }

  public boolean isEmpty() {
    return writes.isEmpty();
  }

  /** What it does, in words, leaving out its bookkeeping. */
  public List<String> summary() {
    return summary;
  }

  /** Asks the switch to give the interface another number. */
  public void move(Interface which, int number) {
    update(which, Map.of("ofport_request", number));
    summary.add("move %s from %d to %d".formatted(which.name(), which.ofport(), number));
  }

  /** The interface keeps the number that it has, for as long as it keeps its device. */
  public void withdrawRequest(Interface which) {
    update(which, Map.of("ofport_request", Datum.NOTHING));
  }

  public void label(Interface which, String ifaceId) {
    update(which, Map.of(IDS, with(which.externalIds(), Map.of(Interface.LABEL, ifaceId))));
    summary.add("label %s as %s".formatted(which.name(), ifaceId));
  }

  /** Sets an interface's type and number, and these among its options. */
  public void configure(Interface which, String type, Map<String, String> options, int number) {
    update(
        which,
        Map.of("type", type, "options", with(which.options(), options), "ofport_request", number));
    summary.add("make %s a %s port at %d".formatted(which.name(), type, number));
  }

  public void addPort(String name, String type, Map<String, String> options, int number) {
    var row =
        Map.of("name", name, "type", type, "options", Datum.map(options), "ofport_request", number);
    var port = Map.of("name", name, "interfaces", List.of("named-uuid", INTERFACE));
    writes.add(Map.of("op", "insert", "table", INTERFACE, "uuid-name", INTERFACE, "row", row));
    writes.add(Map.of("op", "insert", "table", "Port", "uuid-name", "Port", "row", port));
    var join = List.of(List.of("ports", "insert", List.of("named-uuid", "Port")));
    writes.add(
        Map.of("op", "mutate", "table", BRIDGE, "where", where(bridge.uuid()), "mutations", join));
    summary.add("add the %s port %s at %d".formatted(type, name, number));
  }

  public void setFailMode(String mode) {
    update(BRIDGE, bridge.uuid(), Map.of("fail_mode", mode));
    summary.add("set fail_mode to " + mode);
  }

  /** Sets one of the bridge's {@code external_ids}. */
  public void note(String key, String value) {
    update(BRIDGE, bridge.uuid(), Map.of(IDS, with(bridge.externalIds(), Map.of(key, value))));
  }

  List<Object> operations() {
    var all = new ArrayList<>(conditions);
    all.addAll(writes);
    return all;
  }

  private void update(Interface which, Map<String, Object> columns) {
    expectIds(INTERFACE, which.uuid(), which.externalIds());
    update(INTERFACE, which.uuid(), columns);
  }

  private void update(String table, String uuid, Map<String, Object> columns) {
    writes.add(Map.of("op", "update", "table", table, "where", where(uuid), "row", columns));
  }

  private void expectIds(String table, String uuid, Map<String, String> ids) {
    var wait = new TreeMap<String, Object>(Map.of("op", "wait", "timeout", 0, "until", "=="));
    wait.putAll(Map.of("table", table, "where", where(uuid), "columns", List.of(IDS)));
    wait.put("rows", List.of(Map.of(IDS, Datum.map(ids))));
    conditions.add(wait);
  }

  private static Object where(String uuid) {
    return List.of(List.of("_uuid", "==", Datum.uuid(uuid)));
  }

  private static Object with(Map<String, String> map, Map<String, String> changes) {
    var changed = new TreeMap<>(map);
    changed.putAll(changes);
    return Datum.map(changed);
  }
}
