package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;

import dev.tern.system.model.Draw;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Service;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Where a balancer leads. A packet for a listener goes to one member's target port, from its
 * client's address, and the answer comes from the listener. A member that draws itself sees the
 * balancer's address as its client.
 */
final class Balancer implements Feature {
  /** A listener and a member, as the switch that has the packet knows them. */
  private record Link(
      String balancer, Machine front, Service listener, Machine member, Service target) {}

  private static final Map<Intent, Map<String, List<Link>>> LINKS = new WeakHashMap<>();

  @Override
  public String name() {
    return "balancing";
  }

  @Override
  public List<String> cases() {
    return List.of(
        "nobody listens",
        "drew itself",
        "a former member's answer",
        "kept by its pin",
        "kept while draining",
        "drawn alike",
        "drawn anew");
  }

  @Override
  public Optional<List<Way>> lead(Way way) {
    if (way.stage == Way.Stage.SENT && !way.balanced()) {
      way.fromATarget = answering(way).findAny().isPresent();
    }
    return switch (way.stage) {
      case BALANCING -> Optional.of(choose(way));
      case ANSWERING -> Optional.of(answer(way));
      default -> Optional.empty();
    };
  }

  private static Stream<Link> links(Way way) {
    return LINKS
        .computeIfAbsent(way.view(), _ -> new HashMap<>())
        .computeIfAbsent(way.tenant + way.family(), _ -> readLinks(way).toList())
        .stream();
  }

  private static Stream<Link> readLinks(Way way) {
    return way.view()
        .all(way.tenant, "load_balancer")
        .flatMap(
            each ->
                each.path("listeners")
                    .valueStream()
                    .flatMap(listener -> links(way, each, listener)));
  }

  private static Stream<Link> links(Way way, JsonNode balancer, JsonNode listener) {
    Machine front = way.view().named(way.tenant, text(balancer, "port")).orElseThrow();
    var outer = new Service(text(listener, "protocol"), listener.get("port").asInt());
    var inner = new Service(outer.protocol(), listener.path("target_port").asInt(outer.port()));
    return way.view()
        .members(way.family(), balancer)
        .filter(_ -> front.enabled())
        .map(member -> new Link(text(balancer, "name"), front, outer, member, inner));
  }

  private static Stream<Link> called(Way way) {
    Service listener = way.packet.body().end(false);
    return links(way)
        .filter(link -> link.listener.equals(listener))
        .filter(link -> link.front.network().equals(way.network))
        .filter(link -> link.front.address(way.family()).equals(way.packet.to().address()));
  }

  private static Stream<Link> answering(Way way) {
    return links(way)
        .filter(link -> link.target.equals(way.packet.body().end(true)))
        .filter(link -> link.member.label().equals(way.sender.orElseThrow().label()));
  }

  private static List<Way> choose(Way way) {
    var ways = new ArrayList<Way>();
    boolean allLeadOn = true;
    for (Link link : called(way).toList()) {
      Way drawn = way.fork();
      drawn.balance(link.listener);
      drawn.draw =
          Optional.of(
              new Draw(
                  way.family(),
                  way.tenant,
                  link.balancer,
                  way.packet.from().address(),
                  link.member.name()));
      List<Way> onward =
          drawn.deliver(link.member).stream()
              .filter(each -> each.receiver.isPresent())
              .filter(each -> arrives(each, link) || way.packet.body().isError())
              .toList();
      allLeadOn &= onward.stream().anyMatch(each -> arrives(each, link));
      for (Way each : onward) {
        each.promised &= arrives(each, link);
        translate(each, link);
      }
      ways.addAll(onward);
    }
    for (Way each : ways) {
      each.promised &= allLeadOn;
    }
    return ways.isEmpty() ? way.dropped("nobody listens") : ways;
  }

  /** The member's own switch must know the target too. An error needs only its connection there. */
  private static boolean arrives(Way way, Link link) {
    return links(way)
        .filter(known -> known.target.equals(link.target))
        .anyMatch(known -> known.member.label().equals(way.receiver.orElseThrow().label()));
  }

  private static void translate(Way way, Link link) {
    Packet packet = way.packet;
    String member = link.member.address(way.family());
    boolean itself = packet.from().address().equals(member);
    if (itself) {
      way.world.note("drew itself");
    }
    way.receivedAs = Optional.of(link.target);
    way.answerAt =
        way.answerAt.or(() -> Optional.of(itself ? link.front.mac() : packet.from().mac()));
    way.packet =
        packet
            .with(packet.body().withPort(false, link.target.port()))
            .between((itself ? packet.to() : packet.from()).address(), member);
    finish(way);
  }

  private static List<Way> answer(Way way) {
    Way bare = way.fork();
    bare.bare = true;
    bare.promised = false;
    List<Way> ways =
        answering(way)
            .filter(link -> link.member.address(way.family()).equals(way.packet.from().address()))
            .findAny()
            .map(link -> answer(way, link))
            .orElseGet(() -> measuredOnly(way));
    ways.forEach(Balancer::finish);
    return Stream.concat(ways.stream(), bare.onward(Way.Stage.SENT).stream()).toList();
  }

  private static List<Way> answer(Way way, Link link) {
    Packet packet = way.packet;
    String front = link.front.address(way.family());
    boolean itself = packet.to().address().equals(front);
    way.balance(link.target);
    way.receivedAs = Optional.of(link.listener);
    way.packet =
        packet
            .with(packet.body().withPort(true, link.listener.port()))
            .between(front, (itself ? packet.from() : packet.to()).address());
    return way.onward(Way.Stage.SENT);
  }

  private static List<Way> measuredOnly(Way way) {
    way.balance(way.packet.body().end(true));
    return way.onward(Way.Stage.SENT).stream()
        .filter(each -> !each.translated())
        .flatMap(each -> each.dropped("a former member's answer").stream())
        .toList();
  }

  private static void finish(Way way) {
    if (way.receiver.isPresent()) {
      way.packet = way.packet.framed(World.GATEWAY_MAC, way.packet.to().mac());
    }
    way.tagOnly(way.translated() ? Fronts.OUTSIDE : Fronts.INSIDE);
  }
}
