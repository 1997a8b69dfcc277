package dev.tern.system.packets;

import dev.tern.system.Fabric;
import dev.tern.system.Fabric.Frame;
import dev.tern.system.Fabric.Plug;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.system.packets.Intent.Machine;
import dev.tern.system.stacks.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The guests' taps, and an external network that is a hub: every gateway gets all that the outside
 * sends. A tap stays plugged in when its guest leaves, so that it shows what should not come there.
 */
final class Wires {
  static final List<String> GATEWAYS = List.of("hv-1", "hv-2");
  static final String SHARED = "10.0.1.100";
  static final String FAR = "198.51.100.7";
  private static final String NEXT_HOP = "203.0.113.1";
  private static final String NEXT_HOPS_MAC = "52:54:00:ff:00:01";
  private static final String NOBODYS_MAC = "52:54:00:ff:00:02";

  /** A packet that came out of a switch. */
  record Heard(Plug plug, String headers) {}

  private record Place(String label, String switchName) {}

  private final Site site;
  private final Fabric fabric;
  private final Map<Place, Plug> taps = new HashMap<>();
  private static int devices;

  Wires(Site site) {
    this.site = site;
    fabric = new Fabric(site.rack());
    GATEWAYS.forEach(name -> plug("uplink/public", name));
  }

  /** Replaces any tap that the label has there. */
  void plug(String label, String switchName) {
    var plug = new Plug(switchName, "vm" + devices++);
    Optional.ofNullable(taps.put(new Place(label, switchName), plug))
        .ifPresent(old -> fabric.unplug(List.of(old)));
    fabric.plug(Map.of(plug, List.of(Fabric.labelled(label))));
    Site.await(plug + " is mapped", () -> fabric.mapped(plug, label));
    site.forgetCachedVerdicts();
  }

  void arrive(Machine port, String switchName) {
    fabric.announce(tap(port, switchName));
  }

  void unplugAll() {
    fabric.unplugAll();
  }

  Plug tap(Machine port, String switchName) {
    return taps.get(new Place(port.label(), switchName));
  }

  Plug uplink(String switchName) {
    return taps.get(new Place("uplink/public", switchName));
  }

  /** Addresses a packet as its sender would after asking by ARP. */
  List<Frame> frames(Journeys model, Optional<Machine> sender, Datagram packet) {
    String target = packet.to().ip();
    if (sender.isEmpty()) {
      byte[] bytes = framed(packet, NEXT_HOPS_MAC, derivedMac("0a:74", target));
      return GATEWAYS.stream().map(name -> new Frame(uplink(name), bytes)).toList();
    }
    Machine port = sender.get();
    String mac = Reachability.GATEWAY_MAC;
    if (Reachability.within(target, Intent.text(port.subnet(), "cidr"))) {
      mac =
          target.equals(SHARED)
              ? derivedMac("0e:74", target)
              : model
                  .holders(port.tenant(), target)
                  .map(Machine::mac)
                  .findAny()
                  .orElse(NOBODYS_MAC);
    }
    return List.of(new Frame(tap(port, model.switchOf(port)), framed(packet, port.mac(), mac)));
  }

  void announce(Journeys model, Machine port) {
    var from = new End(port.mac(), SHARED, 0);
    var arp = new Datagram(Kind.ARP_REQUEST, from, from.withMac(Datagram.BROADCAST), 0);
    send(List.of(new Frame(tap(port, model.switchOf(port)), arp.bytes())));
  }

  private static byte[] framed(Datagram packet, String from, String to) {
    return new Datagram(
            packet.kind(), packet.from().withMac(from), packet.to().withMac(to), Datagram.TTL)
        .bytes();
  }

  private static String derivedMac(String prefix, String ip) {
    return prefix + HexFormat.of().toHexDigits(Datagram.address(ip)).replaceAll("..", ":$0");
  }

  /** Returns the IP packets that came out. The next hop answers ARP meanwhile. */
  List<Heard> send(List<Frame> frames) {
    var heard = new ArrayList<Heard>();
    var answers = new ArrayList<Frame>();
    for (Frame frame : fabric.send(frames)) {
      Datagram packet = Datagram.parse(frame.bytes());
      if (!packet.kind().protocol.equals("arp")) {
        heard.add(new Heard(frame.plug(), packet.headers()));
      } else if (packet.to().ip().equals(NEXT_HOP)) {
        var self = new End(NEXT_HOPS_MAC, NEXT_HOP, 0);
        answers.add(
            new Frame(frame.plug(), new Datagram(Kind.ARP_REPLY, self, packet.from(), 0).bytes()));
      }
    }
    if (!answers.isEmpty()) {
      heard.addAll(send(answers));
    }
    return heard;
  }
}
