package dev.tern.pipeline.trace;

import dev.tern.model.IpAddress;
import dev.tern.openflow.Bits;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** A packet's headers and the registers beside it. A field that was never set is 0. */
final class Packet {
  /** TCP's port fields stand for UDP's too. */
  static final MatchField SOURCE_PORT = MatchField.TCP_SRC;

  static final MatchField DESTINATION_PORT = MatchField.TCP_DST;

  private static final List<MatchField> HEADERS =
      List.of(
          MatchField.ARP_OP,
          MatchField.ARP_SHA,
          MatchField.ARP_SPA,
          MatchField.ARP_TPA,
          MatchField.ND_TARGET,
          MatchField.ETH_SRC,
          MatchField.ETH_DST,
          MatchField.ETH_TYPE,
          MatchField.IP_SRC,
          MatchField.IP_DST,
          MatchField.IPV6_SRC,
          MatchField.IPV6_DST,
          MatchField.IP_PROTO,
          MatchField.NW_TTL,
          MatchField.ICMP_TYPE,
          MatchField.TCP_FLAGS,
          SOURCE_PORT,
          DESTINATION_PORT);

  private final Map<MatchField, Long> values = new EnumMap<>(MatchField.class);

  /** The high halves of the fields of 128 bits. */
  private final Map<MatchField, Long> highValues = new EnumMap<>(MatchField.class);

  /** An ARP request or a neighbour solicitation. */
  static Packet asking(long mac, IpAddress ip, IpAddress target) {
    if (target.isV6()) {
      IpAddress group = IpAddress.v6(0xff02L << 48, 0x1_ff00_0000L | (target.low() & 0xff_ffff));
      return ip(mac, ip, multicastMac(group), group, Packets.ON_LINK_TTL)
          .set(MatchField.IP_PROTO, Packets.ICMP6)
          .set(MatchField.ICMP_TYPE, Packets.NEIGHBOUR_SOLICITATION)
          .set(MatchField.ND_TARGET, target);
    }
    return new Packet()
        .set(MatchField.ETH_SRC, mac)
        .set(MatchField.ETH_DST, Packets.BROADCAST)
        .set(MatchField.ETH_TYPE, Packets.ETH_TYPE_ARP)
        .set(MatchField.ARP_OP, Packets.ARP_REQUEST)
        .set(MatchField.ARP_SHA, mac)
        .set(MatchField.ARP_SPA, ip)
        .set(MatchField.ARP_TPA, target);
  }

  static long multicastMac(IpAddress group) {
    return group.isV6()
        ? 0x3333_0000_0000L | (group.low() & 0xffff_ffffL)
        : 0x0100_5e00_0000L | (group.low() & 0x7f_ffff);
  }

  private static Packet ip(long fromMac, IpAddress from, long toMac, IpAddress to, int ttl) {
    return new Packet()
        .set(MatchField.ETH_SRC, fromMac)
        .set(MatchField.ETH_DST, toMac)
        .set(MatchField.ETH_TYPE, to.isV6() ? Packets.ETH_TYPE_IP6 : Packets.ETH_TYPE_IP)
        .between(from, to)
        .set(MatchField.NW_TTL, ttl);
  }

  static Packet ip(Probe probe, long destinationMac) {
    Packet packet =
        ip(probe.sourceMac(), probe.sourceIp(), destinationMac, probe.destinationIp(), probe.ttl());
    if (probe.protocol() == Probe.Protocol.ICMP || probe.protocol().number == packet.icmp()) {
      return packet
          .set(MatchField.IP_PROTO, packet.icmp())
          .set(MatchField.ICMP_TYPE, packet.echoRequest());
    }
    return packet
        .set(MatchField.IP_PROTO, probe.protocol().number)
        .set(MatchField.TCP_FLAGS, Packets.SYN)
        .set(SOURCE_PORT, probe.sourcePort())
        .set(DESTINATION_PORT, probe.destinationPort());
  }

  /** What the receiver of this IP packet sends back. */
  Packet reply(int ttl) {
    return headers()
        .swap(MatchField.ETH_SRC, MatchField.ETH_DST)
        .between(destination(), source())
        .swap(SOURCE_PORT, DESTINATION_PORT)
        .set(MatchField.ICMP_TYPE, echoReply())
        .set(MatchField.TCP_FLAGS, Packets.SYN | Packets.ACK)
        .set(MatchField.NW_TTL, ttl);
  }

  /** Whether it is an echo reply or a SYN-ACK, neither of which can begin a connection. */
  boolean needsConnection() {
    long protocol = get(MatchField.IP_PROTO);
    return protocol == icmp()
        ? get(MatchField.ICMP_TYPE) == echoReply()
        : protocol == Packets.TCP && get(MatchField.TCP_FLAGS) != Packets.SYN;
  }

  boolean isV6() {
    return get(MatchField.ETH_TYPE) == Packets.ETH_TYPE_IP6;
  }

