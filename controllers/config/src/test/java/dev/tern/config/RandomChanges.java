package dev.tern.config;

import dev.tern.config.command.Change;
import dev.tern.config.command.Group;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Access;
import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A seeded source of changes of every kind over a few names, so that they collide often. About half
 * are refused. It applies each to a machine of its own, which tests may read.
 *
 * <p>Switch {@code hv-N} listens on {@code tcp:127.0.0.1:(6000+N)} and has datapath id N+1.
 */
public final class RandomChanges {
  /**
   * How large the world is.
   *
   * @param switchChurn whether switches are also deleted, registered again and given other tunnel
   *     addresses
   * @param guests whether there are migrations, address pairs, DHCP options, balancers and ways out
   */
  public record Shape(
      int switches, int tenants, int portsPerTenant, boolean switchChurn, boolean guests) {
    public static final Shape SMALL = new Shape(5, 3, 12, true);
    public static final Shape GUESTS = new Shape(5, 3, 12, true, true);

    public Shape(int switches, int tenants, int portsPerTenant, boolean switchChurn) {
      this(switches, tenants, portsPerTenant, switchChurn, false);
    }
  }

  private static final int NAMES = 3;

  private final SplittableRandom random;
  private final Shape shape;
  private final ConfigMachine machine = new ConfigMachine();

  public RandomChanges(long seed, Shape shape) {
    this.random = new SplittableRandom(seed);
    this.shape = shape;
    machine.found(1);
  }

  /** The state after all that was returned so far. Its cluster id is 1. */
  public ConfigMachine machine() {
    return machine;
  }

  /**
   * The next group, of one to {@code mostChanges} accepted changes. The first registers the
   * switches.
   */
  public Group nextGroup(int mostChanges) {
    while (true) {
      int count = machine.position().group() == 0 ? 1 : 1 + random.nextInt(mostChanges);
      Group group = replay(IntStream.range(0, count).mapToObj(_ -> propose()).toList());
      if (group != null) {
        return group;
      }
    }
  }

  /** The next change, valid or not. If valid, it is a group of its own here. */
  public Change next() {
    Change change = propose();
    replay(List.of(change));
    return change;
  }

  private Group replay(List<Change> changes) {
    return machine.replay(changes).group();
  }

  private Change propose() {
    ArrayNode ops = Json.MAPPER.createArrayNode();
    if (machine.position().group() == 0) {
      IntStream.range(0, shape.switches).forEach(index -> putSwitch(ops, index, 0));
    } else {
      do {
        step(ops, "t" + random.nextInt(shape.tenants));
      } while (chance(25));
    }
    return new Change(OperationParser.operations(ops), null);
  }

  private void step(ArrayNode ops, String tenant) {
    if (names(Kind.TENANT, "").stream().noneMatch(tenant::equals)) {
      putTenant(ops, tenant);
      return;
    }
    if (shape.guests && chance(10)) {
      balance(ops, tenant);
      return;
    }
    if (shape.guests && chance(45)) {
      serveGuests(ops, tenant);
      return;
    }
    int roll = random.nextInt(100);
    if (roll < 30) {
      putPort(ops, tenant);
    } else if (roll < 50) {
      patchPort(ops, tenant);
    } else if (roll < 58) {
      op(ops, "delete", Kind.PORT, tenant, existing(Kind.PORT, tenant));
    } else if (roll < 68) {
      putGroup(ops, tenant, fresh(Kind.SECURITY_GROUP));
    } else if (roll < 78) {
      putSubnet(
          ops,
          tenant,
          fresh(Kind.SUBNET),
          existing(Kind.NETWORK, tenant),
          existing(Kind.ROUTER, tenant));
    } else if (roll < 83) {
      putRouter(ops, tenant, fresh(Kind.ROUTER));
    } else if (roll < 85) {
      op(ops, "put", Kind.NETWORK, tenant, fresh(Kind.NETWORK));
    } else if (roll < 93) {
      deleteOrRecreate(ops, tenant);
    } else if (roll < 94) {
      op(ops, "delete", Kind.TENANT, "", tenant).put("cascade", chance(80));
      if (chance(50)) {
        putTenant(ops, tenant);
      }
    } else if (shape.switchChurn) {
      churnSwitch(ops, random.nextInt(shape.switches));
    } else {
      putPort(ops, tenant);
    }
  }

