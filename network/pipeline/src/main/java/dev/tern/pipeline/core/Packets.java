package dev.tern.pipeline.core;

import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.openflow.Bits;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Slice;

/** The protocol numbers and fixed addresses that rules mention. */
public final class Packets {
  /** The ofport of every switch's one Geneve port, with {@code remote_ip=flow key=flow}. */
  public static final int TUNNEL_OFPORT = 65_279;

  /** The MAC of every gateway, so that a VM's ARP cache survives any move of its subnet. */
  public static final long GATEWAY_MAC = Addresses.RESERVED_MACS;

  /**
   * Stands for a router's way out, on the network that has the router's key. It is also the
   * identity of whoever is outside.
   */
  public static final long EXIT_MAC = GATEWAY_MAC | 0x02_0000;

  /** Stands for a broadcast or multicast MAC, since the tunnel has a claim in that bit. */
  public static final long FLOOD_MAC = GATEWAY_MAC | 0x08_0000;

  public static final long BROADCAST = 0xffff_ffff_ffffL;

  public static final int ETH_TYPE_IP = 0x0800;
  public static final int ETH_TYPE_ARP = 0x0806;
  public static final int ETH_TYPE_RARP = 0x8035;
  public static final int ETH_TYPE_IP6 = 0x86dd;
  public static final int ICMP = 1;
  public static final int ICMP6 = 58;
  public static final int TCP = 6;
  public static final int UDP = 17;
  public static final int GRE = 47;
  public static final int ESP = 50;
  public static final int DHCP_SERVER = 67;
  public static final int DHCP_CLIENT = 68;
  public static final int GENEVE = 6081;
  public static final int FIN = 0x01;
  public static final int SYN = 0x02;
  public static final int RST = 0x04;
  public static final int ACK = 0x10;
  public static final int ARP_REQUEST = 1;
  public static final int ARP_REPLY = 2;
  public static final int ECHO_REQUEST = 8;
  public static final int ECHO_REPLY = 0;
  public static final int ECHO_REQUEST6 = 128;
  public static final int ECHO_REPLY6 = 129;
  public static final int ROUTER_ADVERTISEMENT = 134;
  public static final int NEIGHBOUR_SOLICITATION = 135;
  public static final int NEIGHBOUR_ADVERTISEMENT = 136;

  /** The hop limit of neighbour discovery, which shows that no router has passed the packet on. */
  public static final int ON_LINK_TTL = 255;

  /** The width of a VNI, and so of a network's key. */
  public static final int NETWORK_BITS = 24;

  /** Of a MAC. */
  public static final int MULTICAST_BIT = 40;

  public static final Match IP = Match.ANY.with(MatchField.ETH_TYPE, ETH_TYPE_IP);
  public static final Match ARP = Match.ANY.with(MatchField.ETH_TYPE, ETH_TYPE_ARP);

  public static final Match IP6 = Match.ANY.with(MatchField.ETH_TYPE, ETH_TYPE_IP6);
  public static final Match WHOLE_TCP = IP.with(MatchField.IP_PROTO, TCP).with(Fragment.NO);
  public static final Match TCP_SYN = segment(SYN);
  public static final Match TCP_RESET = segment(RST);

  /** What may answer a SYN: an ACK, with or without a SYN of its own. */
  public static final Match TCP_ANSWER = WHOLE_TCP.with(MatchField.TCP_FLAGS, ACK, ACK | FIN | RST);

  public static final Match TCP_SYN_ACK =
      WHOLE_TCP.with(MatchField.TCP_FLAGS, SYN | ACK, SYN | ACK);

  public static final Match FROM_TUNNEL = Match.ANY.with(MatchField.IN_PORT, TUNNEL_OFPORT);

  /** A copy of a frame for one of the ports that share an address. */
  public static final Match TO_A_SLOT =
      Match.ANY.with(MatchField.ETH_DST, 0x0e80_0000_0000L, 0xfff0_0000_0000L);

  /** Of a routed frame, until it is delivered. */
  public static final Slice SOURCE_NETWORK = MatchField.ETH_SRC.slice(0, NETWORK_BITS);

  private Packets() {}

  /** With just these among the flags that open, acknowledge and end a connection. */
  public static Match segment(int flags) {
    return WHOLE_TCP.with(MatchField.TCP_FLAGS, flags, SYN | ACK | FIN | RST);
  }

  /** A segment that says nothing of who opened its connection. */
  public static Match inTheMiddle(Match tcp) {
    return tcp.with(MatchField.TCP_FLAGS, ACK, SYN | ACK);
  }

  /** A match sees no type in a fragment. */
  public static Match icmp6(int type) {
    return IP6.with(MatchField.IP_PROTO, ICMP6).with(MatchField.ICMPV6_TYPE, type);
  }

  public static Match exactly(Match match, MatchField field, IpAddress ip) {
    return within(match, field, Cidr.of(ip));
  }

  public static long unsigned(int ip) {
    return Integer.toUnsignedLong(ip);
  }

  /** The field must be of the range's family. */
  public static Match within(Match match, MatchField field, Cidr range) {
    IpAddress first = range.first();
    return switch (first.family()) {
      case IPV4 -> match.withPrefix(field, first.toInt(), range.prefix());
      case IPV6 ->
          match.with(field, new Bits(first.high(), first.low()), Bits.prefix(range.prefix()));
    };
  }
}
