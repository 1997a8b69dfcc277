package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.pick;

import dev.tern.system.model.Arrival;
import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.End;
import dev.tern.system.model.Party;
import dev.tern.system.model.Station;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import dev.tern.system.stacks.Site;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** A physical machine and a guest of another network, through their router's gateway switch. */
final class AttachedRouter implements Feature.Path {
  @Override
  public String name() {
    return "attached router";
  }

  @Override
  public List<String> never() {
    return Stream.concat(
            SourceNat.NOT_INSIDE.stream(),
            Stream.of("one switch", "filtered", "random changes", "handover"))
        .toList();
  }

  @Override
  public Optional<Opening> open(World world, Family family, Machine guest, Random random) {
    List<Machine> all =
        Estates.guests(world, guest.tenant())
            .filter(each -> !each.network().equals(Segments.NETWORK))
            .toList();
    Machine port = all.contains(guest) ? guest : pick(random, all);
    String machine = family.like(Segments.MACHINE);
    if (random.nextBoolean()) {
      return Optional.of(Opening.of(world, port, family, machine));
    }
    String source =
        random.nextInt(10) == 0
            ? pick(random, Estates.guests(world, port.tenant()).toList()).address(family)
            : machine;
    return Optional.of(
        new Opening(
            new Party.Neighbour(Segments.vlan(port.tenant()), Optional.empty()),
            family,
            new End(Segments.MACHINES_MAC, source),
            new End(Segments.routersMac(world), port.address(family)),
            Packet.TTL));
  }

  @Override
  public List<String> cases() {
    return List.of("a machine poses as another subnet");
  }

  @Override
  public Optional<List<Way>> lead(Way way) {
    if (way.stage == Way.Stage.ON_A_SEGMENT) {
      way.router = Estates.ROUTER;
      way.cameFrom = Segments.NETWORK;
      boolean inside =
          Routed.subnet(way, way.packet.from().address())
              .filter(subnet -> !text(subnet, "network").equals(Segments.NETWORK))
              .isPresent();
      return Optional.of(
          inside
              ? way.dropped("a machine poses as another subnet")
              : way.tag(this).onward(Way.Stage.ROUTING));
    }
    if (way.stage != Way.Stage.RESOLVING
        || !Segments.holds(way)
        || Segments.isTaken(way, way.nextHop)) {
      return Optional.empty();
    }
    if (!way.travel(Party.Neighbour.GATEWAY)
        || !way.nextHop.equals(way.family().like(Segments.MACHINE))) {
      return Optional.of(way.dropped("no machine has the address"));
    }
    way.packet = way.packet.framed(Segments.routersMac(way.world), Segments.MACHINES_MAC);
    way.stations.add(Station.MACHINE);
    way.neighbour = Optional.of(new Party.Neighbour(Segments.vlan(way.tenant), Optional.empty()));
    way.promised &= way.world.hasAgent(way.at);
    return Udp.barred(way).or(() -> Optional.of(List.of(way.tag(this))));
  }

  /** Only a few packets can wait while the agent asks for the machine. */
  @Override
  public void settle(World world) {
    for (String tenant :
        world.hasAgent(Party.Neighbour.GATEWAY) ? Estates.TENANTS : List.<String>of()) {
      Machine witness = world.intent().named(tenant, "witness").orElseThrow();
      for (Family family : world.features(Family.class).toList()) {
        Site.await(
            "the router of " + tenant + " knows the machine",
            () ->
                Witnesses.attempt(world, witness, family.like(Segments.MACHINE)).stream()
                    .anyMatch(Arrival::came));
      }
    }
  }
}
