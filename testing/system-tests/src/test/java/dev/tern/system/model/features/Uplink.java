package dev.tern.system.model.features;

import static dev.tern.system.model.Range.within;

import dev.tern.system.model.Arrival;
import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import dev.tern.system.stacks.Site;
import java.util.List;
import java.util.Optional;

/** What has left its router, and is for no address of this gateway, goes to the physical router. */
final class Uplink implements Feature {

  @Override
  public String name() {
    return "uplink";
  }

  @Override
  public Optional<List<Way>> lead(Way way) {
    if (way.stage != Way.Stage.LEFT) {
      return Optional.empty();
    }
    way.measure(ExternalNetwork.mtu(way.at));
    String target = way.packet.to().address();
    if (within(target, way.family().like(ExternalNetwork.RANGE))
        || PublicPrefix.isFromThePool(target)) {
      return Optional.of(way.dropped("nobody outside has the address"));
    }

    String source =
        way.world
            .feature(Ipv4.class)
            .mac(ExternalNetwork.OUTSIDE_MACS, way.stations.getLast().name());
    way.packet = way.packet.framed(source, ExternalNetwork.NEXT_HOPS_MAC);
    return Optional.of(List.of(way));
  }

  /** Only a few packets can wait while the agent asks for the next hop. */
  @Override
  public void settle(World world) {
    String gateway = world.feature(ExternalNetwork.class).gateway();
    for (String far : world.features(Family.class).map(family -> family.farHost(0)).toList()) {
      Site.await(
          gateway + " knows its next hop",
          () ->
              Witnesses.attempt(world, Witnesses.on(world, gateway), far).stream()
                  .anyMatch(Arrival::came));
    }
  }
}
