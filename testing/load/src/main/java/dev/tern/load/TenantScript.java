package dev.tern.load;

import dev.tern.node.Json;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes one tenant's edits, assuming that each is accepted. One port stays on each home switch;
 * the others come, go and migrate, mostly among the homes, so size and span stay level.
 */
final class TenantScript {
  private static final double AWAY_FROM_HOME = 0.1;
  private static final int PORTS_PER_SUBNET = 500;
  private static final int MOVING_PORTS = 21;
  private static final int SURGE_PORTS = 500;

  static final String OUTSIDE = TenantShape.PREFIX + "outside";

  private record Port(String name, String onSwitch) {}

  final TenantShape shape;
  private final List<String> switches;
  private final List<String> homes;
  private final SplittableRandom random;
  private final int subnets;
  private final boolean guests;
  private final boolean dualStack;

  /** The least recently touched first, so that an edit seldom has to wait for an earlier one. */
  private final ArrayDeque<Port> churning = new ArrayDeque<>();

  private int portsMade;
  private int groupEdits;
  private int moves;
  private boolean surging;

  TenantScript(
      TenantShape shape, List<String> switches, LoadOptions options, SplittableRandom random) {
    guests = options.guests;
    dualStack = options.dualStack;
    this.shape = shape;
    this.switches = switches;
    this.random = random;
    homes =
        random
            .ints(0, switches.size())
            .distinct()
            .limit(shape.homes())
            .mapToObj(switches::get)
            .toList();
    subnets = 1 + shape.ports() / PORTS_PER_SUBNET;
  }

  /** The tenant with its router, networks and groups, then its ports, in changes of a fair size. */
  List<Edit> create(ChangeKind kind) {
    var ops = new ArrayList<ObjectNode>();
    ops.add(tenantOp("put"));
    ObjectNode router = op("put", "router", "router");
    ops.add(guests ? router.put("external_network", OUTSIDE) : router);
    for (int i = 0; i < subnets; i++) {
      ops.add(op("put", "network", "net-" + i));
      ops.add(subnet("net-" + i, "10." + i + ".0.0/16", 1 + i));
    }
    ops.add(group("web"));
    ops.add(group("app"));
    for (int i = 0; i < homes.size(); i++) {
      ObjectNode port = port("fixed-" + i, "net-" + i % subnets, homes.get(i));
      if (guests && i < 2) {
        port.putArray("allowed_address_pairs").addObject().put("ip", "10.0.255.1");
      }
      ops.add(port);
    }
    if (guests) {
      ops.add(
          op("put", "floating_ip", "www").put("external_network", OUTSIDE).put("port", "fixed-0"));
    }
    while (homes.size() + churning.size() < shape.ports()) {
      ops.add(newChurningPort());
    }
    if (shape.movesSubnet()) {
      ops.add(op("put", "network", "moving"));
      ops.add(movingSubnet());
      for (int i = 0; i < MOVING_PORTS; i++) {
        ops.add(port("moving-" + i, "moving", homes.get(i % homes.size())));
      }
    }
    return ops.stream()
        .gather(Gatherers.windowFixed(2000))
        .map(some -> new Edit(kind, shape.name(), shape.name(), some, null))
        .toList();
  }

  Edit delete() {
    var ops = List.of(tenantOp("delete").put("cascade", true));
    return new Edit(ChangeKind.TENANT_DELETE, shape.name(), shape.name(), ops, null);
  }

  Edit createOrDeletePort() {
    return churning.isEmpty() || homes.size() + churning.size() <= shape.ports()
        ? createPort(ChangeKind.PORT_CREATE)
        : edit(ChangeKind.PORT_DELETE, "ports", op("delete", "port", churning.remove().name()));
  }

  Edit createPort(ChangeKind kind) {
    return edit(kind, "ports", newChurningPort());
  }

