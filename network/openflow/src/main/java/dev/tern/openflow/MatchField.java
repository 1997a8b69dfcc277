package dev.tern.openflow;

import java.util.Locale;
import java.util.Objects;

/**
 * A packet or pipeline field. The order of the constants is the order of a match, in bytes and in
 * text, and puts each prerequisite before the fields that need it. The table in {@code
 * testing/simswitch/field.c} mirrors it.
 */
public enum MatchField {
  IN_PORT(Oxm.basic(0), 32, Style.DECIMAL),
  METADATA(Oxm.basic(2), 64, Style.HEX),
  TUN_ID(Oxm.basic(38), Oxm.nicira(16), 64, Style.HEX),
  TUN_SRC(Oxm.nicira(31), 32, Style.IPV4),
  TUN_DST(Oxm.nicira(32), 32, Style.IPV4),
  REG0(Oxm.nicira(0), 32, Style.HEX),
  REG1(Oxm.nicira(1), 32, Style.HEX),
  REG2(Oxm.nicira(2), 32, Style.HEX),
  REG3(Oxm.nicira(3), 32, Style.HEX),
  REG4(Oxm.nicira(4), 32, Style.HEX),
  REG5(Oxm.nicira(5), 32, Style.HEX),
  REG6(Oxm.nicira(6), 32, Style.HEX),
  REG7(Oxm.nicira(7), 32, Style.HEX),
  REG8(Oxm.nicira(8), 32, Style.HEX),
  REG9(Oxm.nicira(9), 32, Style.HEX),
  REG10(Oxm.nicira(10), 32, Style.HEX),
  REG11(Oxm.nicira(11), 32, Style.HEX),
  REG12(Oxm.nicira(12), 32, Style.HEX),
  REG13(Oxm.nicira(13), 32, Style.HEX),
  REG14(Oxm.nicira(14), 32, Style.HEX),
  REG15(Oxm.nicira(15), 32, Style.HEX),
  /** REG0 (the high half) and REG1 as one field. A match holds it as those two. */
  XREG0(Oxm.packetRegister(0), 64, Style.HEX),
  XREG1(Oxm.packetRegister(1), 64, Style.HEX),
  XREG2(Oxm.packetRegister(2), 64, Style.HEX),
  XREG3(Oxm.packetRegister(3), 64, Style.HEX),
  XREG4(Oxm.packetRegister(4), 64, Style.HEX),
  XREG5(Oxm.packetRegister(5), 64, Style.HEX),
  XREG6(Oxm.packetRegister(6), 64, Style.HEX),
  XREG7(Oxm.packetRegister(7), 64, Style.HEX),
  CONJ_ID(Oxm.nicira(37), 32, Style.DECIMAL),
  /** Its bits are in {@link CtState}. */
  CT_STATE(Oxm.nicira(105), 32, Style.CT_STATE),
  CT_ZONE(Oxm.nicira(106), 16, Style.DECIMAL),
  CT_MARK(Oxm.nicira(107), 32, Style.HEX),
  /** A {@code long} covers the low 64 of its 128 bits, and {@link Bits} all of them. */
  CT_LABEL(Oxm.nicira(108), 128, Style.HEX),
  ETH_SRC(Oxm.basic(4), Oxm.legacy(2), 48, Style.MAC),
  ETH_DST(Oxm.basic(3), Oxm.legacy(1), 48, Style.MAC),
  ETH_TYPE(Oxm.basic(5), Oxm.legacy(3), 16, Style.HEX),
  /** Bit 0x1000 says that there is a tag, so 0x1000/0x1000 matches every tagged frame. */
  VLAN_VID(Oxm.basic(6), 13, Style.HEX),
  IP_SRC(Oxm.basic(11), Oxm.legacy(7), 32, Style.IPV4),
  IP_DST(Oxm.basic(12), Oxm.legacy(8), 32, Style.IPV4),
  IPV6_SRC(Oxm.basic(26), Oxm.nicira(19), 128, Style.IPV6),
  IPV6_DST(Oxm.basic(27), Oxm.nicira(20), 128, Style.IPV6),
  IP_PROTO(Oxm.basic(10), Oxm.legacy(6), 8, Style.DECIMAL),
  NW_TTL(Oxm.nicira(29), 8, Style.DECIMAL),
  /** Matched through {@link Fragment}. */
  IP_FRAG(Oxm.nicira(26), 2, Style.FRAGMENT),
  TCP_SRC(Oxm.basic(13), Oxm.legacy(9), 16, Style.DECIMAL),
  TCP_DST(Oxm.basic(14), Oxm.legacy(10), 16, Style.DECIMAL),
  TCP_FLAGS(Oxm.basic(42), Oxm.nicira(34), 12, Style.HEX),
  UDP_SRC(Oxm.basic(15), Oxm.legacy(11), 16, Style.DECIMAL),
  UDP_DST(Oxm.basic(16), Oxm.legacy(12), 16, Style.DECIMAL),
  ICMP_TYPE(Oxm.basic(19), Oxm.legacy(13), 8, Style.DECIMAL),
  ICMP_CODE(Oxm.basic(20), Oxm.legacy(14), 8, Style.DECIMAL),
  ICMPV6_TYPE(Oxm.basic(29), Oxm.nicira(21), 8, Style.DECIMAL),
  ICMPV6_CODE(Oxm.basic(30), Oxm.nicira(22), 8, Style.DECIMAL),
  /** Needs a match on the ICMPV6_TYPE of a neighbour solicitation or advertisement. */
  ND_TARGET(Oxm.basic(31), Oxm.nicira(23), 128, Style.IPV6),
  /** The MAC in a solicitation's option. Writing it adds no option. */
  ND_SLL(Oxm.basic(32), Oxm.nicira(24), 48, Style.MAC),
  /** The same in an advertisement's. */
  ND_TLL(Oxm.basic(33), Oxm.nicira(25), 48, Style.MAC),
  ARP_OP(Oxm.basic(21), Oxm.legacy(15), 16, Style.DECIMAL),
  ARP_SPA(Oxm.basic(22), Oxm.legacy(16), 32, Style.IPV4),
  ARP_TPA(Oxm.basic(23), Oxm.legacy(17), 32, Style.IPV4),
  ARP_SHA(Oxm.basic(24), Oxm.nicira(17), 48, Style.MAC),
  ARP_THA(Oxm.basic(25), Oxm.nicira(18), 48, Style.MAC),
  /** The source of the tracked connection's first packet. Needs a match on a valid CT_STATE. */
  CT_NW_SRC(Oxm.nicira(120), 32, Style.IPV4),
  CT_NW_DST(Oxm.nicira(121), 32, Style.IPV4),
  CT_IPV6_SRC(Oxm.nicira(122), 128, Style.IPV6),
  CT_IPV6_DST(Oxm.nicira(123), 128, Style.IPV6),
  CT_NW_PROTO(Oxm.nicira(119), 8, Style.DECIMAL),
  /** Match it only beside CT_NW_PROTO: otherwise Open vSwitch leaves it out of a dump. */
  CT_TP_SRC(Oxm.nicira(124), 16, Style.DECIMAL),
  CT_TP_DST(Oxm.nicira(125), 16, Style.DECIMAL);

