package dev.tern.pipeline;

import dev.tern.model.IpAddress;
import dev.tern.node.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Seeded changes, as the API takes them. Names, addresses and MACs come from small pools that all
 * tenants share, so they collide and are reused often. It does not track the configuration: some of
 * its changes are refused.
 */
public final class RandomTenants {
  public static final List<String> TENANTS = List.of("red", "green", "blue");

  /** Ports at and around the ends of the ranges that rules use. */
  public static final List<Integer> SERVICE_PORTS =
      List.of(21, 22, 23, 79, 80, 443, 999, 1000, 1023, 1024, 1999, 2000, 65535);

  private static final int NETWORKS = 3;
  private static final int ROUTERS = 2;
  private static final int SUBNETS = 4;
  private static final int RANGES = 6;
  private static final int GROUPS = 4;
  private static final int PORTS = 8;

  private final Random random;
  private final List<String> switches;

  private final boolean dualStack;

  public RandomTenants(Random random, List<String> switches) {
    this(random, switches, false);
  }

  public RandomTenants(Random random, List<String> switches, boolean dualStack) {
    this.dualStack = dualStack;
    this.random = random;
    this.switches = switches;
  }

  /** The counterpart of an IPv4 address or range. A /24 becomes a /64. */
  public static String ipv6Like(String ipv4) {
    String[] parts = ipv4.split("/", 2);
    long ip = IpAddress.parse(parts[0]).low();
    int prefix = parts.length == 1 ? -1 : Integer.parseInt(parts[1]);
    return IpAddress.v6(0x2001_0db8L << 32 | (ip & ~0xffL), ip & 0xff)
        + (prefix < 0 ? "" : "/" + (prefix + (prefix < 24 ? 32 : prefix == 24 ? 40 : 96)));
  }

  /** The operations that create a whole tenant. */
  public ArrayNode newTenant(String tenant) {
    ArrayNode ops = Json.MAPPER.createArrayNode();
    ops.addObject().put("op", "put").put("kind", "tenant").put("name", tenant);
    IntStream.range(0, NETWORKS).forEach(i -> op(ops, "put", "network", tenant, "net-" + i));
    IntStream.range(0, ROUTERS).forEach(i -> putRouter(ops, tenant, i));
    for (int i = 0; i < SUBNETS; i++) {
      op(ops, "put", "subnet", tenant, "sub-" + i)
          .put("network", "net-" + i % NETWORKS)
          .put("cidr", range(i))
          .put("router", "router-" + (i < SUBNETS - 1 ? 0 : random.nextInt(ROUTERS)));
    }
    IntStream.range(0, GROUPS).forEach(i -> putGroup(ops, tenant, i));
    IntStream.range(0, PORTS).forEach(i -> putPort(ops, tenant, i));
    for (int i = 0; dualStack && i < SUBNETS; i++) {
      op(ops, "patch", "subnet", tenant, "sub-" + i)
          .put("cidr6", chance(8) ? null : ipv6Like(range(i)));
    }
    return ops;
  }

