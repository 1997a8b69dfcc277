package dev.tern.system.model.features;

import static dev.tern.system.model.World.any;
import static dev.tern.system.model.World.pick;

import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/**
 * A guest calls an outside address of its own gateway: another tenant's, a neighbour's or its own.
 */
final class Hairpin implements Feature.Path {
  @Override
  public String name() {
    return "hairpin";
  }

  @Override
  public Optional<Opening> open(World world, Family family, Machine guest, Random random) {
    Machine other = pick(random, Estates.guests(world).toList());
    if (family instanceof Ipv6) {
      boolean calls = random.nextBoolean();
      return any(
              random, Estates.guests(world).filter(each -> !each.tenant().equals(guest.tenant())))
          .map(
              each ->
                  Opening.of(
                      world, calls ? guest : each, family, (calls ? each : guest).address(family)));
    }
    boolean called =
        random.nextBoolean() && FloatingIp.addresses(world, guest).findAny().isPresent();
    Stream<String> targets =
        called
            ? FloatingIp.addresses(world, guest)
            : ExternalNetwork.outsideAddresses(world.intent()).stream();
    return any(random, targets).map(ip -> Opening.of(world, called ? other : guest, family, ip));
  }

  @Override
  public Optional<List<Way>> lead(Way way) {
    return way.stage == Way.Stage.LEFT
            && (ExternalNetwork.outsideAddresses(way.view()).contains(way.packet.to().address())
                || PublicPrefix.served(way).isPresent())
        ? Optional.of(way.tag(this).onward(Way.Stage.ENTERING))
        : Optional.empty();
  }
}
