package dev.tern.system.packets;

import static dev.tern.system.packets.Intent.text;

import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.system.packets.Intent.Machine;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Where a packet should end, from the API's documented meaning alone. It shares no code with the
 * compiler and knows nothing of tables or tunnels. It names each case that it meets, so that a test
 * can tell which it has covered.
 */
final class Reachability {
  static final String GATEWAY_MAC = "02:74:72:00:00:00";

  /**
   * @param certain false where the API's meaning permits the packet, but does not promise it
   */
  record Arrival(Machine at, Datagram packet, boolean certain) {
    Arrival(Machine at, Datagram packet) {
      this(at, packet, true);
    }
  }

  /** What becomes of a packet that has found its receiver. */
  private interface Carrier {
    Optional<Arrival> carry(Machine sender, Machine receiver, Datagram packet, String how);
  }

  private static final int ECHO_REQUEST = 8;

  private final Memories memories = new Memories();
  private final Consumer<String> cases;
  private Intent intent = new Intent(List.of(), List.of());

  Reachability(Consumer<String> cases) {
    this.cases = cases;
  }

  void use(Intent latest) {
    intent = latest;
    memories.keepFor(latest);
  }

  void forgetConnections(String switchName) {
    memories.forgetOn(switchName);
  }

  /** Whether either end's switch knows the connection that began with this packet. */
  boolean remembers(Machine client, Machine server, Datagram first) {
    return memories.sure(client, first) || memories.sure(server, first);
  }

  Optional<Arrival> send(Machine sender, Datagram packet) {
    return send(sender, packet, this::carry);
  }

  /** The one port that an odd packet may reach, if any. It need not, and it teaches nothing. */
  Optional<Machine> mayReach(Machine sender, Datagram syn, Oddity oddity) {
    Carrier ifAnyRuleFits =
        (_, receiver, packet, _) ->
            Optional.of(new Arrival(receiver, packet, false))
                .filter(
                    _ ->
                        !receiver.filtered()
                            || rules(receiver).anyMatch(rule -> fits(rule, oddity)));
    return send(sender, syn, ifAnyRuleFits).filter(_ -> oddity.ipv4()).map(Arrival::at);
  }

  private static boolean fits(JsonNode rule, Oddity oddity) {
    return !rule.has("protocol")
        || (oddity == Oddity.GRE && text(rule, "protocol").equals("gre"))
        || (oddity.tcp() && text(rule, "protocol").equals("tcp"));
  }

  private Optional<Arrival> send(Machine sender, Datagram packet, Carrier carrier) {
    if (!sender.enabled()) {
      return dropped("from a disabled port");
    } else if (!packet.from().mac().equals(sender.mac())) {
      return dropped("spoofed MAC");
    } else if (!packet.from().ip().equals(sender.ip())
        && sender.ranges().stream().noneMatch(range -> within(packet.from().ip(), range))) {
      return dropped(packet.kind() == Kind.ARP_REQUEST ? "spoofed ARP" : "spoofed IP");
    } else if (packet.kind() == Kind.ARP_REPLY) {
      return dropped("unasked ARP reply");
    } else if (packet.kind() == Kind.ARP_REQUEST) {
      return resolve(sender, packet);
    } else if (packet.to().mac().equals(GATEWAY_MAC)) {
      return route(sender, packet, carrier);
    }
    boolean unicast = Integer.parseInt(packet.to().mac().substring(0, 2), 16) % 2 == 0;
    Optional<Machine> addressed =
        live(sender, sender.network())
            .filter(port -> port.mac().equals(packet.to().mac()))
            .findAny();
    Optional<Machine> owner =
        owner(sender, sender.network(), packet.to().ip()).filter(_ -> unicast);
    boolean appliance = addressed.filter(port -> !port.ranges().isEmpty()).isPresent();
    if (owner.isPresent() && !owner.equals(addressed)) {
      cases.accept(appliance ? "through an appliance" : "stale MAC");
    }
    return owner
        .filter(_ -> !appliance)
        .or(() -> addressed)
        .map(
            receiver ->
                carrier.carry(
                    sender,
                    receiver,
                    new Datagram(
                        packet.kind(),
                        packet.from(),
                        packet.to().withMac(receiver.mac()),
                        packet.ttl()),
                    "switched"))
        .orElseGet(
            () ->
                dropped(
                    packet.to().mac().equals(Datagram.BROADCAST) ? "broadcast" : "unknown MAC"));
  }

