package dev.tern.config;

import dev.tern.config.field.Refusal;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Operation;
import dev.tern.model.Kind;
import dev.tern.node.Json;
import java.util.List;
import java.util.SplittableRandom;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A seeded source of changes with every kind, verb and field, over two or three names of each kind.
 * So the operations of one change often meet in one resource, or in neighbours. It knows nothing of
 * the state, and now and then sets a scene in which everything refers to something.
 */
public final class DenseChanges {
  private final SplittableRandom random;
  private ArrayNode ops = Json.MAPPER.createArrayNode();
  private long count;
  private boolean providers;
  private boolean floods;

  public DenseChanges(long seed) {
    random = new SplittableRandom(seed);
  }

  /** In these, the tenants' first networks share a physical segment with their routers. */
  public static DenseChanges onProviderNetworks(long seed) {
    var changes = new DenseChanges(seed);
    changes.providers = true;
    return changes;
  }

  /** In these, networks get and lose broadcast, and ports their anti-spoofing. */
  public static DenseChanges withFloods(long seed) {
    var changes = new DenseChanges(seed);
    changes.floods = true;
    return changes;
  }

  /** The operations of the next change, which the parser has accepted. */
  public List<Operation> next() {
    while (true) {
      ops = Json.MAPPER.createArrayNode();
      if (count++ % 60 < 4) {
        setScene((int) ((count - 1) % 60));
      } else {
        String tenant = name(Kind.TENANT);
        do {
          step(chance(85) ? tenant : name(Kind.TENANT));
        } while (chance(55));
      }
      try {
        return OperationParser.operations(ops);
      } catch (Refusal _) {
        count++;
      }
    }
  }

  /** The same as JSON. */
  public ArrayNode nextAsJson() {
    var _ = next();
    return ops;
  }

  private void setScene(int part) {
    if (part == 0) {
      for (int i = 0; i < 3; i++) {
        describe(op("put", Kind.SWITCH, "", "switch" + i), i, 0);
      }
      op("put", Kind.EXTERNAL_NETWORK, "", "external_network0")
          .put("cidr", "203.0.113.0/28")
          .putArray("switches")
          .add("switch0")
          .add("switch1");
      if (providers) {
        op("put", Kind.EXTERNAL_NETWORK, "", "external_network1")
            .put("cidr", "10.0.0.0/28")
            .put("cidr6", "fd00::/64")
            .put("vlan", 7)
            .putArray("switches")
            .add("switch1")
            .add("switch2");
      }
      return;
    }
    if (part == 3) {
      pool6(op("patch", Kind.EXTERNAL_NETWORK, "", "external_network0"));
      op("patch", Kind.SUBNET, name(Kind.TENANT), "subnet0").put("cidr6", prefix());
      return;
    }
    String tenant = "tenant" + (part - 1);
    op("put", Kind.TENANT, "", tenant);
    op("delete", Kind.TENANT, "", tenant).put("cascade", true);
    op("put", Kind.TENANT, "", tenant).putNull("quota");
    for (int i = 0; i < 2; i++) {
      op("put", Kind.NETWORK, tenant, "network" + i);
      op("put", Kind.ROUTER, tenant, "router" + i).put("external_network", "external_network0");
      op("put", Kind.SUBNET, tenant, "subnet" + i)
          .put("network", "network" + i)
          .put("router", "router" + i)
          .put("cidr", "10.0." + i + ".0/28");
      fill(op("put", Kind.SECURITY_GROUP, tenant, "security_group" + i), Kind.SECURITY_GROUP, true);
      op("put", Kind.PORT, tenant, "port" + i)
          .put("subnet", "subnet0")
          .put("switch", name(Kind.SWITCH))
          .putArray("allowed_address_pairs")
          .addObject()
          .put("ip", providers ? "10.0.0." + (8 + part) : "10.0.0.9");
      if (providers) { // On one segment, the tenants must keep clear of each other.
        op("patch", Kind.PORT, tenant, "port" + i).put("ip", "10.0.0." + (2 + 2 * part + i));
      }
    }
    op("put", Kind.FLOATING_IP, tenant, "floating_ip0")
        .put("external_network", "external_network0")
        .put("port", "port0");
    if (floods) {
      op("patch", Kind.NETWORK, tenant, "network0").put("broadcast", part == 1);
      op("patch", Kind.PORT, tenant, "port0")
          .put("anti_spoofing", false)
          .put("filtered", false)
          .putArray("allowed_address_pairs");
    }
    if (providers) {
      op("patch", Kind.NETWORK, tenant, "network0").put("external_network", "external_network1");
      op("patch", Kind.SUBNET, tenant, "subnet0")
          .put("gateway_ip", "10.0.0." + part)
          .put("cidr6", pick("fd00::/64", null));
    } else if (chance(50)) {
      op("put", Kind.PORT, tenant, "port2").put("subnet", "subnet0");
      fillBalancer(op("put", Kind.LOAD_BALANCER, tenant, "load_balancer0"), true);
    }
  }

