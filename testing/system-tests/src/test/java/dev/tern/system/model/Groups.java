package dev.tern.system.model;

import static dev.tern.system.model.Intent.text;

import dev.tern.system.model.Intent.Machine;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Security groups. Each end is judged by what its own switch believes. */
public final class Groups {
  static final List<String> CASES =
      List.of(
          "unfiltered",
          "no egress rule",
          "no ingress rule",
          "overlapping rules",
          "allowed only with icmp_type",
          "allowed only with port_min",
          "allowed only with remote_cidr",
          "allowed only with remote_group");

  private Groups() {}

  /** Whether both ends allow a packet, as the opener's or else as a reply, for that service. */
  public static boolean allow(Way way, boolean reply, Service service) {
    return letOut(way, reply, service) && letIn(way, reply, service);
  }

  static boolean letOut(Way way, boolean reply, Service service) {
    Intent view = way.world.view(way.entry.switchName());
    String remote = way.sent.to().address();
    Service seen = way.sentAs.filter(_ -> reply == way.draw.isEmpty()).orElse(service);
    return way.sender.stream()
        .allMatch(port -> passes(way, view, port, !reply, seen, way.seenOn, remote));
  }

  static boolean letIn(Way way, boolean reply, Service service) {
    String remote = way.packet.body().peer(way.packet);
    Service seen = way.receivedAs.filter(_ -> reply == way.draw.isEmpty()).orElse(service);
    return way.receiver.stream()
        .allMatch(port -> passes(way, way.view(), port, reply, seen, way.cameFrom, remote));
  }

  /** Whether the receiver lets in all that comes from the packet's own source. */
  static boolean letInAnything(Way way) {
    var any = new Service("", -1);
    return way.receiver.stream()
        .allMatch(
            port ->
                passes(
                    way, way.view(), port, false, any, way.cameFrom, way.packet.from().address()));
  }

  private static boolean passes(
      Way way,
      Intent view,
      Machine port,
      boolean egress,
      Service service,
      String network,
      String remote) {
    // Neither an address pair nor an outside address is in any group.
    Optional<Machine> member = view.owner(way.family(), port.tenant(), network, remote);
    return (port.filtered()
            && !egress
            && way.drewItself()
            && member.filter(Machine::isFront).isPresent())
        || passes(way.world, way.family(), view, port, egress, service, remote, member);
  }

  /** Whether one port's groups allow a first packet, whose other end may be a member's. */
  public static boolean passes(
      World world,
      Family family,
      Intent view,
      Machine port,
      boolean egress,
      Service service,
      String remote,
      Optional<Machine> member) {
    if (!port.filtered()) {
      world.note("unfiltered");
      return true;
    }
    String direction = egress ? "egress" : "ingress";
    List<String> groups = member.map(Machine::groups).orElse(List.of());
    List<JsonNode> allowing =
        rules(view, port)
            .filter(rule -> family.covers(rule) && text(rule, "direction").equals(direction))
            .filter(rule -> names(rule, service))
            .filter(r -> !r.has("remote_cidr") || Range.within(remote, text(r, "remote_cidr")))
            .filter(r -> !r.has("remote_group") || groups.contains(text(r, "remote_group")))
            .toList();
    if (allowing.size() == 1) {
      Stream.of("icmp_type", "port_min", "remote_cidr", "remote_group")
          .filter(allowing.getFirst()::has)
          .forEach(field -> world.note("allowed only with " + field));
    } else {
      world.note(allowing.isEmpty() ? "no " + direction + " rule" : "overlapping rules");
    }
    return !allowing.isEmpty();
  }

  private static boolean names(JsonNode rule, Service service) {
    return (!rule.has("protocol") || text(rule, "protocol").equals(service.protocol()))
        && rule.path("icmp_type").asInt(service.type()) == service.type()
        && rule.path("icmp_code").asInt(service.code()) == service.code()
        && service.port() >= rule.path("port_min").asInt(service.port())
        && service.port() <= rule.path("port_max").asInt(service.port());
  }

  public static Stream<JsonNode> rules(Intent view, Machine port) {
    return port.groups().stream()
        .map(group -> view.get(port.tenant(), "security_group", group))
        .flatMap(group -> group.path("rules").valueStream());
  }
}
