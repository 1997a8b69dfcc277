package dev.tern.pipeline.trace;

import static dev.tern.model.Addresses.ip;
import static dev.tern.model.Addresses.mac;

import dev.tern.model.FloatingIp;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.LoadBalancer;
import dev.tern.model.Port;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.openflow.MatchField;
import dev.tern.pipeline.Cause;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.trace.Interpreter.Visit;
import dev.tern.pipeline.trace.RuleIndex.Entry;
import dev.tern.universal.Question;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Says what each look-up means for a packet from one port. Its sentences are shown to tenants, so
 * none tells where a port is, or whether two ports share a switch.
 */
final class Narrator {
  static final String NOBODY = "no enabled, plugged-in port has ";

  private final Names names;
  private final Listeners listeners;
  private final Port sender;

  /** The IPv6 address that {@link Register#ADDRESS} stands for. */
  private IpAddress aliased = IpAddress.v6(0, 0);

  Narrator(Names names, Listeners listeners, Port sender) {
    this.listeners = listeners;
    this.names = names;
    this.sender = sender;
  }

  /** Call for each look-up in turn, before asking about it. */
  void see(Visit visit) {
    if (visit.table() == Table.PING) {
      aliased = visit.packet().destination();
    } else if (visit.table() == Table.ALIAS || visit.table() == Table.SUBNET6) {
      aliased =
          IpAddress.v6(
              visit.packet().get(Register.LEFT.slice()),
              visit.packet().get(Register.RIGHT.slice()));
    }
  }

  /** Why this look-up dooms the packet, or null if it does not. */
  @Nullable String failure(Visit visit) {
    Packet packet = visit.packet();
    Entry entry = visit.entry();
    if (visit.table() == Table.DOUBT && packet.get(Register.ALLOWED) == 0) {
      return refusal(visit); // It might still have passed as a reply, and did not.
    }
    if ((visit.table() == Table.ADMIT
            || visit.table() == Table.ADMIT6
            || visit.table() == Table.LINK)
        && entry != null
        && entry.rule().priority() == 0
        && packet.get(MatchField.IN_PORT) != Interpreter.UPLINK) {
      return notAdmitted(packet);
    }
    if (visit.table() == Table.RESOLVED && entry != null && entry.cause() != null) {
      return NOBODY + address(packet) + on(packet);
    }
    if (entry != null) {
      return entry.rule().actions().isEmpty() ? dropRule(visit) : null;
    }
    return switch (visit.table()) {
      case ROUTER -> Names.of(names.subnetOf(sender)) + " has no router";
      case ROUTE -> router(packet) + " has no route to " + packet.destination();
      case DHCP ->
          sender.enabled() && packet.get(MatchField.ETH_SRC) == sender.mac()
              ? Names.of(names.subnetOf(sender)) + " has DHCP off"
              : notAdmitted(packet);
      case LINK -> notAdmitted(packet);
      case TRANSLATED ->
          packet.isV6()
              ? packet.source() + " is in no subnet that is routed outside, so it does not leave"
              : null;
      case TO_SERVICES -> "metadata and names are served only to a port's own address";
      case READ_FLOW ->
          packet.destination() + " is a load balancer's address, and takes only TCP and UDP";
      case LISTENER -> "no load balancer listens for " + describe(packet);
      case GATEWAY, PING -> router(packet) + " answers only pings";
      case NEXT_HOP -> "the next hop " + address(packet) + " is on no subnet of " + router(packet);
      case SHARED ->
          resolving(packet)
                  && !names.isProvider(packet.get(Register.NETWORK))
                  && (packet.asks() || packet.get(Question.MAC) == 0)
              ? NOBODY + address(packet) + on(packet)
              : null;
      case LOCATE, FLOOD -> NOBODY + mac(packet.get(MatchField.ETH_DST)) + on(packet);
      case ENTRANCE -> address(packet) + " leads to a subnet with no way out to that network";
      case INWARD -> "only replies come in at the address of " + router(packet);
      case SOURCE ->
          address(packet) + " lies inside " + router(packet) + ", and cannot come from outside";
      case STRANGER ->
          packet.get(Register.SEAT) == 0
              ? null // An empty slot of a shared address.
              : packet.source() + " belongs to a port, and cannot come from the physical segment";
      case VERDICT, ECHO, SCREENED -> refusal(visit);
      case NEARBY ->
          sender.link().broadcast() && sender.enabled()
              ? notAdmitted(packet)
              : "link-local and multicast addresses reach no other port, since broadcast is off";
      default -> null;
    };
  }

  private String notAdmitted(Packet packet) {
    if (!sender.enabled()) {
      return Names.of(sender) + " is disabled";
    }
    return "%s may send only from %s and %s%s"
        .formatted(
            Names.of(sender),
            mac(sender.mac()),
            packet.isV6() ? sender.ip6() : ip(sender.ip()),
            sender.pairs().isEmpty() ? "" : ", or from its allowed address pairs");
  }

