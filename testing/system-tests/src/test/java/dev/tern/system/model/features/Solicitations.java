package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.pick;

import dev.tern.system.Fabric.Frame;
import dev.tern.system.Fabric.Plug;
import dev.tern.system.model.Arrival;
import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Ledger.Entry;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.Body;
import dev.tern.system.model.Packet.End;
import dev.tern.system.model.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A guest's own agent answers neighbour solicitations, for the ports of its network and for
 * gateways. No group applies, and no other guest hears them. Outside, a gateway answers for its
 * ports' public addresses, and the physical router for itself.
 */
final class Solicitations implements Feature {
  private static final int EACH_ROUND = 8;
  private static final int ROUTER_ADVERTISEMENT = 134;
  static final int SOLICITATION = 135;
  private static final int ADVERTISEMENT = 136;
  private static final int OVERRIDE = 0x20;
  private static final int HOP_LIMIT = 255;
  private static final String ROUTER = "fe80::1";

  /** Each address that a port has had, with the outside MAC of its router at that time. */
  private final Set<End> announceable = new HashSet<>();

  /** A message of neighbour discovery, with the option that gives its sender's MAC. */
  record Message(int type, int flags, String target, String mac) implements Body {
    @Override
    public int protocol() {
      return Ipv6.ICMP;
    }

    @Override
    public byte[] bytes(Packet carrier) {
      byte[] data = new byte[24];
      ByteBuffer.wrap(data)
          .put(Ip.bytes(target))
          .put((byte) (type == ADVERTISEMENT ? 2 : 1))
          .put((byte) 1)
          .put(Ip.macBytes(mac));
      return ((Ipv6) carrier.family()).message(carrier, type, 0, flags, data);
    }
  }

  @Override
  public String name() {
    return "solicitations";
  }

  @Override
  public List<String> cases() {
    return List.of(
        "solicited a port", "solicited a gateway", "solicited nobody", "solicited from outside");
  }

  @Override
  public void saved(World world) {
    Intent intent = world.intent();
    for (JsonNode router :
        intent.all("router").filter(each -> each.hasNonNull("external_ip")).toList()) {
      intent
          .portsOf(text(router, "tenant"))
          .filter(port -> text(port.subnet(), "router").equals(text(router, "name")))
          .flatMap(
              port -> Stream.concat(Stream.of(text(port.port(), "ip6")), port.pairs().stream()))
          .forEach(address -> announceable.add(new End(outsideMac(world, router), address)));
    }
  }

  private static String outsideMac(World world, JsonNode router) {
    return world.feature(Ipv4.class).mac(ExternalNetwork.OUTSIDE_MACS, text(router, "external_ip"));
  }

  @Override
  public void beforeRound(World world, Random random) {
    Ipv6 family = world.feature(Ipv6.class);
    var entries = new ArrayList<Entry>();
    for (int i = 0; i < EACH_ROUND; i++) {
      Opening opening =
          CarelessGuests.from(world, family, pick(random, world.intent().machines()), random);
      String target = random.nextInt(8) == 0 ? ROUTER : opening.to().address();
      End from = random.nextBoolean() ? opening.from() : new End(opening.from().mac(), "fe80::77");
      for (Plug plug : opening.client().plugs(world)) {
        entries.add(entry(world, plug, from, target, answer(world, plug, from, target)));
      }
    }
    String target = pick(random, Estates.guests(world).toList()).address(family);
    for (Plug plug : world.plugging().uplinks()) {
      for (String each : List.of(target, family.like("10.1.%d.77".formatted(random.nextInt(7))))) {
        entries.add(
            entry(world, plug, physicalRouter(family), each, answerOutside(world, plug, each)));
      }
    }
    world.ledger().send(entries);
  }

