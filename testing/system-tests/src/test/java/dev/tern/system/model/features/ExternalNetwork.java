package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;

import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Intent;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Opening;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.End;
import dev.tern.system.model.Party;
import dev.tern.system.model.Way;
import dev.tern.system.model.World;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The physical network beyond the gateways. It has one gateway at a time. */
final class ExternalNetwork implements Feature {
  static final String NAME = "public";
  static final String RANGE = "203.0.113.0/24";
  static final String NEXT_HOP = "203.0.113.1";
  static final String NEXT_HOPS_MAC = "52:54:00:ff:00:01";
  static final String OUTSIDE_MACS = "0a:74";

  private static final List<String> GATEWAYS = List.of("hv-1", "hv-2");

  /** There are few, so that each soon passes to another tenant. */
  private static final int ADDRESSES = 16;

  private String gateway = GATEWAYS.getFirst();

  /** With one switch in the list, a slow machine sets off no failover of its own. */
  static final class Failover implements Upheaval {
    @Override
    public String name() {
      return "failover";
    }

    @Override
    public int weight() {
      return 3;
    }

    @Override
    public List<String> never() {
      return List.of("switched");
    }

    @Override
    public void strike(World world, Machine guest, Stage stage) {
      ExternalNetwork network = world.feature(ExternalNetwork.class);
      String next = GATEWAYS.get(1 - GATEWAYS.indexOf(network.gateway));
      if (world.hasAgent(next) && !world.lags(next)) {
        network.gateway = next;
        network.put(world);
        stage.play(outsideAddresses(world.intent()).toArray(String[]::new));
      }
    }
  }

  @Override
  public String name() {
    return "external network";
  }

  @Override
  public void furnish(World world) {
    put(world);
    GATEWAYS.forEach(world.plugging()::plugUplink);
  }

  private void put(World world) {
    Family six = world.feature(Ipv6.class);
    String fields =
        gateway.equals(GATEWAYS.getFirst())
            ? "'tenants':null,'cidr':'%s'".formatted(RANGE)
            : restricted();
    world.change(
        "{'op':'put','kind':'external_network','name':'%s',%s,'cidr6':'%s','pool6':'%s','mtu':%d,'down_switches':[],'switches':['%s']}"
            .formatted(
                NAME, fields, six.like(RANGE), six.like(PublicPrefix.POOL), mtu(gateway), gateway));
  }

  /** With its second gateway, all addresses are of a further range, and the tenants are listed. */
  private static String restricted() {
    return "'tenants':['%s','%s'],'cidr':'198.18.0.0/30','ranges':[{'cidr':'%s'}]"
        .formatted(Witnesses.TENANT, String.join("','", Estates.TENANTS), RANGE);
  }

  /** It changes with the gateway, so that either side is at times the narrower. */
  static int mtu(String gateway) {
    return gateway.equals(GATEWAYS.getFirst()) ? 1400 : 1500;
  }

  String gateway() {
    return gateway;
  }

  static List<String> outsideAddresses(Intent intent) {
    return Stream.concat(
            intent.all("router").map(each -> text(each, "external_ip")),
            intent.all("floating_ip").map(each -> text(each, "ip")))
        .filter(ip -> !ip.isEmpty())
        .toList();
  }

  /** While a gateway may lag, no address passes to another tenant. */
  static String freeAddress(World world, String tenant) {
    int first = world.lagging() ? 30 + ADDRESSES * Estates.TENANTS.indexOf(tenant) : 10;
    List<String> taken = outsideAddresses(world.intent());
    return world.pick(
        IntStream.range(first, first + ADDRESSES)
            .mapToObj(host -> "203.0.113." + host)
            .filter(ip -> !taken.contains(ip))
            .toList());
  }

  /**
   * Whether a port may be calling the outside address that it leaves from. With no ports to tell
   * the two directions apart, the packet is then its own reply.
   */
  static boolean mayTurnBack(World world, Packet packet, List<Way> ways) {
    String target = packet.to().address();
    return ways.isEmpty()
        ? outsideAddresses(world.intent()).contains(target)
        : ways.stream().anyMatch(way -> way.packet.from().address().equals(target));
  }

  /** A host outside calls an outside address. */
  static Opening call(Family family, String from, String to) {
    var source = new End(NEXT_HOPS_MAC, from);
    return new Opening(
        new Party.Outside(), family, source, new End(family.mac(OUTSIDE_MACS, to), to), Packet.TTL);
  }
}
