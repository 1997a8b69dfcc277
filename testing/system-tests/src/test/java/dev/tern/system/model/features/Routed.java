package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.Range.within;

import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet.End;
import dev.tern.system.model.Range;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Routers. The longest prefix wins, and a subnet beats a static route of the same length. The way
 * out comes last.
 */
final class Routed implements Feature.Path {
  @Override
  public String name() {
    return "routed";
  }

  @Override
  public List<String> never() {
    return SourceNat.NOT_INSIDE;
  }

  @Override
  public List<String> cases() {
    return List.of("TTL ran out", "gateway ping", "static route", "no route");
  }

  @Override
  public Optional<Opening> open(World world, Family family, Machine guest, Random random) {
    if (random.nextInt(8) == 0) {
      return Optional.of(
          Opening.of(guest, family, new End(World.GATEWAY_MAC, family.gateway(guest.subnet()))));
    }
    return Estates.call(
        world, family, guest, random, other -> !other.network().equals(guest.network()));
  }

  @Override
  public Optional<List<Way>> lead(Way way) {
    if (way.stage == Way.Stage.SENT && way.packet.to().mac().equals(World.GATEWAY_MAC)) {
      way.router = text(way.sender.orElseThrow().subnet(), "router");
      return Optional.of(
          way.router.isEmpty() ? way.dropped("no router") : way.onward(Way.Stage.ROUTING));
    }
    return way.stage == Way.Stage.ROUTING ? Optional.of(route(way)) : Optional.empty();
  }

  private List<Way> route(Way way) {
    String target = way.packet.to().address();
    if (subnets(way).anyMatch(subnet -> way.family().gateway(subnet).equals(target))) {
      return Ping.answerAtTheGateway(way);
    }
    int attached =
        subnet(way, target).map(each -> Range.prefix(way.field(each, "cidr"))).orElse(-1);
    JsonNode router = way.view().get(way.tenant, "router", way.router);
    Optional<String> nextHop =
        router
            .path("routes")
            .valueStream()
            .filter(route -> within(target, text(route, "destination")))
            .filter(route -> Range.prefix(text(route, "destination")) > attached)
            .max(Comparator.comparingInt(route -> Range.prefix(text(route, "destination"))))
            .map(route -> text(route, "nexthop"));
    nextHop.ifPresent(_ -> way.world.note("static route"));
    if (nextHop.isPresent() || attached >= 0) {
      return hop(way.translated() ? way : way.tag(this), nextHop.orElse(target));
    }
    if (way.translated() || !router.hasNonNull("external_network")) {
      return way.dropped("no route");
    }
    if (!age(way)) {
      return List.of();
    }
    way.seenOn = "";
    return SourceNat.toTheGateway(way, router);
  }

  /** Takes a packet from its router to whoever has the address on one of the router's subnets. */
  static List<Way> hop(Way way, String nextHop) {
    if (!age(way)) {
      return List.of();
    }
    Optional<JsonNode> subnet = subnet(way, nextHop);
    if (subnet.isEmpty()) {
      return way.dropped("dead next hop");
    }
    way.nextHop = nextHop;
    way.network = text(subnet.get(), "network");
    int mtu = way.view().mtu(way.tenant, way.network);
    if (way.translated() || mtu < way.view().mtu(way.tenant, way.cameFrom)) {
      way.measure(mtu);
    }
    if (!way.translated()) {
      way.seenOn = way.network;
    }
    way.packet = way.packet.framed(World.GATEWAY_MAC, way.packet.to().mac());
    return way.onward(Way.Stage.RESOLVING);
  }

  private static boolean age(Way way) {
    if (way.packet.ttl() <= 1) {
      way.world.note("TTL ran out");
      return false;
    }
    way.packet = way.packet.withTtl(way.packet.ttl() - 1);
    return true;
  }

  private static Stream<JsonNode> subnets(Way way) {
    return way.view()
        .all(way.tenant, "subnet")
        .filter(each -> text(each, "router").equals(way.router));
  }

  /** The router's subnet that has the address. */
  static Optional<JsonNode> subnet(Way way, String address) {
    return subnets(way).filter(each -> within(address, way.field(each, "cidr"))).findAny();
  }
}