  private @Nullable String dropRule(Visit visit) {
    return switch (visit.table()) {
      case NEXT_HOP -> visit.packet().destination() + " is never sent outside";
      case TRANSLATED, TO_SEGMENT ->
          visit.packet().get(MatchField.UDP_DST) == Packets.GENEVE
              ? "nothing is sent outside to UDP port " + Packets.GENEVE + ", which tunnels use"
              : null;
      case PORTLESS -> "a router's address carries no protocol without ports; use a floating IP";
      case ADMIT6 -> "loopback addresses and multicast sources reach no other port";
      case NEARBY -> "link-local and multicast addresses are not routed";
      case UNGUARDED ->
          mac(visit.packet().get(MatchField.ETH_SRC))
              + " is multicast or Tern's own, and no port may send from it";
      case UNKNOWN_MAC -> NOBODY + mac(visit.packet().get(MatchField.ETH_DST)) + on(visit.packet());
      case FLOOD ->
          names.of(Kind.NETWORK, visit.packet().get(Register.NETWORK)) + " has broadcast off";
      case SCREENED, FORWARD ->
          visit.packet().get(MatchField.UDP_DST) == Packets.DHCP_CLIENT
              ? "only a port with no anti-spoofing may serve DHCP"
              : null;
      case PASS_ON ->
          visit.packet().get(Register.DIFFERENT) == 1
              ? "its source is the address of a router or of another port"
              : null;
      case TRANSLATE -> visit.packet().isV6() ? NOBODY + visit.packet().destination() : null;
      case CHOSEN ->
          names.of(Kind.LOAD_BALANCER, visit.packet().get(Register.GROUP))
              + " has no enabled, plugged-in member"
              + (visit.packet().isV6() ? " with IPv6" : "");
      case ARP -> "probes from 0.0.0.0 are not answered";
      case HOP -> "its TTL runs out at " + router(visit.packet());
      case ROLE -> "its connection was opened the other way round";
      case CONNECTION ->
          "it answers no connection that " + Names.of(filteredPort(visit)) + " knows";
      default -> null;
    };
  }

  /** Why a flood has reached nobody, though no port has refused it. */
  String unheard(Packet packet) {
    if (packet.asks()) {
      return NOBODY + packet.target() + on(packet);
    }
    long to = packet.get(MatchField.ETH_DST);
    return to == Packets.FLOOD_MAC
        ? "no other port listens" + on(packet)
        : NOBODY + mac(to) + on(packet);
  }

  static String takenToAnswer(Port holder, IpAddress address) {
    return "no port has %s; %s may use it, and is taken to answer for it"
        .formatted(address, Names.of(holder));
  }

  /** What this look-up decided, or null if it is only plumbing. */
  @Nullable String progress(Visit visit) {
    Packet packet = visit.packet();
    Cause cause = visit.entry() == null ? null : visit.entry().cause();
    if (packet.get(Register.SUPPOSING) == 1) {
      return null;
    }
    if (cause == null) {
      return filtering(visit);
    }
    String name = Names.of(cause.resource());
    return switch (visit.table()) {
      case FLOATING -> names.of(Kind.PORT, ((FloatingIp) cause.resource()).port()) + " has " + name;
      case TRANSLATED ->
          name
              + (packet.isV6()
                  ? " is routed outside"
                  : " translates the source to " + packet.source());
      case INWARD -> name + " translates the destination to " + packet.destination();
      case LISTENER -> name + " listens for " + describe(packet);
      case MEMBER -> choice((LoadBalancer) cause.resource(), packet);
      case TARGET_PORT ->
          packet.get(Register.INBOUND) == 1 ? null : "the answer gets the address of " + name;
      case OUTSIDE -> address(packet) + " belongs to " + name;
      case PREFIXES -> packet.destination() + " belongs to " + name;

      case DHCP, ADMIT, ADMIT6, LINK, NEARBY -> name + " sends " + describe(packet);
      case ROUTER -> name + " is on " + names.of(Kind.ROUTER, ((Subnet) cause.resource()).router());
      case ROUTE -> route(cause, packet.destination());
      case ADDRESSES, SHARED -> {
        String role =
            cause.resource() instanceof Port port
                ? port.ip() == packet.get(Register.ADDRESS) ? " is " : " is shared by "
                : cause.resource() instanceof LoadBalancer ? " belongs to " : " is the gateway of ";
        yield resolving(packet) ? address(packet) + role + name : null;
      }
      case ALLOW ->
          "%s is allowed at %s by rules[%d] of %s: %s"
              .formatted(
                  direction(packet),
                  Names.of(filteredPort(visit)),
                  cause.entry(),
                  name,
                  names.describe(((SecurityGroup) cause.resource()).rules().get(cause.entry())));
      default -> null;
    };
  }

