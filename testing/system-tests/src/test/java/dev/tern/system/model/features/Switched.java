package dev.tern.system.model.features;

import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** Within a network a frame goes to the port that has its address now, or else by its MAC. */
final class Switched implements Feature.Path {
  @Override
  public String name() {
    return "switched";
  }

  @Override
  public List<String> never() {
    return Stream.concat(SourceNat.NOT_INSIDE.stream(), Stream.of("oversize")).toList();
  }

  @Override
  public List<String> cases() {
    return List.of("broadcast", "stale MAC", "unknown MAC", "dead next hop", "no such port");
  }

  @Override
  public Optional<Opening> open(World world, Family family, Machine guest, Random random) {
    return Estates.call(
        world, family, guest, random, other -> other.network().equals(guest.network()));
  }

  @Override
  public Optional<List<Way>> lead(Way way) {
    if (way.stage == Way.Stage.RESOLVING) {
      String none =
          way.nextHop.equals(way.packet.to().address()) ? "no such port" : "dead next hop";
      return Optional.of(
          owner(way, way.nextHop).map(way::deliver).orElseGet(() -> way.dropped(none)));
    }
    if (way.stage != Way.Stage.SENT) {
      return Optional.empty();
    }
    if (!unicast(way)) {
      return Optional.of(way.dropped("broadcast"));
    }
    Optional<Machine> owner = owner(way, way.packet.to().address());
    if (owner.isPresent() && !owner.equals(addressed(way))) {
      way.world.note("stale MAC");
    }
    return Optional.of(
        owner
            .or(() -> addressed(way))
            .map(way.tag(this)::deliver)
            .orElseGet(() -> way.dropped("unknown MAC")));
  }

  static boolean unicast(Way way) {
    return HexFormat.fromHexDigits(way.packet.to().mac(), 0, 2) % 2 == 0;
  }

  static Optional<Machine> owner(Way way, String address) {
    return way.view().owner(way.family(), way.tenant, way.network, address);
  }

  static Optional<Machine> addressed(Way way) {
    return way.view()
        .live(way.tenant, way.network)
        .filter(port -> port.mac().equals(way.packet.to().mac()))
        .findAny();
  }
}