  List<Edit> migratePort() {
    if (churning.isEmpty() || switches.size() == 1) {
      return List.of(createOrDeletePort());
    }
    Port port = churning.remove();
    String target = place();
    while (target.equals(port.onSwitch())) {
      target = place();
    }
    churning.add(new Port(port.name(), target));
    String to = target;
    return (guests ? Stream.of("migrating_to", "switch") : Stream.of("switch"))
        .map(
            field ->
                edit(
                    ChangeKind.PORT_MIGRATE,
                    "ports",
                    op("patch", "port", port.name()).put(field, to)))
        .toList();
  }

  Edit editGroup() {
    groupEdits++;
    Edit edit =
        edit(ChangeKind.GROUP_EDIT, "security-groups", group(groupEdits % 2 == 0 ? "web" : "app"));
    // These are valid in any order. Sent in turn, a busy tenant's would queue in the generator.
    return new Edit(
        edit.kind(), edit.tenant(), edit.subject() + "#" + groupEdits, edit.ops(), edit.readPath());
  }

  Edit moveSubnet() {
    moves++;
    return edit(ChangeKind.SUBNET_MOVE, "subnets", movingSubnet());
  }

  /** Adds many ports in one change, or drops the ones added last time. */
  Edit surge() {
    surging = !surging;
    List<ObjectNode> ops =
        IntStream.range(0, SURGE_PORTS)
            .mapToObj(
                i ->
                    surging
                        ? port("surge-" + i, "net-" + i % subnets, place())
                        : op("delete", "port", "surge-" + i))
            .toList();
    return new Edit(ChangeKind.SURGE, shape.name(), shape.name() + "/surge", ops, null);
  }

  private Edit edit(ChangeKind kind, String collection, ObjectNode op) {
    String path =
        "/v1/tenants/" + shape.name() + "/" + collection + "/" + op.get("name").asString();
    return new Edit(kind, shape.name(), path, List.of(op), path);
  }

  private String place() {
    List<String> among = random.nextDouble() < AWAY_FROM_HOME ? switches : homes;
    return among.get(random.nextInt(among.size()));
  }

  private ObjectNode newChurningPort() {
    var port = new Port("vm-" + portsMade++, place());
    churning.add(port);
    return port(port.name(), "net-" + random.nextInt(subnets), port.onSwitch());
  }

  private ObjectNode port(String name, String subnet, String onSwitch) {
    ObjectNode op = op("put", "port", name).put("subnet", subnet).put("switch", onSwitch);
    op.putArray("security_groups").add(random.nextBoolean() ? "web" : "app");
    return op;
  }

  private ObjectNode movingSubnet() {
    return subnet("moving", "172.16." + moves % 256 + ".0/24", 0xff00 + moves % 256);
  }

  private ObjectNode subnet(String name, String cidr, int number6) {
    ObjectNode op =
        op("put", "subnet", name).put("network", name).put("cidr", cidr).put("router", "router");
    return dualStack ? op.put("cidr6", "fd00:%x::/64".formatted(number6)) : op;
  }

  /** Both groups may send anything; "web" is open to a range, and "app" to the members of "web". */
  private ObjectNode group(String name) {
    ObjectNode op = op("put", "security_group", name);
    var rules = op.putArray("rules");
    rules.addObject().put("direction", "egress");
    int port = 8000 + groupEdits % 1000;
    ObjectNode ingress = rules.addObject().put("direction", "ingress").put("protocol", "tcp");
    ingress.put("port_min", port).put("port_max", port);
    if (name.equals("web")) {
      ingress.put("remote_cidr", "10.0.0.0/8");
    } else {
      ingress.put("remote_group", "web");
    }
    if (dualStack) {
      rules.addObject().put("direction", "egress").put("family", "ipv6");
      ObjectNode twin = ingress.deepCopy().put("family", "ipv6");
      rules.add(twin.has("remote_cidr") ? twin.put("remote_cidr", "fd00::/16") : twin);
    }
    return op;
  }

  private ObjectNode tenantOp(String verb) {
    return Json.MAPPER
        .createObjectNode()
        .put("op", verb)
        .put("kind", "tenant")
        .put("name", shape.name());
  }

  private ObjectNode op(String verb, String kind, String name) {
    ObjectNode op = Json.MAPPER.createObjectNode().put("op", verb).put("kind", kind);
    return op.put("tenant", shape.name()).put("name", name);
  }
}