  private Optional<Arrival> resolve(Machine sender, Datagram request) {
    String ip = request.to().ip();
    boolean gateway =
        intent
            .all(sender.tenant(), "subnet")
            .filter(subnet -> text(subnet, "network").equals(sender.network()))
            .anyMatch(
                subnet -> subnet.hasNonNull("router") && text(subnet, "gateway_ip").equals(ip));
    Optional<String> mac =
        gateway ? Optional.of(GATEWAY_MAC) : owner(sender, sender.network(), ip).map(Machine::mac);
    cases.accept(
        gateway ? "ARP for a gateway" : mac.isEmpty() ? "ARP for nobody" : "ARP for a port");
    return mac.map(found -> new Datagram(Kind.ARP_REPLY, new End(found, ip, 0), request.from(), 0))
        .map(reply -> new Arrival(sender, reply));
  }

  private Optional<Arrival> route(Machine sender, Datagram packet, Carrier carrier) {
    String router = text(sender.subnet(), "router");
    if (router.isEmpty()) {
      return dropped("no router");
    }
    List<JsonNode> subnets =
        intent
            .all(sender.tenant(), "subnet")
            .filter(s -> text(s, "router").equals(router))
            .toList();
    String target = packet.to().ip();
    if (subnets.stream().anyMatch(subnet -> text(subnet, "gateway_ip").equals(target))) {
      if (packet.kind() != Kind.PING || !passes(sender, true, false, packet, Optional.empty())) {
        return dropped("not answered by the gateway");
      }
      cases.accept("gateway ping");
      return Optional.of(new Arrival(sender, packet.reply()));
    }
    if (packet.ttl() <= 1) {
      return dropped("TTL ran out");
    }
    int attached = holder(subnets, target).map(subnet -> length(text(subnet, "cidr"))).orElse(-1);
    Optional<String> nexthop =
        intent
            .get(sender.tenant(), "router", router)
            .path("routes")
            .valueStream()
            .filter(route -> within(target, text(route, "destination")))
            .filter(route -> length(text(route, "destination")) > attached)
            .max(Comparator.comparingInt(route -> length(text(route, "destination"))))
            .map(route -> text(route, "nexthop"));
    String ip = nexthop.orElse(target);
    Machine receiver =
        holder(subnets, ip)
            .flatMap(subnet -> owner(sender, text(subnet, "network"), ip))
            .orElse(null);
    if (receiver == null) {
      return dropped(nexthop.isPresent() ? "dead next hop" : "no route or no such port");
    }
    End from = packet.from().withMac(GATEWAY_MAC);
    var routed =
        new Datagram(packet.kind(), from, packet.to().withMac(receiver.mac()), packet.ttl() - 1);
    return carrier.carry(sender, receiver, routed, nexthop.isPresent() ? "static route" : "routed");
  }

  private Optional<Arrival> carry(Machine sender, Machine receiver, Datagram packet, String how) {
    if (receiver.equals(sender)) {
      return dropped("back to its sender");
    }
    // An address pair is in no security group.
    Optional<Machine> member =
        Optional.of(sender).filter(_ -> packet.from().ip().equals(sender.ip()));
    Datagram first = new Datagram(packet.kind(), packet.to(), packet.from(), 0);
    Optional<String> sendersPeer = memories.peer(sender, first);
    Optional<String> receiversPeer = memories.peer(receiver, first);
    boolean reply = sendersPeer.isPresent() || receiversPeer.isPresent();
    if ((reply && !packet.to().ip().equals(receiver.ip()))
        || sendersPeer.filter(peer -> !peer.equals(receiver.identity())).isPresent()
        || receiversPeer.filter(peer -> !peer.equals(sender.identity())).isPresent()) {
      // An address has left its port. What one end remembers no longer counts for the other.
      cases.accept("a predecessor's connection");
      return Optional.of(new Arrival(receiver, packet, false))
          .filter(_ -> passes(receiver, false, receiversPeer.isPresent(), packet, member));
    }
    boolean answer = packet.kind() == Kind.PONG || packet.kind() == Kind.SYN_ACK;
    if (answer
        && ((sender.filtered() && sendersPeer.isEmpty())
            || (receiver.filtered() && receiversPeer.isEmpty()))) {
      return dropped("answer to nothing");
    }
    Optional<Machine> addressee = owner(sender, receiver.network(), packet.to().ip());
    boolean leaves = passes(sender, true, reply, packet, addressee);
    if (leaves && !reply && !answer) {
      memories.sent(sender, packet, receiver);
    }
    if (!leaves || !passes(receiver, false, reply, packet, member)) {
      if (reply && !remembers(receiver, sender, first)) {
        // Neither end is sure who opened it, so it may still pass if the sender could have.
        return Optional.of(new Arrival(receiver, packet, false))
            .filter(_ -> passes(sender, true, false, packet, addressee))
            .filter(_ -> passes(receiver, false, false, packet, member));
      }
      boolean known = reply || remembers(sender, receiver, packet);
      return dropped(known ? "revoked connection" : leaves ? "no ingress rule" : "no egress rule");
    }
    if (!answer || receiversPeer.isPresent()) {
      memories.received(receiver, reply ? first : packet, sender);
    }
    if (reply) {
      cases.accept(
          sendersPeer.isEmpty()
              ? "reply that only the client remembers"
              : receiversPeer.isEmpty() ? "reply that only the server remembers" : "reply");
    }
    boolean together = sender.switchName().equals(receiver.switchName());
    cases.accept(how + (together ? " on one switch" : " between switches"));
    return Optional.of(new Arrival(receiver, packet));
  }

