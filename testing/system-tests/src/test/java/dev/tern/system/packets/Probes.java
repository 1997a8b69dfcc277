package dev.tern.system.packets;

import dev.tern.pipeline.RandomTenants;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.system.packets.Intent.Machine;
import java.util.List;
import java.util.Random;

/** Seeded first packets: most as a well-behaved machine would send them, some not. */
final class Probes {
  private static final List<Kind> KINDS =
      List.of(Kind.ARP_REQUEST, Kind.PING, Kind.PING, Kind.UDP, Kind.UDP, Kind.SYN, Kind.SYN);
  private static final List<String> FAR =
      List.of("172.16.1.9", "172.20.0.1", "8.8.8.8", "10.0.2.77");

  private final Random random;

  /** Each probe has its own, so it is the first of its connection. No service uses them. */
  private int sourcePort = 2_000;

  Probes(Random random) {
    this.random = random;
  }

  Datagram from(Machine sender, Intent intent) {
    List<Machine> own =
        intent.machines().stream().filter(each -> each.tenant().equals(sender.tenant())).toList();
    Machine peer = pick(own.isEmpty() || chance(10) ? intent.machines() : own);
    Kind kind = chance(100) ? pick(List.of(Kind.ARP_REPLY, Kind.PONG, Kind.SYN_ACK)) : pick(KINDS);
    boolean arp = kind.protocol.equals("arp");

    String ip = chance(8) ? Intent.text(peer.subnet(), "gateway_ip") : peer.ip();
    ip = chance(8) ? pick(FAR) : ip;
    boolean neighbour = ip.equals(peer.ip()) && peer.network().equals(sender.network());
    String mac = neighbour != chance(8) ? peer.mac() : Reachability.GATEWAY_MAC;
    mac = kind == Kind.ARP_REQUEST || chance(50) ? Datagram.BROADCAST : mac;

    int source = arp ? 0 : ++sourcePort;
    int service = arp || kind.protocol.equals("icmp") ? source : pick(RandomTenants.SERVICE_PORTS);
    End from =
        new End(
            chance(30) ? peer.mac() : sender.mac(), chance(25) ? peer.ip() : sender.ip(), source);
    if (!sender.ranges().isEmpty() && chance(3)) {
      from = new End(from.mac(), pick(FAR), source);
    }
    return new Datagram(kind, from, new End(mac, ip, service), chance(10) ? random.nextInt(3) : 64);
  }

  /** A SYN to make an odd packet of. */
  Datagram syn(Machine sender, Intent intent) {
    Datagram any = from(sender, intent);
    return any.kind() == Kind.SYN ? any : syn(sender, intent);
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  boolean chance(int oneIn) {
    return random.nextInt(oneIn) == 0;
  }
}