  /** How a value is spelled. */
  enum Style {
    DECIMAL,
    HEX,
    MAC,
    IPV4,
    IPV6,
    CT_STATE,
    FRAGMENT
  }

  private static final MatchField[] ALL = values();

  final int id;
  final int olderId;
  final Style style;
  final String text;
  private final int bits;

  MatchField(int id, int bits, Style style) {
    this(id, id, bits, style);
  }

  MatchField(int id, int olderId, int bits, Style style) {
    this.id = id;
    this.olderId = olderId;
    this.bits = bits;
    this.style = style;
    this.text = name().toLowerCase(Locale.ROOT);
  }

  /** One of REG0 to REG15. */
  @SuppressWarnings("EnumOrdinal")
  public static MatchField register(int index) {
    return ALL[REG0.ordinal() + Objects.checkIndex(index, 16)];
  }

  public int bits() {
    return bits;
  }

  /** The mask of an exact match, or its low 64 bits. */
  public long fullMask() {
    return bits >= Long.SIZE ? -1L : (1L << bits) - 1;
  }

  /** The whole field. */
  public Slice all() {
    return new Slice(this, 0, bits);
  }

  /** So many bits, from this offset up. */
  public Slice slice(int offset, int bits) {
    return new Slice(this, offset, bits);
  }

  /** Whether it has more bits than a {@code long}. */
  public boolean wide() {
    return bits > Long.SIZE;
  }

  int bytes() {
    return (bits + 7) / 8;
  }

  /** The first of the two registers that this field overlays, or -1. */
  public int firstOverlaidRegister() {
    int index = id - XREG0.id;
    return index >= 0 && index < 8 ? 2 * index : -1;
  }

  /** Refuses what a switch would refuse or silently change. */
  void check(long value, long mask) {
    if ((mask & ~fullMask()) != 0 || (value & ~mask) != 0) {
      throw new IllegalArgumentException(
          "0x%x/0x%x does not fit the %d bits of %s".formatted(value, mask, bits, text));
    }
  }

  boolean maskable() {
    return switch (this) {
      case IN_PORT, CONJ_ID, CT_ZONE, ETH_TYPE, IP_PROTO, NW_TTL -> false;
      case ICMP_TYPE, ICMP_CODE, ICMPV6_TYPE, ICMPV6_CODE, ARP_OP, CT_NW_PROTO -> false;
      default -> true;
    };
  }
}
