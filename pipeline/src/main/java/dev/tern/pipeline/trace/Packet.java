package dev.tern.pipeline.trace;

import dev.tern.openflow.Field;
import dev.tern.openflow.Match;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.Packets;
import dev.tern.pipeline.Register;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** A packet's headers and the registers beside it. A field that was never set is 0. */
final class Packet {
  /** TCP's port fields stand for UDP's too: rules read ports only from connection tracking. */
  static final Field SOURCE_PORT = Field.TCP_SRC;

  static final Field DESTINATION_PORT = Field.TCP_DST;

  private static final long BROADCAST = 0xffff_ffff_ffffL;
  private static final List<Field> IP_HEADERS =
      List.of(
          Field.ETH_SRC,
          Field.ETH_DST,
          Field.ETH_TYPE,
          Field.IP_SRC,
          Field.IP_DST,
          Field.IP_PROTO,
          Field.NW_TTL,
          Field.ICMP_TYPE,
          Field.TCP_FLAGS,
          SOURCE_PORT,
          DESTINATION_PORT);

  private final Map<Field, Long> values = new EnumMap<>(Field.class);

  static Packet arpRequest(long mac, int ip, int target) {
    return new Packet()
        .set(Field.ETH_SRC, mac)
        .set(Field.ETH_DST, BROADCAST)
        .set(Field.ETH_TYPE, Packets.ETH_TYPE_ARP)
        .set(Field.ARP_OP, Packets.ARP_REQUEST)
        .set(Field.ARP_SHA, mac)
        .set(Field.ARP_SPA, ip)
        .set(Field.ARP_TPA, target);
  }

  static Packet ip(Probe probe, long destinationMac) {
    Packet packet =
        new Packet()
            .set(Field.ETH_SRC, probe.sourceMac())
            .set(Field.ETH_DST, destinationMac)
            .set(Field.ETH_TYPE, Packets.ETH_TYPE_IP)
            .set(Field.IP_SRC, probe.sourceIp())
            .set(Field.IP_DST, probe.destinationIp())
            .set(Field.NW_TTL, probe.ttl());
    if (probe.protocol() == Probe.Protocol.ICMP) {
      return packet.set(Field.IP_PROTO, Packets.ICMP).set(Field.ICMP_TYPE, Packets.ECHO_REQUEST);
    }
    return packet
        .set(Field.IP_PROTO, probe.protocol() == Probe.Protocol.TCP ? Packets.TCP : Packets.UDP)
        .set(Field.TCP_FLAGS, Packets.SYN)
        .set(SOURCE_PORT, probe.sourcePort())
        .set(DESTINATION_PORT, probe.destinationPort());
  }

  /** What the receiver of this IP packet sends back. */
  Packet reply(int ttl) {
    return headers()
        .swap(Field.ETH_SRC, Field.ETH_DST)
        .swap(Field.IP_SRC, Field.IP_DST)
        .swap(SOURCE_PORT, DESTINATION_PORT)
        .set(Field.ICMP_TYPE, Packets.ECHO_REPLY)
        .set(Field.TCP_FLAGS, Packets.SYN | Packets.ACK)
        .set(Field.NW_TTL, ttl);
  }

  /** Whether it is an echo reply or a SYN-ACK, neither of which can begin a connection. */
  boolean needsConnection() {
    return switch ((int) get(Field.IP_PROTO)) {
      case Packets.ICMP -> get(Field.ICMP_TYPE) == Packets.ECHO_REPLY;
      case Packets.TCP -> get(Field.TCP_FLAGS) != Packets.SYN;
      default -> false;
    };
  }

  /** What of this IP packet goes over a wire. */
  Packet headers() {
    Packet copy = copy();
    copy.values.keySet().retainAll(IP_HEADERS);
    return copy;
  }

  Packet copy() {
    Packet copy = new Packet();
    copy.values.putAll(values);
    return copy;
  }

  long get(Field field) {
    int high = field.firstOverlaidRegister();
    if (high >= 0) {
      return get(Field.register(high)) << 32 | get(Field.register(high + 1));
    }
    return values.getOrDefault(field, 0L);
  }

  long get(Slice slice) {
    return (get(slice.field()) & slice.mask()) >>> slice.offset();
  }

  /** A register of at most 32 bits, as the key or address that it holds. */
  int get(Register register) {
    return (int) get(register.slice());
  }

  Packet set(Field field, long value) {
    return set(field, value, field.fullMask());
  }

  Packet set(Field field, long value, long mask) {
    long whole = (get(field) & ~mask) | (value & mask);
    int high = field.firstOverlaidRegister();
    if (high >= 0) {
      return set(Field.register(high), whole >>> 32).set(Field.register(high + 1), whole);
    }
    values.put(field, whole);
    return this;
  }

  boolean meets(Match match) {
    return match.terms().stream().allMatch(t -> (get(t.field()) & t.mask()) == t.value());
  }

  private Packet swap(Field one, Field other) {
    long held = get(one);
    return set(one, get(other)).set(other, held);
  }
}