  private @Nullable String filtering(Visit visit) {
    Packet packet = visit.packet();
    boolean filtered = packet.get(Register.FILTERED) == 1;
    return switch (visit.table()) {
      case RESOLVED ->
          listeners.on(packet.get(Register.NETWORK)).stream()
              .filter(
                  port ->
                      port.mac() == packet.get(Question.MAC)
                          && packet.get(Register.IDENTITY.slice()) == port.mac())
              .map(
                  port ->
                      takenToAnswer(
                          port,
                          packet.isV6() ? aliased : IpAddress.v4(packet.get(Register.ADDRESS))))
              .findAny()
              .orElse(null);
      case OWN_CLIENT ->
          visit.entry() == null
              ? null
              : "it has drawn itself, so it sees the balancer's address and needs no ingress rule";
      case FILTER, PING ->
          filtered || names.isRoutersSeat(visit.switchKey(), packet.get(Register.SEAT))
              ? null
              : Names.of(filteredPort(visit)) + " is not filtered";
      case ROLE ->
          filtered && packet.get(Register.UNKNOWN) == 0
              ? Names.of(filteredPort(visit))
                  + " remembers the connection, and judges its first packet again"
              : null;
      default -> null;
    };
  }

  private String choice(LoadBalancer balancer, Packet packet) {
    List<LoadBalancer.Member> drawn = balancer.drawn(packet.destination().family());
    LoadBalancer.Member member =
        drawn.stream()
            .filter(each -> each.slot() == packet.get(Register.PIN) % LoadBalancer.SLOTS)
            .findFirst()
            .orElseThrow();
    return "source port %d draws %s, %s, at %s"
        .formatted(
            packet.get(Packet.SOURCE_PORT),
            names.of(Kind.PORT, member.end().port()),
            member.down()
                ? "which is down like all that could serve"
                : "1 of " + drawn.size() + " up",
            service(packet, packet.get(Register.PROTOCOL), packet.get(Register.SERVICE_PORT)));
  }

  private static String route(Cause cause, IpAddress destination) {
    if (cause.resource() instanceof Subnet subnet) {
      boolean gateway =
          destination.isV6()
              ? Subnet.gatewayOf(Objects.requireNonNull(subnet.cidr6())).contains(destination)
              : destination.toInt() == subnet.gatewayIp();
      String role = gateway ? " is the gateway of " : " is routed to ";
      return destination + role + Names.of(subnet);
    }
    var router = (Router) cause.resource();
    if (cause.entry() == router.routes().size()) {
      return destination + " is reached through the external network of " + Names.of(router);
    }
    Router.Route route = router.routes().get(cause.entry());
    return "%s takes routes[%d] of %s: %s via %s"
        .formatted(
            destination,
            cause.entry(),
            Names.of(cause.resource()),
            route.destination(),
            route.nexthop());
  }

  private String refusal(Visit visit) {
    Port port = filteredPort(visit);
    if (port.securityGroups().isEmpty()) {
      return Names.of(port) + " is filtered and has no security group";
    }
    Packet packet = visit.packet();
    return "no %s rule of the groups of %s (%s) allows %s %s %s"
        .formatted(
            (packet.isV6() ? "IPv6 " : "") + direction(packet),
            Names.of(port),
            port.securityGroups().stream()
                .map(key -> names.find(Kind.SECURITY_GROUP, key).name())
                .collect(Collectors.joining(", ")),
            service(packet, packet.get(Register.PROTOCOL), packet.get(Register.SERVICE_PORT)),
            packet.get(Register.INGRESS) == 1 ? "from" : "to",
            packet.get(Register.INBOUND) == 1 ? packet.source() : packet.destination());
  }

  private static String describe(Packet packet) {
    if (packet.asks()) {
      return (packet.isV6() ? "a neighbour solicitation for " : "an ARP request for ")
          + packet.target();
    }
    return service(packet, packet.get(MatchField.IP_PROTO), packet.get(Packet.DESTINATION_PORT))
        + " to "
        + packet.destination();
  }

  private static String service(Packet packet, long protocol, long port) {
    var named =
        protocol == packet.icmp()
            ? SecurityGroup.Protocol.ICMP
            : new SecurityGroup.Protocol((int) protocol);
    return named.hasPorts()
        ? named + " " + port
        : SecurityGroup.Protocol.NAMES.getOrDefault(named.number(), "protocol " + protocol);
  }

  /** Whether an address is looked up for its MAC, not for its security groups. */
  private static boolean resolving(Packet packet) {
    return packet.get(Register.GROUP) == 0
        && (packet.get(MatchField.CT_STATE) == 0 || packet.get(Register.TRANSLATING) == 1)
        && (packet.get(Register.ROUTER) != 0 || packet.asks());
  }

  private Port filteredPort(Visit visit) {
    return names.portAt(visit.switchKey(), visit.packet().get(Register.SEAT));
  }

  private String router(Packet packet) {
    return names.of(Kind.ROUTER, packet.get(Register.ROUTER));
  }

  private String on(Packet packet) {
    return " on " + names.of(Kind.NETWORK, packet.get(Register.NETWORK));
  }

  private String address(Packet packet) {
    return packet.isV6() ? aliased.toString() : ip(packet.get(Register.ADDRESS));
  }

  private static String direction(Packet packet) {
    return packet.get(Register.INGRESS) == 1 ? "ingress" : "egress";
  }
}
