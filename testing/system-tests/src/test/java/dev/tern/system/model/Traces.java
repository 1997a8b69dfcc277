package dev.tern.system.model;

import static dev.tern.system.model.Intent.text;

import dev.tern.system.model.Feature.Dialogue;
import dev.tern.system.model.Intent.Machine;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Holds {@code tern trace} to the model, for some first packets and their replies. It must name the
 * member that a balancer really chose.
 */
public final class Traces {
  static final List<String> CASES = List.of("traced", "traced a reply");

  private static final int ONE_IN = Integer.getInteger("tern.trace.one.in", 8);

  private Traces() {}

  static void compare(
      World world, Opening opening, Packet packet, Dialogue dialogue, List<Way> ways, int number) {
    if (number % ONE_IN != 0 || world.lagging()) {
      return;
    }
    Service service = dialogue.service(false);
    String query = "protocol=%s&ttl=%d".formatted(service.protocol(), packet.ttl());
    if (service.port() >= 0) {
      query += "&src_port=%d&dst_port=%d".formatted(dialogue.service(true).port(), service.port());
    }
    if (!(opening.client() instanceof Party.Guest guest)) {
      if (opening.client() instanceof Party.Outside) {
        compareFromOutside(world, packet, query, ways, service);
      }
      return;
    }
    Machine sender = guest.was();
    if (sender.address(packet.family()).isEmpty()) {
      return;
    }
    JsonNode trace = ask(world, sender, packet.from(), packet.to(), query);
    if (ways.isEmpty() && told(trace).equals("delivered") && isOnASegment(world, sender, packet)) {
      return; // A trace takes any address there to be a machine's.
    }
    // A trace sees one tenant, and does not know who has announced a shared address.
    boolean abroad =
        !ways.isEmpty()
            ? !ways.getFirst().tenant.equals(sender.tenant())
            : told(trace).equals("delivered");
    if (abroad) {
      // It only leaves, as it would for a far host.
      Packet far = packet.between(packet.from().address(), packet.family().farHost(0));
      if (Way.of(world, guest, far, Optional.empty()).isEmpty() && ways.isEmpty()) {
        demand(world, trace, List.of("dropped"));
      }
      ways.forEach(
          way ->
              demand(
                  world,
                  trace,
                  List.of(Groups.letOut(way, false, service) ? "delivered" : "dropped")));
      return;
    }
    List<Way> traced =
        ways.isEmpty() ? Way.guessed(world, guest, packet, Optional.empty(), Way.Stage.SENT) : ways;
    demand(world, trace, possible(traced, service));
    if (trace.hasNonNull("reply")
        && ways.stream().anyMatch(way -> way.promised && told(way).equals(told(trace)))) {
      Way way = ways.stream().filter(each -> each.promised).findAny().orElseThrow();
      compareReply(world, trace.get("reply"), way, dialogue);
    }
  }

  private static boolean isOnASegment(World world, Machine sender, Packet packet) {
    return world
        .intent()
        .all(sender.tenant(), "subnet")
        .filter(subnet -> subnet.has("gateway_switch"))
        .anyMatch(
            subnet ->
                Range.within(packet.to().address(), text(subnet, packet.family().field("cidr"))));
  }

  private static List<String> possible(List<Way> ways, Service service) {
    return ways.isEmpty()
        ? List.of("dropped")
        : ways.stream()
            .map(way -> Groups.allow(way, false, service) ? told(way) : "dropped")
            .toList();
  }

  private static void compareFromOutside(
      World world, Packet packet, String query, List<Way> ways, Service service) {
    String target = packet.to().address();
    Intent intent = world.intent();
    Stream<Machine> floating =
        intent
            .all("floating_ip")
            .filter(each -> text(each, "ip").equals(target))
            .flatMap(each -> intent.named(text(each, "tenant"), text(each, "port")).stream());
    Stream<Machine> routed =
        intent.tenants().stream()
            .flatMap(intent::portsOf)
            .filter(
                port -> port.subnet().has("public6") && text(port.port(), "ip6").equals(target));
    for (Machine port : Stream.concat(floating, routed).toList()) {
      String path =
          "/v1/tenants/%s/ports/%s/trace?%s&from=%s"
              .formatted(port.tenant(), port.name(), query, packet.from().address());
      demand(world, world.site().client().get(path).get("trace"), possible(ways, service));
      world.note("traced from outside");
    }
  }

  private static void compareReply(World world, JsonNode trace, Way way, Dialogue dialogue) {
    Party server = way.end();
    Packet answer =
        way.packet.answer(
            dialogue.say(true, 0).withPort(true, way.packet.body().end(false).port()));
    List<Way> back =
        Way.of(
                world,
                server,
                answer,
                Optional.of(way.sent.from().address()),
                way.balanced() ? Way.Stage.ANSWERING : Way.Stage.SENT)
            .stream()
            .filter(each -> !each.bare)
            .toList();
    Machine client = way.sender.orElseThrow();
    if (back.isEmpty() && !server.plugs(world).isEmpty()) {
      demand(world, trace, List.of("dropped"));
    } else if (!back.isEmpty()
        && way.sent.from().address().equals(client.address(way.family()))
        && back.stream().allMatch(each -> each.receiver.equals(way.sender))) {
      boolean allowed = Groups.allow(back.getFirst(), true, dialogue.service(false));
      demand(world, trace, List.of(allowed ? told(back.getFirst()) : "dropped"));
      world.note("traced a reply");
    }
  }

  public static JsonNode ask(
      World world, Machine sender, Packet.End from, Packet.End to, String query) {
    String path =
        "/v1/tenants/%s/ports/%s/trace?%s&to=%s&dst_mac=%s&src_ip=%s&src_mac=%s"
            .formatted(
                sender.tenant(),
                sender.name(),
                query,
                to.address(),
                to.mac(),
                from.address(),
                from.mac());
    return world.site().client().get(path).get("trace");
  }

  public static void demand(World world, JsonNode trace, List<String> possible) {
    if ((!possible.contains(told(trace)) && !world.health.upset())
        || text(trace, "reason").isBlank()) {
      throw world.failure(
          "mistraced: the model says %s, and the trace %s, because %s: %s"
              .formatted(
                  possible, told(trace), text(trace, "reason"), trace.findValuesAsString("text")));
    }
    world.note("traced");
  }

  private static String told(JsonNode trace) {
    return (text(trace, "verdict") + " " + text(trace, "port")).strip();
  }

  private static String told(Way way) {
    return way.answered
        ? "answered"
        : ("delivered " + way.receiver.map(Machine::name).orElse("")).strip();
  }
}