  /** One change, of one to three edits that may span tenants. */
  public ArrayNode next() {
    ArrayNode ops = Json.MAPPER.createArrayNode();
    for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
      edit(ops, pick(TENANTS));
    }
    if (dualStack && chance(8)) {
      patchSubnet(ops, pick(TENANTS))
          .put("cidr6", chance(3) ? null : ipv6Like(range(random.nextInt(RANGES))));
    }
    return ops;
  }

  /** Gives a port an IPv6 address that rules and routes may name. */
  public ArrayNode nextIp6() {
    ArrayNode ops = Json.MAPPER.createArrayNode();
    String host = host();
    patchPort(ops, pick(TENANTS), random.nextInt(PORTS))
        .put("subnet", "sub-" + host.charAt("10.0.".length()))
        .put("ip6", ipv6Like(host));
    return ops;
  }

  /** Gives a port address pairs, or a group rules by ICMP type and protocol number. */
  public ArrayNode nextForGuests() {
    ArrayNode ops = Json.MAPPER.createArrayNode();
    String tenant = pick(TENANTS);
    if (random.nextBoolean()) {
      ArrayNode pairs =
          patchPort(ops, tenant, random.nextInt(PORTS)).putArray("allowed_address_pairs");
      pairs.addObject().put("ip", pick(List.of("172.16.0.0/12", "8.8.8.0/24")));
      if (dualStack && chance(2)) {
        pairs.addObject().put("ip", pick(List.of(ipv6Like("172.16.0.0/12"), "::/0")));
      }
      return ops;
    }
    ArrayNode rules =
        op(ops, "put", "security_group", tenant, "group-" + random.nextInt(GROUPS))
            .putArray("rules");
    for (String direction : List.of("ingress", "egress")) {
      rules.addObject().put("direction", direction).put("protocol", pick(List.of(6, 17, 47)));
      rules
          .addObject()
          .put("direction", direction)
          .put("protocol", 1)
          .put("icmp_type", pick(List.of(0, 8, 8)))
          .put("icmp_code", chance(2) ? null : random.nextInt(2));
    }
    return ops;
  }

  private void edit(ArrayNode ops, String tenant) {
    int port = random.nextInt(PORTS);
    switch (random.nextInt(20)) {
      case 0, 1, 2, 3 -> putPort(ops, tenant, port);
      case 4 -> op(ops, "delete", "port", tenant, "port-" + port);
      case 5, 6 -> patchPort(ops, tenant, port).put("switch", pick(switches));
      case 7 -> patchPort(ops, tenant, port).put("enabled", random.nextBoolean());
      case 8 -> chooseGroups(patchPort(ops, tenant, port));
      case 9 -> {
        int other = random.nextInt(PORTS);
        patchPort(ops, tenant, port).put("mac", mac(other));
        patchPort(ops, tenant, other).put("mac", mac(port));
      }
      case 10, 11, 12, 13 -> putGroup(ops, tenant, random.nextInt(GROUPS));
      case 14 -> putRouter(ops, tenant, random.nextInt(ROUTERS));
      case 15 -> patchSubnet(ops, tenant).put("cidr", range(random.nextInt(RANGES)));
      case 16 -> patchSubnet(ops, tenant).put("network", "net-" + random.nextInt(NETWORKS));
      case 17 -> {
        String router = chance(4) ? null : "router-" + (chance(3) ? 1 : 0);
        patchSubnet(ops, tenant).put("router", router);
      }
      case 18 -> patchPort(ops, tenant, port).put("filtered", random.nextBoolean());
      default -> {
        ObjectNode delete = ops.addObject().put("op", "delete").put("kind", "tenant");
        delete.put("name", tenant).put("cascade", true);
        ops.addAll(newTenant(tenant));
      }
    }
  }

  private void putRouter(ArrayNode ops, String tenant, int index) {
    ArrayNode routes = op(ops, "put", "router", tenant, "router-" + index).putArray("routes");
    var destinations =
        List.of("0.0.0.0/0", "172.16.0.0/12", "172.16.1.0/24", "10.0.1.2/31", range(2));
    for (String destination : destinations) {
      if (chance(3)) {
        routes.addObject().put("destination", destination).put("nexthop", host());
      }
      if (dualStack && chance(3)) {
        routes
            .addObject()
            .put("destination", ipv6Like(destination))
            .put("nexthop", ipv6Like(host()));
      }
    }
  }

  private void putGroup(ArrayNode ops, String tenant, int index) {
    ArrayNode rules = op(ops, "put", "security_group", tenant, "group-" + index).putArray("rules");
    addRules(rules);
    if (dualStack) {
      int first = rules.size();
      addRules(rules);
      for (int i = first; i < rules.size(); i++) {
        ObjectNode rule = ((ObjectNode) rules.get(i)).put("family", "ipv6");
        if (rule.has("remote_cidr")) {
          rule.put("remote_cidr", ipv6Like(rule.get("remote_cidr").asString()));
        }
      }
    }
  }

  private void addRules(ArrayNode rules) {
    if (!chance(3)) {
      rules.addObject().put("direction", "egress");
    }
    for (int count = random.nextInt(6); count > 0; count--) {
      ObjectNode rule = rules.addObject().put("direction", chance(3) ? "egress" : "ingress");
      String protocol = pick(List.of("tcp", "udp", "icmp", ""));
      if (!protocol.isEmpty()) {
        rule.put("protocol", protocol);
      }
      if (protocol.length() == 3 && !chance(4)) {
        int one = pick(SERVICE_PORTS);
        int other = pick(SERVICE_PORTS);
        rule.put("port_min", Math.min(one, other)).put("port_max", Math.max(one, other));
      }
      switch (random.nextInt(6)) {
        case 0 -> rule.put("remote_cidr", range(random.nextInt(RANGES)));
        case 1 ->
            rule.put("remote_cidr", pick(List.of(host() + "/32", "10.0.0.0/23", "0.0.0.0/0")));
        case 2, 3, 4 -> rule.put("remote_group", "group-" + random.nextInt(GROUPS));
        default -> {}
      }
      if (chance(6)) {
        rules.add(rule.deepCopy());
      }
    }
  }

  private void putPort(ArrayNode ops, String tenant, int index) {
    ObjectNode port = op(ops, "put", "port", tenant, "port-" + index);
    port.put("subnet", "sub-" + random.nextInt(SUBNETS)).put("mac", mac(index));
    port.put("filtered", !chance(4));
    if (!chance(16)) {
      port.put("switch", pick(switches));
    }
    chooseGroups(port);
  }

  private void chooseGroups(ObjectNode port) {
    var groups = new ArrayList<>(IntStream.range(0, GROUPS).boxed().toList());
    Collections.shuffle(groups, random);
    ArrayNode chosen = port.putArray("security_groups");
    int count = chance(10) ? 0 : 1 + random.nextInt(3);
    groups.subList(0, count).forEach(group -> chosen.add("group-" + group));
  }

  private static ObjectNode patchPort(ArrayNode ops, String tenant, int index) {
    return op(ops, "patch", "port", tenant, "port-" + index);
  }

  private ObjectNode patchSubnet(ArrayNode ops, String tenant) {
    return op(ops, "patch", "subnet", tenant, "sub-" + random.nextInt(SUBNETS));
  }

  private static ObjectNode op(ArrayNode ops, String op, String kind, String tenant, String name) {
    return ops.addObject().put("op", op).put("kind", kind).put("tenant", tenant).put("name", name);
  }

  private static String range(int index) {
    return "10.0." + index + ".0/24";
  }

  private String host() {
    return "10.0." + random.nextInt(SUBNETS) + "." + (2 + random.nextInt(3));
  }

  private static String mac(int index) {
    return "52:54:00:00:00:0" + index;
  }

  private boolean chance(int oneIn) {
    return random.nextInt(oneIn) == 0;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
