package dev.tern.system.model.features;

import static dev.tern.system.model.World.any;
import static dev.tern.system.model.World.pick;

import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.World;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** Who calls a balancer: its own tenant at its address, or anybody by way of the gateway. */
record Fronts(String name, boolean inside, List<String> alongWith) implements Feature.Path {
  static final Fronts INSIDE =
      new Fronts("balancer", true, List.of("switched", "routed", "appliance", "shared address"));
  static final Fronts OUTSIDE =
      new Fronts(
          "public balancer",
          false,
          List.of("floating IP", "public prefix", "hairpin", "source NAT"));

  @Override
  public List<String> never() {
    return Stream.concat(
            Stream.of("ping", "portless", "random changes"),
            SourceNat.NOT_INSIDE.stream().filter(_ -> inside))
        .toList();
  }

  @Override
  public List<String> cases() {
    return alongWith.stream().map(other -> name + " and " + other).toList();
  }

  @Override
  public Optional<Opening> open(World world, Family family, Machine guest, Random random) {
    boolean serves = random.nextBoolean() && Pools.NETWORKS.contains(guest.network());
    String network = serves ? guest.network() : pick(random, Pools.NETWORKS);
    String other = inside ? guest.tenant() : pick(random, Estates.TENANTS);
    Machine client = serves ? pick(random, Estates.guests(world, other).toList()) : guest;
    return world
        .intent()
        .named(serves ? guest.tenant() : other, Pools.front(network))
        .flatMap(
            front ->
                inside
                    ? Optional.of(fromInside(world, family, client, front, random))
                    : fromOutside(world, family, client, front, random));
  }

  private static Opening fromInside(
      World world, Family family, Machine client, Machine front, Random random) {
    Opening own = Opening.of(world, client, family, front.address(family));
    return any(random, client.pairs(family).stream())
        .filter(_ -> !client.network().equals(front.network()) && random.nextBoolean())
        .map(pair -> own.from(pair.contains("/") ? Appliance.hostBehind(family, random) : pair))
        .orElse(own);
  }

  private static Optional<Opening> fromOutside(
      World world, Family family, Machine client, Machine front, Random random) {
    Stream<String> addresses =
        family instanceof Ipv6
            ? Stream.of(front.address(family))
            : FloatingIp.addresses(world, front);
    return addresses
        .findAny()
        .map(
            address ->
                random.nextBoolean()
                    ? Opening.of(world, client, family, address)
                    : ExternalNetwork.call(family, family.farHost(random.nextInt(250)), address));
  }
}
