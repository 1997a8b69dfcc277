package dev.tern.load;

import dev.tern.node.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** What each bully owns, and what it asks for over and over. All of it is within the limits. */
final class BullyScripts {
  /** One request: a change if it has operations, and otherwise a read. */
  record Act(String path, List<ObjectNode> ops, boolean readsAnswer) {
    static Act change(List<ObjectNode> ops) {
      return new Act("/v1/changes", ops, true);
    }

    static Act read(String path) {
      return new Act(path, List.of(), true);
    }
  }

  /**
   * One tenant.
   *
   * @param perSecond how often it asks, whatever it is told
   * @param atOnce how many of its requests may be unanswered
   */
  record Script(
      String tenant, List<ObjectNode> owns, int perSecond, int atOnce, IntFunction<Act> acts) {}

  private static final int MOVERS = 8;
  private static final int NETWORKS = 50;
  private static final int MOST_ENTRIES = 1000;
  private static final int LISTED_GROUPS = 30;

  private final String tenant;
  private final Ops ops;
  private final List<String> switches;
  private final List<ObjectNode> owns = new ArrayList<>();

  private BullyScripts(String name, List<String> switches, int ports) {
    this.tenant = Bullies.PREFIX + name;
    this.switches = switches;
    this.ops = new Ops(tenant);
    owns.addAll(ops.founding(NETWORKS));
    for (int i = 0; i < ports; i++) {
      owns.add(ops.port(i, switches.get(i % switches.size())));
    }
  }

  /** {@code ports} is the size of a large tenant. */
  static List<Script> all(List<String> switches, int ports) {
    return Stream.concat(
            IntStream.range(0, MOVERS)
                .mapToObj(i -> new BullyScripts("mover-" + i, switches, ports).movesItsSubnet()),
            Stream.of(
                new BullyScripts("toggler", switches, 1).togglesAGroupOfRanges(),
                new BullyScripts("rewriter", switches, switches.size()).rewritesAGroup(),
                new BullyScripts("misspeller", switches, 1).deletesMissingNames(),
                new BullyScripts("bungler", switches, 1).failsLongChanges(),
                new BullyScripts("lister", switches, 1).listsLargeGroups(),
                new BullyScripts("tracer", switches, ports).tracesAndTriesMoves(),
                new BullyScripts("waiter", switches, 1).letsWaitsRunOut()))
        .toList();
  }

  /** Many tenants that each have one port on this switch, and none of which asks for much. */
  static List<Script> crowd(String onSwitch, int tenants) {
    return IntStream.range(0, tenants)
        .mapToObj(i -> new BullyScripts("crowd-" + i, List.of(onSwitch), 1).togglesAGroup())
        .toList();
  }

  private Script togglesAGroup() {
    owns.add(group("web", 80, 81));
    return script(1, 1, i -> Act.change(List.of(join(0, i % 2 == 0 ? "web" : ""))));
  }

  private Script movesItsSubnet() {
    return script(5, 3, i -> Act.change(move(i)));
  }

  private Script togglesAGroupOfRanges() {
    owns.add(group("ranges", 1025, 65534));
    return script(190, 1, i -> Act.change(List.of(join(0, i % 2 == 0 ? "ranges" : ""))));
  }

  private Script rewritesAGroup() {
    owns.add(group("all", 1, 1));
    IntStream.range(0, switches.size()).forEach(port -> owns.add(join(port, "all")));
    return script(20, 4, i -> Act.change(List.of(group("all", 2 + i % 60_000, 2 + i % 60_000))));
  }

  private Script deletesMissingNames() {
    String stem = "n".repeat(120);
    IntStream.range(0, 990).forEach(i -> owns.add(op("put", "router", stem + (1000 + i))));
    return script(500, 32, i -> Act.change(List.of(op("delete", "router", stem + "15x" + i % 10))));
  }

  private Script failsLongChanges() {
    List<ObjectNode> ports =
        IntStream.range(0, 19_000)
            .mapToObj(i -> op("put", "port", "new-" + i).put("subnet", "all"))
            .toList();
    ports.getLast().put("subnet", "missing");
    return script(1, 2, _ -> Act.change(ports));
  }

  /** It reads every other answer. */
  private Script listsLargeGroups() {
    IntStream.range(0, LISTED_GROUPS).forEach(i -> owns.add(group("group-" + i, 80, 80)));
    return script(100, 64, i -> new Act(path("/security-groups"), List.of(), i % 2 == 0));
  }

  private Script tracesAndTriesMoves() {
    return script(
        50,
        16,
        i ->
            i % 2 == 0
                ? Act.read(path("/ports/vm-0/trace?to=vm-1"))
                : new Act("/v1/changes?dry_run=true", move(0), true));
  }

  private Script letsWaitsRunOut() {
    return script(
        300,
        600,
        i ->
            i % 2 == 0
                ? Act.read("/v1/events?from=1&wait=3s")
                : new Act(
                    "/v1/changes?wait=installed&timeout=1ms",
                    List.of(op("patch", "port", "vm-0").put("enabled", i % 4 == 1)),
                    true));
  }

  private Script script(int perSecond, int atOnce, IntFunction<Act> acts) {
    return new Script(tenant, owns, perSecond, atOnce, acts);
  }

  private String path(String rest) {
    return "/v1/tenants/" + tenant + rest;
  }

  /** Most turns are refused, so only many networks make it likely that this is another. */
  private List<ObjectNode> move(int turn) {
    return List.of(ops.moveSubnet((turn + 1) % NETWORKS));
  }

  /** Puts a port in one group, or in none if the name is empty. */
  private ObjectNode join(int port, String group) {
    return op("patch", "port", "vm-" + port)
        .set(
            "security_groups",
            Json.MAPPER.valueToTree(group.isEmpty() ? List.of() : List.of(group)));
  }

  private ObjectNode group(String name, int portMin, int portMax) {
    return ops.group(name, MOST_ENTRIES, portMin, portMax);
  }

  private ObjectNode op(String verb, String kind, String name) {
    return ops.op(verb, kind, name);
  }
}