  private void balance(ArrayNode ops, String tenant) {
    String name = existing(Kind.LOAD_BALANCER, tenant);
    switch (random.nextInt(8)) {
      case 0, 1 -> {
        op(ops, "put", Kind.PORT, tenant, "address").put("subnet", "subnet-0");
        ObjectNode balancer =
            op(ops, "put", Kind.LOAD_BALANCER, tenant, fresh(Kind.LOAD_BALANCER))
                .put("port", "address");
        balancer
            .putArray("members")
            .add(existing(Kind.PORT, tenant))
            .add(existing(Kind.PORT, tenant));
        ArrayNode listeners = balancer.putArray("listeners");
        for (String protocol : List.of("tcp", "udp")) {
          listeners.addObject().put("protocol", protocol).put("port", 80 + random.nextInt(9));
        }
        if (chance(50)) {
          balancer.putObject("health_check").put("path", chance(50) ? "/up" : null);
        }
      }
      case 2 -> op(ops, "delete", Kind.LOAD_BALANCER, tenant, name);
      default ->
          op(ops, "patch", Kind.LOAD_BALANCER, tenant, name)
              .putArray(
                  pick(List.of("add_members", "remove_members", "draining_members", "found_down")))
              .add(existing(Kind.PORT, tenant));
    }
  }

  private void serveGuests(ArrayNode ops, String tenant) {
    String outside =
        names(Kind.EXTERNAL_NETWORK, "").isEmpty() || chance(10)
            ? "public-" + random.nextInt(2)
            : "public-0";
    String port = existing(Kind.PORT, tenant);
    switch (names(Kind.EXTERNAL_NETWORK, "").isEmpty() ? 0 : random.nextInt(14)) {
      case 0 -> {
        ObjectNode network =
            op(ops, "put", Kind.EXTERNAL_NETWORK, "", outside).put("cidr", "203.0.113.0/28");
        network.putArray("switches").add(existing(Kind.SWITCH, "")).add(existing(Kind.SWITCH, ""));
        network
            .put("mtu", chance(80) ? 1500 : 1400)
            .putArray("down_switches")
            .add(existing(Kind.SWITCH, ""));
        if (machine.levels().current() >= FeatureLevel.REGION && chance(50)) {
          network
              .put("cidr", "192.0.2.0/30")
              .putArray("ranges")
              .addObject()
              .put("cidr", "203.0.113.0/28");
          ArrayNode users = network.putArray("tenants");
          names(Kind.TENANT, "").stream().filter(_ -> chance(90)).forEach(users::add);
          network.set("tenants", chance(50) ? users : null);
        }
      }
      case 1, 2 ->
          op(ops, "patch", Kind.ROUTER, tenant, existing(Kind.ROUTER, tenant))
              .put("external_network", chance(90) ? outside : null);
      case 3, 4 ->
          op(ops, "put", Kind.FLOATING_IP, tenant, fresh(Kind.FLOATING_IP))
              .put("external_network", outside)
              .put("port", chance(85) ? port : null);
      case 5 -> op(ops, "delete", Kind.FLOATING_IP, tenant, existing(Kind.FLOATING_IP, tenant));
      case 6, 7 ->
          op(ops, "patch", Kind.PORT, tenant, port)
              .put("migrating_to", chance(85) ? existing(Kind.SWITCH, "") : null)
              .putObject("limits")
              .put(
                  pick(List.of("egress_kbps", "ingress_kbps", "egress_kpps")),
                  chance(50) ? Integer.valueOf(1_000_000) : null);
      case 8 -> {
        String to = existing(Kind.SWITCH, "");
        if (machine.catalog().find(new ResourceName(Kind.PORT, tenant, port)) instanceof Port saved
            && saved.migratingTo() != null) {
          to = machine.find(Kind.SWITCH, saved.migratingTo().switchKey()).name();
        }
        op(ops, "patch", Kind.PORT, tenant, port).put("switch", to);
      }
      case 9, 10 -> {
        ArrayNode pairs =
            op(ops, "patch", Kind.PORT, tenant, port)
                .put(
                    pick(List.of("hostname", "instance_id", "project_id")),
                    chance(70) ? "vm-" + random.nextInt(3) : null)
                .putArray("allowed_address_pairs");
        for (int count = random.nextInt(4); count > 0; count--) {
          ObjectNode pair =
              pairs
                  .addObject()
                  .put(
                      "ip",
                      chance(70) ? host(range()) : chance(50) ? "0.0.0.0/0" : range().toString());
          pair.put("mac", chance(30) ? "fa:16:3e:00:00:0" + random.nextInt(4) : null);
        }
      }
      case 11 ->
          op(ops, "patch", Kind.NETWORK, tenant, existing(Kind.NETWORK, tenant))
              .put("mtu", pick(List.of(1300, 1450, 8950)));
      case 12 ->
          op(ops, "patch", Kind.SUBNET, tenant, existing(Kind.SUBNET, tenant))
              .put("dhcp", chance(70))
              .put("metadata", chance(50))
              .put("dns_domain", chance(50) ? pick(List.of("a.test", "b.test")) : null)
              .put("service_ip", chance(50) ? "192.0.2.254" : null)
              .putArray("dns_servers")
              .add(host(range()));
      default -> {
        ArrayNode rules =
            op(ops, "put", Kind.SECURITY_GROUP, tenant, fresh(Kind.SECURITY_GROUP))
                .putArray("rules");
        rules
            .addObject()
            .put("direction", "egress")
            .put("protocol", pick(List.of(6, 47, 112, 253)));
        rules
            .addObject()
            .put("direction", "ingress")
            .put("protocol", "icmp")
            .put("icmp_type", pick(List.of(0, 8)))
            .put("icmp_code", chance(50) ? 0 : null);
      }
    }
  }

