package dev.tern.system.model.features;

import static dev.tern.system.model.Range.within;
import static dev.tern.system.model.World.pick;

import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.End;
import dev.tern.system.model.Party;
import dev.tern.system.model.Station;
import dev.tern.system.model.Trunks;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/**
 * A guest and a physical machine. What is for no port leaves the guest's switch as it is. What
 * comes for the guest's MAC and address is from the outside, unless it has a port's address.
 */
final class Machines implements Feature.Path {
  @Override
  public String name() {
    return "machine";
  }

  @Override
  public List<String> never() {
    return Stream.concat(
            SourceNat.NOT_INSIDE.stream(),
            Stream.of("one switch", "oversize", "filtered", "random changes"))
        .toList();
  }

  @Override
  public List<String> cases() {
    return List.of("a machine poses as a port", "for no port of that VLAN");
  }

  @Override
  public Optional<Opening> open(World world, Family family, Machine guest, Random random) {
    List<Machine> all =
        Estates.guests(world, guest.tenant())
            .filter(each -> each.network().equals(Segments.NETWORK))
            .toList();
    Machine port = all.contains(guest) ? guest : pick(random, all);
    String far =
        random.nextBoolean() ? family.like(Segments.MACHINE) : family.farHost(random.nextInt(250));
    if (random.nextBoolean()) {
      return Optional.of(Opening.of(port, family, new End(Segments.MACHINES_MAC, far)));
    }
    String tenant = random.nextInt(20) == 0 ? pick(random, Estates.TENANTS) : port.tenant();
    String source = random.nextInt(10) == 0 ? pick(random, all).address(family) : far;
    return Optional.of(
        new Opening(
            new Party.Neighbour(Segments.vlan(tenant), Optional.of(port)),
            family,
            new End(Segments.MACHINES_MAC, source),
            new End(port.mac(), port.address(family)),
            Packet.TTL));
  }

  @Override
  public Optional<List<Way>> lead(Way way) {
    if (way.stage == Way.Stage.SENT
        && Segments.holds(way)
        && Switched.unicast(way)
        && !Segments.isTaken(way, way.packet.to().address())) {
      way.seenOn = "";
      way.stations.add(Station.MACHINE);
      way.neighbour = Optional.of(new Party.Neighbour(Segments.vlan(way.tenant), way.sender));
      // A guest whose neighbour has another address now reaches nobody.
      way.promised &= way.packet.to().mac().equals(Segments.MACHINES_MAC);
      return Udp.barred(way).or(() -> Optional.of(List.of(way.tag(this))));
    }
    if (way.stage != Way.Stage.ON_A_SEGMENT) {
      return Optional.empty();
    }
    way.enter(Segments.tenantOn(Trunks.vlanOf(way.entry).orElseThrow()));
    way.network = Segments.NETWORK;
    way.stations.add(Station.MACHINE);
    if (Segments.isTaken(way, way.packet.from().address())) {
      return Optional.of(way.dropped("a machine poses as a port"));
    }
    if (way.packet.to().mac().equals(Segments.routersMac(way.world))) {
      return Optional.empty();
    }
    String target = way.packet.to().address();
    Optional<Machine> port =
        Switched.addressed(way)
            .filter(each -> each.places().contains(way.at))
            .filter(
                each ->
                    each.address(way.family()).equals(target)
                        || each.pairs(way.family()).stream()
                            .anyMatch(pair -> within(target, pair)));
    way.answerAt = Optional.of(way.packet.from().mac());
    way.packet = way.packet.framed(World.GATEWAY_MAC, way.packet.to().mac());
    return Optional.of(
        port.map(way.tag(this)::deliver).orElseGet(() -> way.dropped("for no port of that VLAN")));
  }
}