  private static Optional<String> answer(World world, Plug plug, End from, String target) {
    Family family = world.feature(Ipv6.class);
    Intent view = world.view(plug.switchName());
    Machine port =
        world
            .plugging()
            .owner(plug, view)
            .filter(each -> each.enabled() && (each.open() || each.mac().equals(from.mac())))
            .orElse(null);
    if (port == null
        || (port.mac().equals(from.mac()) && List.of("", target).contains(port.address(family)))) {
      return Optional.empty();
    }
    if (target.equals(ROUTER)
        || view.all(port.tenant(), "subnet")
            .filter(subnet -> text(subnet, "network").equals(port.network()))
            .anyMatch(
                subnet -> subnet.hasNonNull("router") && family.gateway(subnet).equals(target))) {
      world.note("solicited a gateway");
      return Optional.of(World.GATEWAY_MAC);
    }
    Optional<Machine> owner = view.owner(family, port.tenant(), port.network(), target);
    world.note(owner.isPresent() ? "solicited a port" : "solicited nobody");
    return owner.map(Machine::mac);
  }

  private static Optional<String> answerOutside(World world, Plug plug, String target) {
    Intent view = world.view(plug.switchName());
    Optional<String> mac =
        view.machines().stream()
            .filter(
                port ->
                    port.enabled()
                        && PublicPrefix.isFromThePool(target)
                        && text(port.port(), "ip6").equals(target))
            .map(port -> view.get(port.tenant(), "router", text(port.subnet(), "router")))
            .filter(router -> text(router, "gateway_switch").equals(plug.switchName()))
            .map(router -> outsideMac(world, router))
            .findAny();
    mac.ifPresent(_ -> world.note("solicited from outside"));
    return mac;
  }

  private static Entry entry(
      World world, Plug plug, End from, String target, Optional<String> mac) {
    Ipv6 family = world.feature(Ipv6.class);
    List<Arrival> arrivals =
        mac.filter(_ -> world.hasAgent(plug.switchName())).stream()
            .map(found -> advertisement(family, new End(found, target), from))
            .map(
                reply ->
                    Arrival.of(
                        plug, true, "an advertisement", frame -> Arrays.equals(frame, reply)))
            .toList();
    var question =
        new Packet(
            family,
            from,
            new End("33:33:00:00:00:01", "ff02::1"),
            new Message(SOLICITATION, 0, target, from.mac()));
    return new Entry(
        new Frame(plug, family.whole(question.withTtl(HOP_LIMIT))),
        arrivals,
        () -> "%s solicits %s".formatted(from, target));
  }

  static byte[] advertisement(Ipv6 family, End from, End to) {
    int flags = from.mac().equals(World.GATEWAY_MAC) ? 0xe000_0000 : 0x6000_0000;
    return family.whole(
        new Packet(family, from, to, new Message(ADVERTISEMENT, flags, from.address(), from.mac()))
            .withTtl(HOP_LIMIT));
  }

  private static End physicalRouter(Family family) {
    return new End(ExternalNetwork.NEXT_HOPS_MAC, family.like(ExternalNetwork.NEXT_HOP));
  }

  /**
   * Agents advertise the router unasked, and gateways ask for their next hops and announce
   * addresses. None has a serial.
   */
  @Override
  public Optional<List<Frame>> overhear(World world, Frame frame) {
    Ipv6 family = world.feature(Ipv6.class);
    if (!Ipv6.carries(frame.bytes(), Ipv6.ICMP)
        || family.serial(frame.bytes()).orElseThrow() != 0) {
      return Optional.empty();
    }
    byte[] message = family.payload(frame.bytes());
    End sender = Ipv6.sender(frame.bytes());
    int type = message[0] & 0xff;
    if (!world.plugging().uplinks().contains(frame.plug())) {
      return Optional.of(List.<Frame>of())
          .filter(
              _ ->
                  type == ROUTER_ADVERTISEMENT
                      && sender.equals(new End(World.GATEWAY_MAC, ROUTER)));
    }
    if (type == ADVERTISEMENT
        && message[4] == OVERRIDE
        && sender.mac().startsWith(ExternalNetwork.OUTSIDE_MACS)) {
      return Optional.of(List.<Frame>of())
          .filter(
              _ -> PublicPrefix.isFromThePool(sender.address()) && announceable.contains(sender));
    }
    if (type != SOLICITATION || !sender.mac().startsWith(ExternalNetwork.OUTSIDE_MACS)) {
      return Optional.empty();
    }
    End router = physicalRouter(family);
    return Optional.of(
        Ipv6.address(message, Ip.ICMP_HEADER).equals(router.address())
            ? List.of(new Frame(frame.plug(), advertisement(family, router, sender)))
            : List.of());
  }
}