  private void putTenant(ArrayNode ops, String tenant) {
    op(ops, "put", Kind.TENANT, "", tenant);
    op(ops, "put", Kind.NETWORK, tenant, "network-0");
    op(ops, "put", Kind.ROUTER, tenant, "router-0");
    putSubnet(ops, tenant, "subnet-0", "network-0", "router-0");
    ArrayNode rules =
        op(ops, "put", Kind.SECURITY_GROUP, tenant, "security_group-0").putArray("rules");
    rules.addObject().put("direction", "egress");
    rules.addObject().put("direction", "ingress").put("remote_group", "security_group-0");
  }

  private void putSwitch(ArrayNode ops, int index, int site) {
    op(ops, "put", Kind.SWITCH, "", "hv-" + index)
        .put("address", "tcp:127.0.0.1:" + (6_000 + index))
        .put("datapath_id", "%016x".formatted(index + 1))
        .put("tunnel_ip", Addresses.ip(0xac100001 + (site << 16) + index));
  }

  private void churnSwitch(ArrayNode ops, int index) {
    if (chance(25)) {
      op(ops, "delete", Kind.SWITCH, "", "hv-" + index).put("cascade", chance(70));
      if (chance(60)) {
        return;
      }
    }
    putSwitch(ops, index, random.nextInt(2));
  }

  private void deleteOrRecreate(ArrayNode ops, String tenant) {
    Kind kind = pick(List.of(Kind.NETWORK, Kind.ROUTER, Kind.SUBNET, Kind.SECURITY_GROUP));
    String name = existing(kind, tenant);
    op(ops, "delete", kind, tenant, name);
    if (chance(50)) {
      switch (kind) {
        case ROUTER -> putRouter(ops, tenant, name);
        case SUBNET ->
            putSubnet(
                ops, tenant, name, existing(Kind.NETWORK, tenant), existing(Kind.ROUTER, tenant));
        case SECURITY_GROUP -> putGroup(ops, tenant, name);
        default -> op(ops, "put", kind, tenant, name);
      }
    }
  }

  private void putSubnet(ArrayNode ops, String tenant, String name, String network, String router) {
    Cidr cidr = new Cidr(range().base(), chance(85) ? 24 : 29);
    ObjectNode subnet =
        op(ops, "put", Kind.SUBNET, tenant, name)
            .put("network", network)
            .put("cidr", cidr.toString());
    if (chance(75)) {
      subnet.put("router", router);
    }
    if (chance(15)) {
      subnet.put("gateway_ip", host(cidr));
    }
  }

