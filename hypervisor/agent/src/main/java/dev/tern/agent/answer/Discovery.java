package dev.tern.agent.answer;

import dev.tern.agent.answer.Packet6.End;
import dev.tern.openflow.Bits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** The messages by which IPv6 finds a neighbour, after RFC 4861. */
final class Discovery {
  static final int ROUTER_SOLICITATION = 133;
  static final int ROUTER_ADVERTISEMENT = 134;
  static final int SOLICITATION = 135;
  static final int ADVERTISEMENT = 136;

  static final int SENDERS_MAC = 1;
  private static final int TARGETS_MAC = 2;

  private static final long LINK_LOCAL = 0xfe80L << 48;
  private static final long LINK_GROUPS = 0xff02L << 48;

  static final Bits UNSPECIFIED = new Bits(0, 0);
  static final End ALL_NODES = End.group(new Bits(LINK_GROUPS, 1));

  /** Every gateway, as its guests see it. */
  static final End ROUTER = new End(Headers.GATEWAY_MAC, new Bits(LINK_LOCAL, 1));

  /** It shows that no router has passed the message on. */
  private static final int HOP_LIMIT = 255;

  private static final int TARGET = 8;
  private static final int OPTIONS = 24;
  private static final int FROM_ROUTER = 1 << 31;
  private static final int SOLICITED = 1 << 30;
  private static final int OVERRIDE = 1 << 29;

  private Discovery() {}

  static boolean is(Packet6 packet, int type) {
    return packet.protocol() == Packet6.ICMP
        && packet.hopLimit() == HOP_LIMIT
        && packet.fragment() == 0
        && packet.payload().getUnsignedShort(0) == type << Byte.SIZE;
  }

  static Bits target(Packet6 packet) {
    return Packet6.readAddress(packet.payload().slice().skipBytes(TARGET));
  }

  /** An answer to a unicast may leave the option out. */
  static long targetsMac(Packet6 advertisement) {
    ByteBuf options = advertisement.payload().slice().skipBytes(OPTIONS);
    while (options.isReadable()) {
      ByteBuf option = options.readSlice(8 * options.getUnsignedByte(options.readerIndex() + 1));
      if (option.getByte(0) == TARGETS_MAC) { // This throws for the forbidden length 0.
        return Headers.mac(option, 2);
      }
    }
    return advertisement.from().mac();
  }

  /** The low half of an address that SLAAC makes from a MAC. */
  static long interfaceId(long mac) {
    return ((mac >>> 24) << 40 | 0xfffeL << 24 | (mac & 0xff_ffff)) ^ 1L << 57;
  }

  /** Whom to answer. A sender that has no address yet hears what goes to all. */
  static End asker(Packet6 question) {
    End from = question.from();
    return from.ip().equals(UNSPECIFIED) ? ALL_NODES : from;
  }

  /** Tells who asked that the target has this MAC. */
  static byte[] answer(Packet6 solicitation, long mac) {
    Bits target = target(solicitation);
    End to = asker(solicitation);
    int flags =
        OVERRIDE | (to.equals(ALL_NODES) ? 0 : SOLICITED) | (mac == ROUTER.mac() ? FROM_ROUTER : 0);
    return advertisement(target, mac, to, flags);
  }

  /** Tells all who know the target that it now has this MAC. */
  static byte[] announce(Bits target, long mac) {
    return advertisement(target, mac, ALL_NODES, OVERRIDE);
  }

  private static byte[] advertisement(Bits target, long mac, End to, int flags) {
    ByteBuf message = Packet6.writeAddress(begin(ADVERTISEMENT).writeInt(flags), target);
    return frame(new End(mac, target), to, withMac(message, TARGETS_MAC, mac));
  }

  /** Asks a MAC, or all if that is {@link Headers#BROADCAST}. */
  static byte[] ask(long toMac, long fromMac, Bits target) {
    return ask(toMac, new End(fromMac, new Bits(LINK_LOCAL, interfaceId(fromMac))), target);
  }

  static byte[] ask(long toMac, End from, Bits target) {
    End to =
        toMac == Headers.BROADCAST
            ? End.group(new Bits(LINK_GROUPS, 0x1_ff00_0000L | (target.low() & 0xff_ffff)))
            : new End(toMac, target);

    ByteBuf message = Packet6.writeAddress(begin(SOLICITATION).writeInt(0), target);
    return frame(from, to, withMac(message, SENDERS_MAC, from.mac()));
  }

  static ByteBuf begin(int type) {
    return Unpooled.buffer().writeInt(type << 24);
  }

  static ByteBuf withMac(ByteBuf message, int option, long mac) {
    return Headers.writeMac(message.writeByte(option).writeByte(1), mac);
  }

  static byte[] frame(End from, End to, ByteBuf message) {
    return Packet6.frame(from, to, HOP_LIMIT, Packet6.ICMP, message);
  }
}
