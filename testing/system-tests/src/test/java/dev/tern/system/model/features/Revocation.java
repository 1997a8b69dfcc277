package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.op;

import dev.tern.pipeline.RandomTenants;
import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The guest gets other rules for one direction or both, and so do some of its neighbours. Rules are
 * often broad, since leaks need the reverse of a revoked connection to be allowed.
 */
final class Revocation implements Feature.Upheaval {
  private static final List<String> DIRECTIONS = List.of("ingress", "egress");

  @Override
  public String name() {
    return "revocation";
  }

  @Override
  public int weight() {
    return 7;
  }

  @Override
  public void strike(World world, Machine guest, Stage stage) {
    var ops = new ArrayList<String>();
    var touched = new ArrayList<String>();
    for (Machine port : Estates.guests(world, guest.tenant()).toList()) {
      if (port.equals(guest) || world.random.nextInt(3) == 0) {
        ops.add(regroup(world, port));
        touched.add(port.label());
        if (world.random.nextInt(port.filtered() ? 12 : 2) == 0) {
          ops.add(
              op("patch", "port", port.tenant(), port.name(), "'filtered':" + !port.filtered()));
        }
      }
    }
    world.change(ops.toArray(String[]::new));
    stage.play(touched.toArray(String[]::new));
  }

  private static String regroup(World world, Machine port) {
    String changed = world.pick(DIRECTIONS);
    Stream<String> kept =
        world
            .intent()
            .get(port.tenant(), "security_group", port.name())
            .path("rules")
            .valueStream()
            .filter(rule -> !text(rule, "direction").equals(changed))
            .map(JsonNode::toString);
    return world.random.nextInt(4) == 0
        ? group(world, port.tenant(), port.name())
        : put(port.tenant(), port.name(), Stream.concat(kept, rules(world, changed)));
  }

  /** The operation that gives a guest's group new rules. */
  static String group(World world, String tenant, String name) {
    return put(tenant, name, DIRECTIONS.stream().flatMap(direction -> rules(world, direction)));
  }

  static String put(String tenant, String name, Stream<String> rules) {
    return op("put", "security_group", tenant, name, "'rules':" + rules.distinct().toList());
  }

  private static Stream<String> rules(World world, String direction) {
    return world.features(Family.class).flatMap(family -> rules(world, family, direction));
  }

  private static Stream<String> rules(World world, Family family, String direction) {
    Stream<String> conditions =
        switch (world.random.nextInt(9)) {
          case 0, 1 -> Stream.of();
          case 2, 3, 4, 5 -> Stream.of("");
          case 6 ->
              Stream.of("tcp", "udp")
                  .map(each -> ",'protocol':'%s','port_min':1,'port_max':2000".formatted(each));
          default ->
              Stream.generate(() -> protocol(world, family) + remote(world, family)).limit(3);
        };
    return conditions.map(
        each -> "{'direction':'%s','family':'%s'%s}".formatted(direction, family.name(), each));
  }

  private static String protocol(World world, Family family) {
    String name = ",'protocol':'%s'".formatted(world.pick(List.of("tcp", "udp")));
    int port = world.pick(RandomTenants.SERVICE_PORTS);
    return world.pick(
        List.of(
            "",
            "",
            name,
            name,
            name + ",'port_min':" + port,
            ",'protocol':'icmp','icmp_type':" + family.echoService().type(),
            ",'protocol':'gre'"));
  }

  private static String remote(World world, Family family) {
    String near = family instanceof Ipv6 ? PublicPrefix.HALF : "10.0.1.0/24";
    return world.pick(
        List.of(
            "",
            ",'remote_cidr':'%s'"
                .formatted(family.like(world.pick(List.of(near, "10.0.0.0/8", "192.0.0.0/2")))),
            ",'remote_group':'%s'".formatted(world.pick(Estates.GUESTS))));
  }
}
