package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;
import static dev.tern.system.model.World.any;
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
import dev.tern.system.model.Packet.End;
import dev.tern.system.model.Party;
import dev.tern.system.model.Traces;
import dev.tern.system.model.World;
import dev.tern.system.packets.Datagram;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import tools.jackson.databind.JsonNode;

/**
 * The sender's switch answers ARP for the ports of its network, for shared addresses, and for
 * gateways that have a router. No group applies. Outside, the physical router answers.
 */
final class Arp implements Feature {
  private static final int EACH_ROUND = 12;

  @Override
  public String name() {
    return "ARP";
  }

  @Override
  public List<String> cases() {
    return List.of(
        "ARP for a port",
        "ARP for a gateway",
        "ARP for a shared address",
        "ARP for nobody",
        "spoofed ARP",
        "unasked ARP reply");
  }

  @Override
  public void beforeRound(World world, Random random) {
    Family family = world.feature(Ipv4.class);
    var entries = new ArrayList<Entry>();
    for (int i = 0; i < EACH_ROUND; i++) {
      Machine sender = pick(random, world.intent().machines());
      Opening opening = CarelessGuests.from(world, family, sender, random);
      End to =
          new End(
              Datagram.BROADCAST,
              random.nextInt(10) == 0 ? SharedAddress.ADDRESS : opening.to().address());
      boolean request = random.nextInt(20) > 0;
      List<Plug> strays = world.plugging().strays(world.intent());
      boolean stray = !strays.isEmpty() && random.nextInt(8) == 0;
      Plug plug =
          stray
              ? pick(random, strays)
              : any(random, opening.client().plugs(world).stream()).orElse(null);
      if (plug == null || to.address().equals(opening.from().address())) {
        continue;
      }
      End from =
          stray ? Opening.of(world.plugging().pose(plug), family, to).from() : opening.from();
      Optional<String> mac =
          world
              .admitted(plug, family, from, "ARP")
              .flatMap(port -> answer(world, plug, port, to.address(), request));
      List<Arrival> arrivals =
          mac.stream()
              .map(found -> frame(false, new End(found, to.address()), from))
              .map(
                  reply ->
                      Arrival.of(plug, true, "an ARP reply", frame -> Arrays.equals(frame, reply)))
              .toList();
      var frame = new Frame(plug, frame(request, from, request ? to : opening.to()));
      entries.add(new Entry(frame, arrivals, () -> "ARP from %s for %s".formatted(from, to)));
      if (i == 0 && request && !stray && !world.lagging()) {
        JsonNode trace = Traces.ask(world, sender, from, to, "protocol=arp");
        boolean leaves =
            (Segments.holds(world, sender) || Floods.mayAnswer(world, sender, to.address()))
                && world.admitted(plug, family, from, "ARP").isPresent();
        String delivered = ("delivered " + text(trace, "port")).strip();
        Traces.demand(
            world, trace, List.of(mac.isPresent() ? "answered" : leaves ? delivered : "dropped"));
      }
    }
    world.ledger().send(entries);
  }

  private static Optional<String> answer(
      World world, Plug plug, Machine port, String ip, boolean request) {
    Intent view = world.view(plug.switchName());
    Family family = world.feature(Ipv4.class);
    if (!request) {
      world.note("unasked ARP reply");
      return Optional.empty();
    }
    if (view.all(port.tenant(), "subnet")
        .filter(subnet -> text(subnet, "network").equals(port.network()))
        .anyMatch(subnet -> subnet.hasNonNull("router") && text(subnet, "gateway_ip").equals(ip))) {
      world.note("ARP for a gateway");
      return Optional.of(World.GATEWAY_MAC);
    }
    Optional<Machine> owner = view.owner(family, port.tenant(), port.network(), ip);
    if (owner.isEmpty()
        && !SharedAddress.holders(view, family, port.tenant(), port.network(), ip).isEmpty()) {
      world.note("ARP for a shared address");
      return Optional.of(family.mac(World.SHARED_MACS, ip));
    }
    world.note(owner.isPresent() ? "ARP for a port" : "ARP for nobody");
    return owner.map(Machine::mac);
  }

  static void announce(World world, Machine port, String ip) {
    byte[] bytes = frame(true, new End(port.mac(), ip), new End(Datagram.BROADCAST, ip));
    world
        .ledger()
        .send(
            new Party.Guest(port)
                .plugs(world).stream()
                    .map(
                        plug ->
                            new Entry(
                                new Frame(plug, bytes), List.of(), () -> port + " announces " + ip))
                    .toList());
  }

  /** A gateway asks and announces on its uplink. An agent may probe who holds a shared address. */
  @Override
  public Optional<List<Frame>> overhear(World world, Frame frame) {
    if (ByteBuffer.wrap(frame.bytes()).getChar(12) != 0x0806) {
      return Optional.empty();
    }
    Datagram arp = Datagram.parse(frame.bytes());
    if (!world.plugging().uplinks().contains(frame.plug())) {
      boolean probe =
          arp.from().ip().equals("0.0.0.0") && arp.to().ip().equals(SharedAddress.ADDRESS);
      return probe ? Optional.of(List.of()) : Optional.empty();
    }
    var router = new End(ExternalNetwork.NEXT_HOPS_MAC, ExternalNetwork.NEXT_HOP);
    byte[] reply = frame(false, router, new End(arp.from().mac(), arp.from().ip()));
    return Optional.of(
        arp.to().ip().equals(router.address())
            ? List.of(new Frame(frame.plug(), reply))
            : List.of());
  }

  static byte[] frame(boolean request, End from, End to) {
    return new Datagram(
            request ? Datagram.Kind.ARP_REQUEST : Datagram.Kind.ARP_REPLY,
            new Datagram.End(from.mac(), from.address(), 0),
            new Datagram.End(to.mac(), to.address(), 0),
            0)
        .bytes();
  }
}
