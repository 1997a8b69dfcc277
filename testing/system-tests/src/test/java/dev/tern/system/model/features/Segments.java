package dev.tern.system.model.features;

import static dev.tern.system.model.World.op;

import dev.tern.system.Fabric.Frame;
import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Packet.End;
import dev.tern.system.model.Party;
import dev.tern.system.model.Trunks;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import dev.tern.system.packets.Datagram;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Puts each estate's network {@code a} on a VLAN of its own. Both have the same addresses, and one
 * uplink on each switch carries both. Each has one machine, beside the estate's router.
 */
final class Segments implements Feature {
  static final String NETWORK = "a";
  static final String MACHINE = Estates.host(NETWORK, 254);
  static final String MACHINES_MAC = "52:54:00:fe:00:01";

  private static final int FIRST_VLAN = 101;

  @Override
  public String name() {
    return "segments";
  }

  @Override
  public List<String> refuses() {
    return List.of(
        new Balancer().name(), Fronts.INSIDE.name(), Fronts.OUTSIDE.name(), new Pools().name());
  }

  @Override
  public void furnish(World world) {
    Family six = world.feature(Ipv6.class);
    String range = Estates.host(NETWORK, 0) + "/24";
    for (String tenant : Estates.TENANTS) {
      world.change(
          """
          {'op':'put','kind':'external_network','name':'%s','physical_network':'%s','vlan':%d,'mtu':1450,
           'cidr':'%s','gateway_ip':'%s','cidr6':'%s','gateway_ip6':'%s','switches':['%s']}"""
              .formatted(
                  tenant,
                  Trunks.PHYSICAL_NETWORK,
                  vlan(tenant),
                  range,
                  MACHINE,
                  six.like(range),
                  six.like(MACHINE),
                  Party.Neighbour.GATEWAY));
    }
    world.switches().forEach(world.plugging()::plugTrunk);
  }

  /** The operations that put the estate there, in the change that makes it. */
  static String join(String tenant) {
    return op("patch", "network", tenant, NETWORK, "'external_network':'%s'".formatted(tenant))
        + ","
        + op(
            "patch",
            "subnet",
            tenant,
            NETWORK,
            "'gateway_ip':'%s'".formatted(Estates.host(NETWORK, 1)));
  }

  static int vlan(String tenant) {
    return FIRST_VLAN + Estates.TENANTS.indexOf(tenant);
  }

  static String tenantOn(int vlan) {
    return Estates.TENANTS.get(vlan - FIRST_VLAN);
  }

  static boolean holds(Way way) {
    return Estates.TENANTS.contains(way.tenant) && way.network.equals(NETWORK);
  }

  static boolean holds(World world, Machine port) {
    return world.features(Segments.class).findAny().isPresent()
        && Estates.TENANTS.contains(port.tenant())
        && port.network().equals(NETWORK);
  }

  static String routersMac(World world) {
    return world.feature(Ipv4.class).mac(ExternalNetwork.OUTSIDE_MACS, Estates.host(NETWORK, 1));
  }

  /** Whether a port or the router has the address on the way's network. */
  static boolean isTaken(Way way, String address) {
    return Switched.owner(way, address).isPresent()
        || !SharedAddress.holders(way.view(), way.family(), way.tenant, NETWORK, address).isEmpty()
        || way.family().gateway(way.view().get(way.tenant, "subnet", NETWORK)).equals(address);
  }

  /**
   * ARP, RARP and neighbour discovery may come out on a VLAN, from its router or from a port that
   * the switch has on it. The machine answers for itself.
   */
  @Override
  public Optional<List<Frame>> overhear(World world, Frame frame) {
    OptionalInt vlan = Trunks.vlanOf(frame.plug());
    byte[] bytes = frame.bytes();
    String mac = HexFormat.ofDelimiter(":").formatHex(bytes, 6, 12);
    if (vlan.isEmpty() && mac.equals(routersMac(world)) && asksForItsOwn(world, frame)) {
      return Optional.of(List.of());
    }
    if (vlan.isEmpty()
        || !speaks(world, frame.plug().switchName(), tenantOn(vlan.getAsInt()), mac)) {
      return Optional.empty();
    }
    Ipv6 six = world.feature(Ipv6.class);
    Optional<byte[]> answer = Optional.empty();
    char type = ByteBuffer.wrap(bytes).getChar(12);
    if (type == 0x0806) {
      Datagram arp = Datagram.parse(bytes);
      var asker = new End(arp.from().mac(), arp.from().ip());
      answer =
          Optional.of(Arp.frame(false, new End(MACHINES_MAC, MACHINE), asker))
              .filter(_ -> arp.to().ip().equals(MACHINE));
    } else if (Ipv6.carries(bytes, Ipv6.ICMP)
        && (six.payload(bytes)[0] & 0xff) == Solicitations.SOLICITATION) {
      var machine = new End(MACHINES_MAC, six.like(MACHINE));
      answer =
          Optional.of(Solicitations.advertisement(six, machine, Ipv6.sender(bytes)))
              .filter(
                  _ -> Ipv6.address(six.payload(bytes), Ip.ICMP_HEADER).equals(machine.address()));
    } else if (type != 0x8035 && !announces(world, bytes, mac)) {
      return Optional.empty();
    }
    return Optional.of(
        answer.filter(_ -> mac.equals(routersMac(world))).stream()
            .map(each -> new Frame(frame.plug(), each))
            .toList());
  }

  /** Whether the frame is an advertisement to all, of its sender's address and MAC. */
  private static boolean announces(World world, byte[] frame, String mac) {
    if (!Ipv6.carries(frame, Ipv6.ICMP)
        || !HexFormat.of().formatHex(frame, 0, 6).equals("333300000001")) {
      return false;
    }
    byte[] message = world.feature(Ipv6.class).payload(frame);
    return (message[0] & 0xff) == Solicitations.SOLICITATION + 1
        && Ipv6.address(message, Ip.ICMP_HEADER).equals(Ipv6.sender(frame).address())
        && HexFormat.ofDelimiter(":").formatHex(message).endsWith(mac);
  }

  /** The router takes a port's new address for a machine's, if a sender's switch does. */
  private static boolean asksForItsOwn(World world, Frame frame) {
    Ipv6 six = world.feature(Ipv6.class);
    byte[] bytes = frame.bytes();
    return Ipv6.carries(bytes, Ipv6.ICMP)
        && (six.payload(bytes)[0] & 0xff) == Solicitations.SOLICITATION
        && world
            .plugging()
            .owner(frame.plug(), world.view(frame.plug().switchName()))
            .filter(port -> holds(world, port))
            .filter(
                port -> port.address(six).equals(Ipv6.address(six.payload(bytes), Ip.ICMP_HEADER)))
            .isPresent();
  }

  private static boolean speaks(World world, String switchName, String tenant, String mac) {
    // A gateway's claims come from a MAC with another first byte.
    return (mac.endsWith(routersMac(world).substring(2))
            && switchName.equals(Party.Neighbour.GATEWAY))
        || world
            .view(switchName)
            .live(tenant, NETWORK)
            .anyMatch(port -> port.mac().equals(mac) && port.places().contains(switchName));
  }
}
