package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.any;
import static dev.tern.system.model.World.op;

import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet.End;
import dev.tern.system.model.Range;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import tools.jackson.databind.JsonNode;

/**
 * A port with a range among its pairs. A frame for its MAC stays with it, whoever has the address.
 * Each estate has one, with hosts behind it that a static route leads to.
 */
final class Appliance implements Feature.Path {
  static final String PORT = "b2";

  private static final String BEHIND = "172.16.0.0/12";

  @Override
  public String name() {
    return "appliance";
  }

  @Override
  public List<String> cases() {
    return List.of("through an appliance");
  }

  @Override
  public void settle(World world) {
    for (String tenant : Estates.TENANTS) {
      Machine port = world.intent().named(tenant, PORT).orElseThrow();
      String ip = text(port.port(), "ip");
      String ip6 = text(port.port(), "ip6");
      String behind6 = world.feature(Ipv6.class).like(BEHIND);
      JsonNode router = world.intent().get(tenant, "router", Estates.ROUTER);
      if (port.port().path("allowed_address_pairs").isEmpty()
          || !router.findValuesAsString("nexthop").containsAll(List.of(ip, ip6))) {
        world.change(
            op(
                "patch",
                "port",
                tenant,
                PORT,
                "'allowed_address_pairs':[{'ip':'%s'},{'ip':'%s'}]".formatted(BEHIND, behind6)),
            op(
                "patch",
                "router",
                tenant,
                Estates.ROUTER,
                "'routes':[{'destination':'%s','nexthop':'%s'},{'destination':'%s','nexthop':'%s'}]"
                    .formatted(BEHIND, ip, behind6, ip6)));
      }
    }
  }

  @Override
  public Optional<Opening> open(World world, Family family, Machine guest, Random random) {
    Machine appliance = world.intent().named(guest.tenant(), PORT).orElseThrow();
    Machine other =
        guest.equals(appliance)
            ? any(random, Estates.guests(world, guest.tenant()).filter(each -> !each.equals(guest)))
                .orElseThrow()
            : guest;
    String behind = hostBehind(family, random);
    boolean neighbours = other.network().equals(appliance.network());
    return switch (random.nextInt(6)) {
      case 0, 1 ->
          Optional.of(Opening.of(world, appliance, family, other.address(family)).from(behind));
      case 2 ->
          Optional.of(
              Opening.of(world, appliance, family, family.farHost(random.nextInt(250)))
                  .from(behind));
      case 3 ->
          any(random, FloatingIp.addresses(world, other).filter(family::has))
              .map(ip -> Opening.of(world, appliance, family, ip).from(behind));
      default ->
          Optional.of(
              Opening.of(
                  other,
                  family,
                  new End(neighbours ? appliance.mac() : World.GATEWAY_MAC, behind)));
    };
  }

  static String hostBehind(Family family, Random random) {
    return family.like("172.16.1." + (1 + random.nextInt(200)));
  }

  @Override
  public Optional<List<Way>> lead(Way way) {
    Machine sender = way.sender.orElse(null);
    if (way.stage == Way.Stage.RESOLVING && !way.nextHop.equals(way.packet.to().address())) {
      way.tag(this);
    }
    if (sender != null
        && forwards(sender)
        && !way.sent.from().address().equals(sender.address(way.family()))) {
      way.tag(this);
    }
    if (way.stage != Way.Stage.SENT) {
      return Optional.empty();
    }
    return Switched.addressed(way)
        .filter(Appliance::forwards)
        .map(
            port -> {
              if (Switched.owner(way, way.packet.to().address())
                  .filter(owner -> !owner.equals(port))
                  .isPresent()) {
                way.world.note("through an appliance");
              }
              boolean own = way.packet.to().address().equals(port.address(way.family()));
              return way.tag(own ? way.world.feature(Switched.class) : this).deliver(port);
            });
  }

  private static boolean forwards(Machine port) {
    return !port.pairs().stream().allMatch(Range::single);
  }
}