  private void putRouter(ArrayNode ops, String tenant, String name) {
    ArrayNode routes = op(ops, "put", Kind.ROUTER, tenant, name).putArray("routes");
    for (String destination :
        List.of("0.0.0.0/0", "192.168.0.0/16", "192.168.1.0/24", range().toString())) {
      if (chance(30)) {
        routes.addObject().put("destination", destination).put("nexthop", host(range()));
      }
    }
  }

  private void putGroup(ArrayNode ops, String tenant, String name) {
    ArrayNode rules = op(ops, "put", Kind.SECURITY_GROUP, tenant, name).putArray("rules");
    for (int count = random.nextInt(5); count > 0; count--) {
      ObjectNode rule = rules.addObject().put("direction", chance(50) ? "ingress" : "egress");
      if (chance(70)) {
        String protocol = pick(List.of("tcp", "tcp", "udp", "icmp"));
        rule.put("protocol", protocol);
        if (!protocol.equals("icmp") && chance(70)) {
          int first = pick(List.of(1, 22, 80, 1_000));
          rule.put("port_min", first).put("port_max", first + pick(List.of(0, 0, 7, 1_000)));
        }
      }
      if (chance(35)) {
        rule.put("remote_group", chance(30) ? name : existing(Kind.SECURITY_GROUP, tenant));
      } else if (chance(40)) {
        rule.put("remote_cidr", chance(20) ? "0.0.0.0/0" : range().toString());
      }
    }
  }

  private void putPort(ArrayNode ops, String tenant) {
    ObjectNode port =
        op(ops, "put", Kind.PORT, tenant, fresh(Kind.PORT))
            .put("subnet", existing(Kind.SUBNET, tenant));
    if (chance(90)) {
      port.put("switch", existing(Kind.SWITCH, ""));
      if (chance(10)) {
        port.put("ofport", 1 + random.nextInt(8));
      }
    }
    if (chance(10)) {
      port.put("ip", host(range()));
    }
    if (chance(15)) {
      port.put("mac", "fa:16:3e:00:00:0" + random.nextInt(4));
    }
    joinGroups(port, tenant).put("filtered", chance(80)).put("enabled", chance(90));
  }

  private void patchPort(ArrayNode ops, String tenant) {
    ObjectNode port = op(ops, "patch", Kind.PORT, tenant, existing(Kind.PORT, tenant));
    switch (random.nextInt(8)) {
      case 0 -> port.putNull("switch");
      case 1 -> port.put("subnet", existing(Kind.SUBNET, tenant));
      case 2 -> port.put(chance(50) ? "enabled" : "filtered", chance(70));
      case 3, 4 -> joinGroups(port, tenant);
      default -> port.put("switch", existing(Kind.SWITCH, ""));
    }
  }

  private ObjectNode joinGroups(ObjectNode port, String tenant) {
    ArrayNode groups = port.putArray("security_groups");
    names(Kind.SECURITY_GROUP, tenant).stream().filter(_ -> chance(55)).forEach(groups::add);
    return port;
  }

  private static ObjectNode op(ArrayNode ops, String verb, Kind kind, String tenant, String name) {
    ObjectNode op = ops.addObject().put("op", verb).put("kind", kind.toString()).put("name", name);
    return kind.inTenant() ? op.put("tenant", tenant) : op;
  }

  private String existing(Kind kind, String tenant) {
    List<String> names = names(kind, tenant);
    return names.isEmpty() ? fresh(kind) : pick(names);
  }

  private String fresh(Kind kind) {
    return kind + "-" + random.nextInt(kind == Kind.PORT ? shape.portsPerTenant : NAMES);
  }

  private List<String> names(Kind kind, String tenant) {
    List<String> names = new ArrayList<>();
    machine
        .catalog()
        .list(Access.OPERATOR, kind, tenant, null)
        .forEachRemaining(resource -> names.add(resource.name()));
    return names;
  }

  private Cidr range() {
    return new Cidr(0x0a000000 + (random.nextInt(5) << 8), 24);
  }

  private String host(Cidr cidr) {
    return Addresses.ip(cidr.base() + 1 + random.nextInt(6));
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  private boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }
}
