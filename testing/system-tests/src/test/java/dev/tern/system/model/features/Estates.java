package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.any;
import static dev.tern.system.model.World.op;

import dev.tern.pipeline.RandomTenants;
import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Two tenants with the same addresses, which keep their shape so that every path is always there to
 * draw. Each has one router and three networks, of which {@code b} has a smaller MTU. A guest is on
 * the network that its name starts with, and has a security group of its own name.
 */
final class Estates implements Feature {
  static final List<String> TENANTS = List.of("east", "west");
  static final List<String> GUESTS = List.of("a1", "a2", "a3", "b1", "b2", "c1");
  static final String ROUTER = "r";

  private static final List<String> NETWORKS = List.of("a", "b", "c");
  private static final int NARROW_MTU = 1300;

  /** There are few, so that each soon passes to another port. */
  private static final int HOSTS = 4;

  @Override
  public String name() {
    return "estates";
  }

  @Override
  public void furnish(World world) {
    for (String tenant : TENANTS) {
      var ops = new ArrayList<>(networks(tenant));
      world.features(Segments.class).forEach(_ -> ops.add(Segments.join(tenant)));
      ops.add(
          op("put", "security_group", tenant, Witnesses.GROUP, "'rules':[" + Witnesses.RULE + "]"));
      for (String name : GUESTS) {
        ops.add(Revocation.group(world, tenant, name));
        String ip = host(name.substring(0, 1), 1 + name.charAt(1) - '0');
        ops.add(guest(world, tenant, name, ip));
        // An allocated one differs from cluster to cluster, and so would a balancer's choice.
        ops.add(op("patch", "port", tenant, name, "'ip6':'" + RandomTenants.ipv6Like(ip) + "'"));
      }
      ops.add(Witnesses.port(tenant, "witness", world.pick(world.switches()), Witnesses.HOST));
      world.change(ops.toArray(String[]::new));
    }
  }

  /** The operations that create such a tenant, with no ports. */
  static List<String> networks(String tenant) {
    var ops = new ArrayList<String>();
    ops.add("{'op':'put','kind':'tenant','name':'%s'}".formatted(tenant));
    ops.add(op("put", "router", tenant, ROUTER, ""));
    for (String name : NETWORKS) {
      ops.add(op("put", "network", tenant, name, name.equals("b") ? "'mtu':" + NARROW_MTU : ""));
      String fields =
          "'network':'%s','router':'%s','cidr':'%s/24','cidr6':'%s'"
              .formatted(
                  name, ROUTER, host(name, 0), RandomTenants.ipv6Like(host(name, 0) + "/24"));
      ops.add(op("put", "subnet", tenant, name, fields));
    }
    return ops;
  }

  static String host(String network, int number) {
    return "10.0.%d.%d".formatted(1 + NETWORKS.indexOf(network), number);
  }

  /** The operation that creates a guest, on any switch. */
  static String guest(World world, String tenant, String name, String ip) {
    String fields =
        "'subnet':'%s','ip':'%s','security_groups':['%s','%s'],'limits':%s,'switch':'%s','filtered':%s"
            .formatted(
                name.charAt(0),
                ip,
                name,
                Witnesses.GROUP,
                name.endsWith("1") ? "{'egress_kpps':1000}" : "null", // Never reached.
                world.pick(world.switches()),
                world.random.nextInt(6) > 0);
    return op("put", "port", tenant, name, fields);
  }

  static String freeAddress(World world, Machine guest) {
    List<String> taken =
        world.intent().all(guest.tenant(), "port").map(port -> text(port, "ip")).toList();
    return world.pick(
        IntStream.range(2, 2 + HOSTS)
            .mapToObj(number -> host(guest.network(), number))
            .filter(ip -> !taken.contains(ip))
            .toList());
  }

  static Stream<Machine> guests(World world) {
    return TENANTS.stream().flatMap(tenant -> guests(world, tenant));
  }

  static Stream<Machine> guests(World world, String tenant) {
    return world.intent().machinesOf(tenant).stream().filter(port -> GUESTS.contains(port.name()));
  }

  /** The guest and a neighbour, either of which calls the other. */
  static Optional<Opening> call(
      World world, Family family, Machine guest, Random random, Predicate<Machine> neighbour) {
    return any(
            random,
            guests(world, guest.tenant()).filter(neighbour).filter(each -> !each.equals(guest)))
        .map(
            other ->
                random.nextBoolean()
                    ? Opening.of(world, guest, family, other.address(family))
                    : Opening.of(world, other, family, guest.address(family)));
  }
}