  /** Whether a port's security groups let a packet out or in. A reply is judged as its opener. */
  boolean passes(
      Machine port, boolean out, boolean reply, Datagram packet, Optional<Machine> remote) {
    if (!port.filtered()) {
      cases.accept("unfiltered");
      return true;
    }
    String protocol = packet.kind().protocol;
    String direction = out != reply ? "egress" : "ingress";
    String remoteIp = (out ? packet.to() : packet.from()).ip();
    int service = (reply ? packet.from() : packet.to()).port();
    List<JsonNode> allowing =
        rules(port)
            .filter(rule -> text(rule, "direction").equals(direction))
            .filter(rule -> !rule.has("protocol") || text(rule, "protocol").equals(protocol))
            .filter(rule -> rule.path("icmp_type").asInt(ECHO_REQUEST) == ECHO_REQUEST)
            .filter(rule -> rule.path("icmp_code").asInt(0) == 0)
            .filter(rule -> service >= rule.path("port_min").asInt(0))
            .filter(rule -> service <= rule.path("port_max").asInt(65_535))
            .filter(rule -> !rule.has("remote_cidr") || within(remoteIp, text(rule, "remote_cidr")))
            .filter(rule -> !rule.has("remote_group") || member(remote, text(rule, "remote_group")))
            .toList();
    if (allowing.isEmpty()) {
      return false;
    }
    if (allowing.size() > 1) {
      cases.accept("overlapping rules");
    } else {
      Stream.of("icmp_type", "port_min", "remote_cidr", "remote_group")
          .filter(allowing.getFirst()::has)
          .forEach(field -> cases.accept("allowed only with " + field));
    }
    return true;
  }

  private Stream<JsonNode> rules(Machine port) {
    return port.groups().stream()
        .map(group -> intent.get(port.tenant(), "security_group", group))
        .flatMap(group -> group.path("rules").valueStream());
  }

  private static boolean member(Optional<Machine> port, String group) {
    return port.isPresent() && port.get().groups().contains(group);
  }

  private Stream<Machine> live(Machine neighbour, String network) {
    return intent.machines().stream()
        .filter(port -> port.tenant().equals(neighbour.tenant()) && port.network().equals(network))
        .filter(Machine::enabled);
  }

  private Optional<Machine> owner(Machine neighbour, String network, String ip) {
    return live(neighbour, network).filter(port -> port.ip().equals(ip)).findAny();
  }

  private static Optional<JsonNode> holder(List<JsonNode> subnets, String ip) {
    return subnets.stream().filter(subnet -> within(ip, text(subnet, "cidr"))).findAny();
  }

  static boolean within(String ip, String cidr) {
    int differing = Datagram.address(ip) ^ Datagram.address(cidr.substring(0, cidr.indexOf('/')));
    return Integer.numberOfLeadingZeros(differing) >= length(cidr);
  }

  private static int length(String cidr) {
    return Integer.parseInt(cidr.substring(cidr.indexOf('/') + 1));
  }

  private Optional<Arrival> dropped(String reason) {
    cases.accept(reason);
    return Optional.empty();
  }
}
