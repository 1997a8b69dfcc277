package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.Range.within;
import static dev.tern.system.model.World.op;
import static dev.tern.system.model.World.pick;

import dev.tern.pipeline.RandomTenants;
import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Station;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * IPv6's way out. A subnet whose prefix is from the external network's pool is reached at its own
 * addresses. In each estate, {@code c} keeps a private one.
 */
final class PublicPrefix implements Feature.Path {
  /** These two stand for their IPv6 counterparts. */
  static final String POOL = "10.1.0.0/16";

  static final String HALF = "10.1.0.0/22";

  /** There are few, so that each soon passes to another tenant. */
  private static final int PREFIXES = 7;

  /** Those of an estate that are public. */
  private final List<String> subnets;

  PublicPrefix(String... subnets) {
    this.subnets = List.of(subnets);
  }

  /** A subnet gets another prefix, and its ports follow. */
  static final class Change implements Upheaval {
    @Override
    public String name() {
      return "another prefix";
    }

    @Override
    public void strike(World world, Machine guest, Stage stage) {
      give(world, guest.tenant(), world.pick(world.feature(PublicPrefix.class).subnets));
      stage.play(Estates.guests(world, guest.tenant()).map(Machine::label).toArray(String[]::new));
    }
  }

  @Override
  public String name() {
    return "public prefix";
  }

  @Override
  public List<String> never() {
    return subnets.contains("a") ? List.of("IPv4") : List.of("IPv4", "handover");
  }

  @Override
  public List<String> cases() {
    return List.of("a private prefix never leaves");
  }

  @Override
  public void furnish(World world) {
    give(world, Witnesses.TENANT, "c");
    for (String tenant : Estates.TENANTS) {
      subnets.forEach(subnet -> give(world, tenant, subnet));
    }
  }

  /** While a gateway may lag, no prefix passes to another tenant. */
  private static void give(World world, String tenant, String subnet) {
    int first = world.lagging() ? PREFIXES * (1 + Estates.TENANTS.indexOf(tenant)) : 0;
    List<String> taken = world.intent().all("subnet").map(each -> text(each, "cidr6")).toList();
    String prefix =
        world.pick(
            IntStream.range(first, first + PREFIXES)
                .mapToObj(n -> RandomTenants.ipv6Like("10.1.%d.0/24".formatted(n)))
                .filter(each -> !taken.contains(each))
                .toList());
    world.change(op("patch", "subnet", tenant, subnet, "'cidr6':'%s'".formatted(prefix)));
  }

  static boolean isFromThePool(String address) {
    return within(address, RandomTenants.ipv6Like(POOL));
  }

  @Override
  public Optional<Opening> open(World world, Family family, Machine guest, Random random) {
    List<Machine> all = Estates.guests(world, guest.tenant()).toList();
    Machine port = isFromThePool(guest.address(family)) ? guest : pick(random, all);
    String far = family.farHost(random.nextInt(250));
    String from = random.nextInt(20) == 0 ? pick(random, all).address(family) : far;
    return Optional.of(
        random.nextBoolean()
            ? Opening.of(world, port, family, far)
            : ExternalNetwork.call(family, from, port.address(family)));
  }

  @Override
  public Optional<List<Way>> lead(Way way) {
    if (!(way.family() instanceof Ipv6)) {
      return Optional.empty();
    }
    return switch (way.stage) {
      case LEAVING -> Optional.of(leave(way));
      case ENTERING -> Optional.of(enter(way));
      default -> Optional.empty();
    };
  }

  private List<Way> leave(Way way) {
    String source = way.packet.from().address();
    Optional<JsonNode> subnet = Routed.subnet(way, source).filter(_ -> isFromThePool(source));
    if (subnet.isEmpty()) {
      return way.dropped("a private prefix never leaves");
    }
    way.stations.add(station(way, owner(way, subnet.get(), source)));
    return way.tag(this).onward(Way.Stage.LEFT);
  }

  /** The subnet of the packet's destination, if the switch that has the packet is its gateway. */
  static Optional<JsonNode> served(Way way) {
    String target = way.packet.to().address();
    return way.view()
        .all("subnet")
        .filter(each -> isFromThePool(target) && within(target, text(each, "cidr6")))
        .filter(each -> SourceNat.serves(way, text(each, "tenant"), text(each, "router")))
        .findAny();
  }

  private List<Way> enter(Way way) {
    String target = way.packet.to().address();
    Optional<JsonNode> subnet = served(way);
    Optional<Machine> port = subnet.flatMap(each -> owner(way, each, target));
    if (port.isEmpty()) {
      return way.dropped("no port has the public address");
    }
    way.enter(port.get().tenant());
    way.router = text(subnet.get(), "router");
    way.cameFrom = "";
    if (Routed.subnet(way, way.packet.from().address()).isPresent()
        && !way.packet.body().isError()) {
      return way.dropped("forged source");
    }
    way.stations.add(station(way, port));
    return Routed.hop(way.tag(this), target);
  }

  private static Optional<Machine> owner(Way way, JsonNode subnet, String address) {
    return way.view().owner(way.family(), text(subnet, "tenant"), text(subnet, "network"), address);
  }

  /** It goes by the router's outside address, whose MAC it has. */
  private static Station station(Way way, Optional<Machine> port) {
    String outer = text(way.view().get(way.tenant, "router", way.router), "external_ip");
    return new Station(
        outer, outer + " for " + port.map(Machine::identity), way.at, Station.Kind.ENTRANCE, false);
  }
}