  /** Whether it is an ARP request or a neighbour solicitation. */
  boolean asks() {
    return get(MatchField.ETH_TYPE) == Packets.ETH_TYPE_ARP
        || get(MatchField.ICMP_TYPE) == Packets.NEIGHBOUR_SOLICITATION;
  }

  int icmp() {
    return isV6() ? Packets.ICMP6 : Packets.ICMP;
  }

  int echoRequest() {
    return isV6() ? Packets.ECHO_REQUEST6 : Packets.ECHO_REQUEST;
  }

  int echoReply() {
    return isV6() ? Packets.ECHO_REPLY6 : Packets.ECHO_REPLY;
  }

  IpAddress source() {
    return address(MatchField.IP_SRC, MatchField.IPV6_SRC);
  }

  IpAddress destination() {
    return address(MatchField.IP_DST, MatchField.IPV6_DST);
  }

  /** What it {@link #asks} for. */
  IpAddress target() {
    return address(MatchField.ARP_TPA, MatchField.ND_TARGET);
  }

  private IpAddress address(MatchField narrow, MatchField wide) {
    return isV6() ? IpAddress.v6(high(wide), get(wide)) : IpAddress.v4((int) get(narrow));
  }

  Packet between(IpAddress from, IpAddress to) {
    return set(isV6() ? MatchField.IPV6_SRC : MatchField.IP_SRC, from)
        .set(isV6() ? MatchField.IPV6_DST : MatchField.IP_DST, to);
  }

  Packet set(MatchField field, IpAddress address) {
    return write(field.all(), new Bits(address.high(), address.low()));
  }

  /** A slice is a whole field, or lies within one half of it. */
  Bits read(Slice slice) {
    return slice.bits() > Long.SIZE
        ? new Bits(high(slice.field()), get(slice.field()))
        : new Bits(0, get(slice));
  }

  Packet write(Slice slice, Bits value) {
    return slice.bits() > Long.SIZE
        ? set(new Match.Term(slice.field(), value, Bits.ALL))
        : set(slice, value.low());
  }

  /** What of this packet goes over a wire. */
  Packet headers() {
    Packet copy = copy();
    copy.values.keySet().retainAll(HEADERS);
    copy.highValues.keySet().retainAll(HEADERS);
    return copy;
  }

  Packet copy() {
    Packet copy = new Packet();
    copy.values.putAll(values);
    copy.highValues.putAll(highValues);
    return copy;
  }

  long get(MatchField field) {

    int high = field.firstOverlaidRegister();
    if (high >= 0) {
      return get(MatchField.register(high)) << 32 | get(MatchField.register(high + 1));
    }
    return values.getOrDefault(keptAs(field), 0L);
  }

  private static MatchField keptAs(MatchField field) {
    return switch (field) {
      case UDP_SRC -> SOURCE_PORT;
      case UDP_DST -> DESTINATION_PORT;
      case ICMPV6_TYPE -> MatchField.ICMP_TYPE;
      default -> field;
    };
  }

  long get(Slice slice) {
    if (slice.offset() >= Long.SIZE) {
      Slice low = lowered(slice);
      return (high(slice.field()) & low.mask()) >>> low.offset();
    }
    return (get(slice.field()) & slice.mask()) >>> slice.offset();
  }

  /** A register of at most 32 bits, as the key or address that it holds. */
  int get(Register register) {
    return (int) get(register.slice());
  }

  Packet set(MatchField field, long value) {
    return set(field, value, field.fullMask());
  }

  Packet set(MatchField field, long value, long mask) {
    long whole = (get(field) & ~mask) | (value & mask);
    int high = field.firstOverlaidRegister();
    if (high >= 0) {
      return set(MatchField.register(high), whole >>> 32).set(MatchField.register(high + 1), whole);
    }
    values.put(keptAs(field), whole);
    return this;
  }

  Packet set(Slice slice, long value) {
    if (slice.offset() >= Long.SIZE) {
      Slice low = lowered(slice);
      return setHigh(slice.field(), low.place(value), low.mask());
    }
    return set(slice.field(), slice.place(value), slice.mask());
  }

  Packet set(Match.Term term) {
    set(term.field(), term.value(), term.mask());
    return term.highMask() == 0 ? this : setHigh(term.field(), term.highValue(), term.highMask());
  }

  private Packet setHigh(MatchField field, long value, long mask) {
    highValues.put(field, (high(field) & ~mask) | value);
    return this;
  }

  private long high(MatchField field) {
    return highValues.getOrDefault(field, 0L);
  }

  private static Slice lowered(Slice high) {
    return high.field().slice(high.offset() - Long.SIZE, high.bits());
  }

  boolean meets(Match match) {
    return match.terms().stream().allMatch(t -> t.isMetBy(high(t.field()), get(t.field())));
  }

  private Packet swap(MatchField one, MatchField other) {
    long held = get(one);
    return set(one, get(other)).set(other, held);
  }
}
