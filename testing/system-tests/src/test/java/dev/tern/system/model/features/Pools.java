package dev.tern.system.model.features;

import static dev.tern.system.model.World.op;

import dev.tern.pipeline.RandomTenants;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The estates' balancers, and what befalls them. Networks {@code a} and {@code b} each have an
 * address with a floating IP, which two balancers share: a pool, and a port forward. Their target
 * ports are those that guests also call directly.
 */
final class Pools implements Feature.Upheaval {
  static final List<String> NETWORKS = List.of("a", "b");

  private static final String KIND = "load_balancer";
  private static final int HOST = 50;

  /** So many of the ports that guests call are the pool's. Nothing listens at the last. */
  private static final int POOLED = 8;

  static String front(String network) {
    return "front-" + network;
  }

  private static String pool(String network) {
    return "pool-" + network;
  }

  @Override
  public String name() {
    return "balancer changes";
  }

  @Override
  public int weight() {
    return 5;
  }

  @Override
  public void furnish(World world) {
    for (String tenant : Estates.TENANTS) {
      for (String network : NETWORKS) {
        String fields =
            "'subnet':'%s','ip':'%s',%s"
                .formatted(network, Estates.host(network, HOST), groups(world));
        world.change(op("put", "port", tenant, front(network), fields));
        put(world, tenant, network);
      }
    }
  }

  private static String groups(World world) {
    return "'security_groups':['%s']".formatted(world.pick(Estates.GUESTS));
  }

  private static List<String> candidates(String network) {
    return Estates.GUESTS.stream().filter(name -> name.startsWith(network)).toList();
  }

  /** Gives the pool all its members, and each listener any target port. */
  static void put(World world, String tenant, String network) {
    var targets = new ArrayList<>(RandomTenants.SERVICE_PORTS);
    Collections.shuffle(targets, world.random);
    List<String> all = candidates(network);
    world.change(
        op(
            "put",
            KIND,
            tenant,
            pool(network),
            fields(network, IntStream.range(0, POOLED), targets, all)),
        op(
            "put",
            KIND,
            tenant,
            "forward-" + network,
            fields(
                network,
                IntStream.range(POOLED, targets.size() - 1),
                targets,
                List.of(world.pick(all)))));
  }

  private static String fields(
      String network, IntStream ports, List<Integer> targets, List<String> members) {
    List<String> listeners =
        ports
            .mapToObj(
                i ->
                    "'port':%d,'target_port':%d"
                        .formatted(RandomTenants.SERVICE_PORTS.get(i), targets.get(i)))
            .flatMap(
                numbers ->
                    Stream.of("tcp", "udp")
                        .map(each -> "{'protocol':'%s',%s}".formatted(each, numbers)))
            .toList();
    return "'port':'%s','listeners':%s,'members':['%s']"
        .formatted(front(network), listeners, String.join("','", members));
  }

  @Override
  public void strike(World world, Machine guest, Stage stage) {
    String tenant = guest.tenant();
    String network = NETWORKS.contains(guest.network()) ? guest.network() : world.pick(NETWORKS);
    String[] touched = Estates.guests(world, tenant).map(Machine::label).toArray(String[]::new);
    switch (world.random.nextInt(12)) {
      case 0 -> put(world, tenant, network);
      case 1 -> world.change(op("patch", "port", tenant, front(network), groups(world)));
      case 2 -> {
        world.change(op("delete", KIND, tenant, pool(network), ""));
        stage.play(touched);
        put(world, tenant, network);
      }
      case 3 -> {
        world.change(op("patch", "port", tenant, front(network), "'enabled':false"));
        stage.play(touched);
        world.change(op("patch", "port", tenant, front(network), "'enabled':true"));
      }
      case 4, 5, 6 -> drain(world, tenant, network);
      default -> toggle(world, tenant, network);
    }
    stage.play(touched);
  }

  /** A port joins the pool or leaves it. One that is out is the likelier to be picked. */
  private static void toggle(World world, String tenant, String network) {
    List<String> members = members(world, tenant, network);
    String first = world.pick(candidates(network));
    String name = members.contains(first) ? world.pick(candidates(network)) : first;
    String fields =
        "'%s_members':['%s']".formatted(members.contains(name) ? "remove" : "add", name);
    world.change(op("patch", KIND, tenant, pool(network), fields));
  }

  /** Each member drains or not, so at times all do. */
  private static void drain(World world, String tenant, String network) {
    List<String> names =
        members(world, tenant, network).stream()
            .filter(_ -> world.random.nextInt(5) < 2)
            .map(name -> "'" + name + "'")
            .toList();
    world.change(op("patch", KIND, tenant, pool(network), "'draining_members':" + names));
  }

  private static List<String> members(World world, String tenant, String network) {
    return Intent.texts(world.intent().get(tenant, KIND, pool(network)).path("members"));
  }
}