  private void step(String tenant) {
    Kind kind = chance(20) ? Kind.PORT : pick(Kind.values());
    String name = name(kind);
    int roll = random.nextInt(100);
    if (roll < 25) {
      ObjectNode delete = op("delete", kind, tenant, name);
      if (kind.cascades()) {
        delete.put("cascade", chance(kind == Kind.TENANT ? 10 : 40));
      }
    }
    if (roll >= 12) {
      boolean put = roll < 55;
      ObjectNode write = op(put ? "put" : "patch", kind, tenant, name);
      fill(write, kind, put);
      if (providers && kind == Kind.NETWORK) {
        maybe(30, () -> write.put("external_network", nameOrNull(Kind.EXTERNAL_NETWORK)));
      } else if (providers && kind == Kind.EXTERNAL_NETWORK) {
        maybe(20, () -> write.put("vlan", pick(7, 8, null)).put("physical_network", "rack"));
      }
      if (floods && kind == Kind.NETWORK) {
        maybe(70, () -> write.put("broadcast", chance(70)));
      } else if (floods && kind == Kind.PORT) {
        maybe(10, () -> write.put("anti_spoofing", true));
        maybe(
            20,
            () ->
                write
                    .put("anti_spoofing", false)
                    .put("filtered", false)
                    .putArray("allowed_address_pairs"));
      }
      maybe(10, () -> write.putObject("labels").put(pick("a", "b"), pick("x", "y", null)));
      maybe(5, () -> write.put("description", pick("", "text", null)));
      maybe(2, () -> write.put(pick("revision", "if_revision"), random.nextLong(1 + count / 3)));
    }
  }

  /** A put has the fields that it needs. */
  private void fill(ObjectNode op, Kind kind, boolean put) {
    int needed = put ? 100 : 30;
    switch (kind) {
      case SWITCH -> {
        int index = op.get("name").asString().charAt("switch".length()) - '0';
        describe(op, index, chance(30) ? 3 : 0);
        maybe(10, () -> op.put("ovsdb", "tcp:127.0.0.1:6640"));
        maybe(5, () -> op.put("adopt_from", "00000000000000aa"));
      }
      case TENANT -> maybe(10, () -> op.putObject("quota").put("ports", pick(1, 3, null)));
      case EXTERNAL_NETWORK -> {
        maybe(
            needed,
            () -> op.put("cidr", pick("203.0.113.0/28", "203.0.113.0/28", "198.51.100.0/28")));
        maybe(needed, () -> names(op, "switches", Kind.SWITCH));
        maybe(40, () -> names(op, "down_switches", Kind.SWITCH));
        maybe(10, () -> op.put("pool", pick("203.0.113.8/29", null)));
        maybe(10, () -> op.put("mtu", 1400));
        maybe(10, () -> pool6(op));
        maybe(20, () -> names(op, "tenants", Kind.TENANT));
        maybe(30, () -> op.putNull("tenants"));
        maybe(
            20,
            () ->
                op.putArray("ranges")
                    .addObject()
                    .put("cidr", pick("203.0.113.0/28", "192.0.2.0/29")));
      }
      case NETWORK -> maybe(30, () -> op.put("mtu", pick(1200, 1300, 8950, null)));
      case ROUTER -> {
        maybe(70, () -> op.put("external_network", nameOrNull(Kind.EXTERNAL_NETWORK)));
        maybe(10, () -> op.put("external_ip", outside()));
        maybe(
            20,
            () ->
                op.putArray("routes")
                    .addObject()
                    .put("destination", "0.0.0.0/0")
                    .put("nexthop", inside()));
      }
      case SUBNET -> {
        maybe(needed, () -> op.put("network", name(Kind.NETWORK)));
        maybe(
            needed,
            () -> op.put("cidr", "10.0." + random.nextInt(4) + pick(".0/28", ".0/29", ".8/29")));
        maybe(60, () -> op.put("router", nameOrNull(Kind.ROUTER)));
        maybe(5, () -> op.put("gateway_ip", inside()));
        maybe(15, () -> op.put("cidr6", chance(80) ? prefix() : null));
        maybe(10, () -> op.put("dhcp", chance(50)).putArray("dns_servers").add(inside()));
        maybe(
            10, () -> op.put("metadata", chance(50)).put("dns_domain", pick("a.test", "B.test.")));
        maybe(5, () -> op.put("service_ip", pick("192.0.2.254", inside())));
      }
      case SECURITY_GROUP -> {
        maybe(needed, () -> rules(op.putArray("rules"), 6));
        maybe(put ? 0 : 60, () -> rules(op.putArray("add_rules"), 3));
        maybe(put ? 0 : 50, () -> rules(op.putArray("remove_rules"), 3));
      }
      case PORT -> fillPort(op, needed);
      case LOAD_BALANCER -> fillBalancer(op, put);
      case FLOATING_IP -> {
        maybe(needed, () -> op.put("external_network", name(Kind.EXTERNAL_NETWORK)));
        maybe(70, () -> op.put("port", nameOrNull(Kind.PORT)));
        maybe(20, () -> op.put("ip", outside()));
      }
    }
  }

