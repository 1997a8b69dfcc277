package dev.tern.system.packets;

import static dev.tern.system.packets.Intent.text;

import dev.tern.system.packets.Intent.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The packet model's part for source NAT, floating IPs, migration and shared addresses. Like {@link
 * Reachability}, it goes by the manual alone. It knows tenants with one router, and no appliances.
 */
final class Journeys {
  static final String EXTERNAL = "203.0.113.0/24";
  private static final String INSIDE = "10.0.0.0/16";

  /**
   * A port or an outside address, on the switch that tracks its connections.
   *
   * @param masquerades whether it is a router's address, which takes in nothing but replies
   */
  record Station(String name, String switchName, boolean masquerades) {}

  /**
   * Where a packet is led, whatever the groups say. An end with no port is outside.
   *
   * @param stations in pairs. The two of a pair vouch for each other
   * @param promised false for a copy, which a port that stands by may get
   */
  record Journey(
      Optional<Machine> sender,
      Datagram sent,
      Optional<Machine> receiver,
      Datagram arriving,
      List<Station> stations,
      boolean promised) {
    boolean translated() {
      return sender.isEmpty() || receiver.isEmpty() || stations.size() > 2;
    }
  }

  private final Reachability groups = new Reachability(_ -> {});
  private final Intent intent;
  private final Map<String, String> running;
  private final Map<String, String> announcers;

  /**
   * @param running the switch on which each guest runs, by its label
   * @param announcers the label of the port that last announced each tenant's shared address
   */
  Journeys(Intent intent, Map<String, String> running, Map<String, String> announcers) {
    this.intent = intent;
    this.running = running;
    this.announcers = announcers;
    groups.use(intent);
  }

  Intent intent() {
    return intent;
  }

  /**
   * @param asked the inside address for which a router's address may take this packet as a reply
   */
  List<Journey> of(Optional<Machine> sender, Datagram packet, Optional<String> asked) {
    if (sender.isEmpty()) {
      return entering(sender, packet, packet, List.of(), asked);
    }
    Machine port = sender.get();
    String source = packet.from().ip();
    if (!source.equals(port.ip()) && !shares(port, source)) {
      return List.of();
    }
    List<Station> start = List.of(station(port));
    if (Reachability.within(packet.to().ip(), INSIDE)) {
      return delivered(port.tenant(), sender, packet, packet, start);
    }
    JsonNode router = router(port.tenant());
    if (!router.hasNonNull("external_network")) {
      return List.of();
    }
    Optional<JsonNode> floating =
        intent
            .all(port.tenant(), "floating_ip")
            .filter(each -> text(each, "port").equals(port.name()) && source.equals(port.ip()))
            .findAny();
    String outer = floating.map(each -> text(each, "ip")).orElse(text(router, "external_ip"));
    Datagram left = packet.between(outer, packet.to().ip());
    var stations = with(start, gateway(router, outer, source, floating.isEmpty()));
    return Reachability.within(packet.to().ip(), EXTERNAL)
        ? entering(sender, packet, left, stations, asked)
        : List.of(new Journey(sender, packet, Optional.empty(), left, stations, true));
  }

  private List<Journey> entering(
      Optional<Machine> sender,
      Datagram sent,
      Datagram outer,
      List<Station> before,
      Optional<String> asked) {
    String target = outer.to().ip();
    for (JsonNode owner : intent.resources()) {
      String tenant = text(owner, "tenant");
      boolean floats =
          text(owner, "kind").equals("floating_ip") && text(owner, "ip").equals(target);
      Optional<Machine> port =
          floats
              ? intent.named(tenant, text(owner, "port"))
              : asked
                  .filter(_ -> text(owner, "external_ip").equals(target))
                  .flatMap(ip -> holders(tenant, ip).findFirst());
      if (port.isPresent() && router(tenant).hasNonNull("external_network")) {
        String inner = floats ? port.get().ip() : asked.orElseThrow();
        Station entrance = gateway(router(tenant), target, inner, !floats);
        return delivered(
            tenant, sender, sent, outer.between(outer.from().ip(), inner), with(before, entrance));
      }
    }
    return List.of();
  }

  private List<Journey> delivered(
      String tenant,
      Optional<Machine> sender,
      Datagram sent,
      Datagram arriving,
      List<Station> before) {
    String ip = arriving.to().ip();
    return holders(tenant, ip)
        .map(
            port ->
                new Journey(
                    sender,
                    sent,
                    Optional.of(port),
                    arriving,
                    with(before, station(port)),
                    has(port, ip) && !before.equals(List.of(station(port)))))
        .toList();
  }

  /** Whether the sender's groups let it out, as its connection's opener or else as a reply. */
  boolean leaves(Journey journey, boolean reply) {
    Optional<Machine> remote = member(journey, journey.receiver, journey.sent.to());
    return journey.sender.stream()
        .allMatch(port -> groups.passes(port, true, reply, journey.sent, remote));
  }

  boolean enters(Journey journey, boolean reply) {
    Optional<Machine> remote = member(journey, journey.sender, journey.arriving.from());
    return journey.receiver.stream()
        .allMatch(port -> groups.passes(port, false, reply, journey.arriving, remote));
  }

  boolean allowed(Journey journey, boolean reply) {
    return leaves(journey, reply) && enters(journey, reply);
  }

  /** Neither a shared address nor an outside one is in any group. */
  private static Optional<Machine> member(
      Journey journey, Optional<Machine> port, Datagram.End seenAs) {
    return port.filter(each -> !journey.translated() && each.ip().equals(seenAs.ip()));
  }

  /** Whether packets for the address are promised to the port. */
  boolean has(Machine port, String ip) {
    return port.ip().equals(ip)
        || (shares(port, ip) && port.label().equals(announcers.get(port.tenant())));
  }

  static boolean shares(Machine port, String ip) {
    return port.ranges().stream().anyMatch(pair -> pair.replace("/32", "").equals(ip));
  }

  Stream<Machine> holders(String tenant, String ip) {
    return intent.machines().stream()
        .filter(port -> port.tenant().equals(tenant))
        .filter(port -> port.ip().equals(ip) || shares(port, ip));
  }

  String switchOf(Machine port) {
    return running.get(port.label());
  }

  boolean arriving(Station station) {
    return intent
        .labelled(station.name)
        .filter(port -> !port.switchName().equals(station.switchName))
        .isPresent();
  }

  private JsonNode router(String tenant) {
    return intent.all(tenant, "router").findAny().orElseThrow();
  }

  private Station station(Machine port) {
    return new Station(port.label(), switchOf(port), false);
  }

  /** To an inside address whose ports have changed, it is another station. */
  private Station gateway(JsonNode router, String outer, String inner, boolean masquerades) {
    String name =
        outer + " for " + holders(text(router, "tenant"), inner).map(Machine::label).toList();
    return new Station(name, text(router, "gateway_switch"), masquerades);
  }

  private static List<Station> with(List<Station> before, Station next) {
    var all = new ArrayList<>(before);
    all.add(next);
    return all;
  }
}
