package dev.tern.system.model.features;

import static dev.tern.system.model.Range.within;

import dev.tern.system.model.Arrival;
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
    if (within(way.packet.to().address(), ExternalNetwork.RANGE)) {
      return Optional.of(way.dropped("nobody outside has the address"));
    }

    way.measure(ExternalNetwork.mtu(way.at));
    String source = way.family().mac(ExternalNetwork.OUTSIDE_MACS, way.packet.from().address());
    way.packet = way.packet.framed(source, ExternalNetwork.NEXT_HOPS_MAC);
    return Optional.of(List.of(way));
  }

  /** Only a few packets can wait while the agent asks for the next hop. */
  @Override
  public void settle(World world) {
    String gateway = world.feature(ExternalNetwork.class).gateway();
    String far = world.feature(Ipv4.class).farHost(0);
    Site.await(
        gateway + " knows its next hop",
        () ->
            Witnesses.attempt(world, Witnesses.on(world, gateway), far).stream()
                .anyMatch(Arrival::came));
  }
}