  private void fillBalancer(ObjectNode op, boolean put) {
    maybe(put ? 100 : 10, () -> op.put("port", pick("port2", "port2", name(Kind.PORT))));
    maybe(
        put ? 90 : 20,
        () -> op.putArray("members").add("port0").add(pick("port1", name(Kind.PORT))));
    maybe(
        put ? 90 : 20,
        () ->
            op.putArray("listeners")
                .addObject()
                .put("protocol", pick("tcp", "tcp", "udp"))
                .put("port", pick(80, 81))
                .put("target_port", pick(80, 8080, null)));
    maybe(
        30,
        () ->
            op.putObject("health_check")
                .put("protocol", pick("tcp", "http", null))
                .put("port", pick(80, null))
                .put("path", pick("/up", null)));
    maybe(
        put ? 0 : 70,
        () ->
            names(
                op,
                pick("add_members", "remove_members", "found_down", "draining_members"),
                Kind.PORT));
  }

  private void fillPort(ObjectNode op, int needed) {
    maybe(needed, () -> op.put("subnet", name(Kind.SUBNET)));
    maybe(45, () -> op.put("switch", nameOrNull(Kind.SWITCH)));
    maybe(25, () -> op.put("migrating_to", nameOrNull(Kind.SWITCH)));
    maybe(3, () -> op.put("migrated_from", nameOrNull(Kind.SWITCH)));
    maybe(10, () -> op.put("ip", inside()));
    maybe(3, () -> op.put("ip6", "2001:db8:0:1::" + random.nextInt(4)));
    maybe(5, () -> op.put("mac", "fa:16:3e:00:00:0" + random.nextInt(2)));
    maybe(5, () -> op.put("ofport", 1 + random.nextInt(3)));
    maybe(5, () -> op.put("iface_id", "id" + random.nextInt(3)));
    maybe(
        10,
        () ->
            op.putObject("limits")
                .put(pick("egress_kbps", "ingress_kbps", "egress_kpps"), pick(8, 100, null)));
    maybe(10, () -> op.put(pick("hostname", "instance_id", "project_id"), pick("web", "Db")));
    maybe(25, () -> names(op, "security_groups", Kind.SECURITY_GROUP));
    maybe(15, () -> op.put(pick("enabled", "filtered", "locked"), chance(50)));
    maybe(
        needed / 2,
        () ->
            op.putArray("allowed_address_pairs")
                .addObject()
                .put("ip", pick("10.0.0.9", "10.0.0.9", "0.0.0.0/0")));
  }

  private void describe(ObjectNode op, int index, int other) {
    op.put("address", "tcp:127.0.0.1:" + (6_000 + index))
        .put("datapath_id", "%016x".formatted(1 + index + pick(0, other)))
        .put("tunnel_ip", "172.16.0." + (1 + index + pick(0, other)));
  }

  /** From so few that they repeat, also in other spellings. */
  private void rules(ArrayNode rules, int bound) {
    for (int left = random.nextInt(bound); left > 0; left--) {
      ObjectNode rule = rules.addObject().put("direction", "ingress");
      switch (random.nextInt(6)) {
        case 0 -> rule.put("remote_group", name(Kind.SECURITY_GROUP));
        case 1 -> rule.put("protocol", "tcp").put("port_min", 22);
        case 2 -> rule.put("protocol", "tcp").put("port_min", 22).put("port_max", 22);
        case 3 -> rule.put("protocol", "icmp").put("icmp_type", 8);
        case 4 -> maybe(10, () -> rule.put("family", "ipv6"));
        default -> {}
      }
    }
  }

  private void names(ObjectNode op, String field, Kind kind) {
    ArrayNode names = op.putArray(field);
    do {
      names.add(name(kind));
    } while (chance(50));
  }

  private ObjectNode op(String verb, Kind kind, String tenant, String name) {
    ObjectNode op = ops.addObject().put("op", verb).put("kind", kind.toString()).put("name", name);
    return kind.inTenant() ? op.put("tenant", tenant) : op;
  }

  private String name(Kind kind) {
    int number =
        kind == Kind.EXTERNAL_NETWORK
            ? pick(0, 0, 0, 1)
            : random.nextInt(kind == Kind.SWITCH || kind == Kind.PORT ? 3 : 2);
    return kind.toString() + number;
  }

  private String nameOrNull(Kind kind) {
    return chance(85) ? name(kind) : null;
  }

  private String inside() {
    return "10.0." + pick(0, 0, 1) + "." + (1 + random.nextInt(6));
  }

  private String prefix() {
    return pick("auto", "auto", "2001:db8:0:1::/64", "fd00::/64");
  }

  private void pool6(ObjectNode network) {
    network.put("cidr6", "2001:db8::/64").put("pool6", pick("2001:db8::/62", "2001:db8::/63"));
  }

  private String outside() {
    return "203.0.113." + (1 + random.nextInt(14));
  }

  private void maybe(int percent, Runnable write) {
    if (chance(percent)) {
      write.run();
    }
  }

  @SafeVarargs
  private <T> T pick(T... options) {
    return options[random.nextInt(options.length)];
  }

  private boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }
}
