package dev.tern.agent.answer;

import dev.tern.openflow.PacketIn;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/** A packet that is too large for the far side of a gateway is cut up, or its sender is told. */
final class PathMtu {
  private static final int ICMP = 1;
  private static final int FRAGMENTATION_NEEDED = 0x0304;
  private static final int PACKET_TOO_BIG = 0x0200;
  private static final int QUOTED_BYTES = 520;
  private static final int DONT_FRAGMENT = 0x4000;
  private static final int UNIT = 8;
  private static final int NEXT_HEADER = 6;

  private PathMtu() {}

  static void register(HandlerRegistry handlers) {
    handlers.answers(Question.TOO_LARGE, (packet, _) -> answer(packet, handlers.out));
  }

  static void answer(PacketIn packet, Outbox out) {
    ByteBuf frame = Unpooled.wrappedBuffer(packet.frame());
    int mtu = (int) packet.get(Question.MTU);
    if (Packet6.isIn(packet.frame())) {
      answer6(packet, mtu, out);
      return;
    }
    int flags = frame.getUnsignedShort(Headers.IP_FRAGMENT);
    if (frame.getUnsignedShort(Headers.IP_LENGTH) <= mtu) {
      out.resume(packet, Question.TOO_LARGE, packet.frame()); // It goes with its datagram's others.
    } else if ((flags & DONT_FRAGMENT) == 0) {
      fragments(frame, mtu).forEach(each -> out.resume(packet, Question.TOO_LARGE, each));
    } else if ((flags & DatagramPiece.OFFSET) == 0) {
      out.resume(packet, Question.ERROR, error(frame, mtu));
    }
  }

  /** No router may cut IPv6. An error gets no error, and a datagram only one. */
  private static void answer6(PacketIn asked, int mtu, Outbox out) {
    byte[] frame = asked.frame();
    Packet6 packet = Packet6.in(frame);
    if (frame.length - Headers.IP <= mtu) {
      out.resume(asked, Question.TOO_LARGE, frame);
    } else if (packet.offset() == 0 && !packet.isError()) {
      ByteBuf icmp = Unpooled.buffer().writeShort(PACKET_TOO_BIG).writeShort(0).writeInt(mtu);
      ByteBuf quote = quote(frame);
      icmp.writeBytes(quote, Packet6.LEAST_MTU - Packet6.HEADER_BYTES - icmp.readableBytes());
      out.resume(
          asked,
          Question.ERROR,
          Packet6.frame(packet.to(), packet.from(), Headers.TTL, Packet6.ICMP, icmp));
    }
  }

  /**
   * The user-space tracker calls an error invalid that quotes a fragment. So a first fragment is
   * quoted without its fragment header, as the start of its datagram.
   */
  private static ByteBuf quote(byte[] frame) {
    ByteBuf packet = Unpooled.wrappedBuffer(frame).skipBytes(Headers.IP).slice();
    if (packet.getUnsignedByte(NEXT_HEADER) != Packet6.FRAGMENT) {
      return packet;
    }
    ByteBuf header = packet.readSlice(Packet6.HEADER_BYTES).copy();
    header.setByte(NEXT_HEADER, packet.readSlice(UNIT).readByte());
    return Unpooled.wrappedBuffer(header, packet);
  }

  /** It comes from the packet's destination, so the tracker translates it back like any other. */
  private static byte[] error(ByteBuf frame, int mtu) {
    ByteBuf icmp = Unpooled.buffer().writeShort(FRAGMENTATION_NEEDED).writeShort(0).writeInt(mtu);
    Headers.seal(icmp.writeBytes(frame, Headers.IP, QUOTED_BYTES), 2);
    return Headers.ip(
        Headers.mac(frame, Headers.SOURCE_MAC),
        Headers.mac(frame, 0),
        frame.getInt(Headers.IP_SOURCE),
        frame.getInt(Headers.IP_DESTINATION),
        ICMP,
        icmp);
  }

  /**
   * Open vSwitch drops a small one that is not its datagram's last. So the end of a datagram is cut
   * into full pieces and a rest, and any other part into pieces of about one size.
   */
  static List<byte[]> fragments(ByteBuf frame, int mtu) {
    int start = Headers.payload(frame);
    int header = start - Headers.IP;
    int bytes = frame.getUnsignedShort(Headers.IP_LENGTH) - header;
    int flags = frame.getUnsignedShort(Headers.IP_FRAGMENT);
    int most = (mtu - header) / UNIT * UNIT;
    int count = Math.max(1, Math.ceilDiv(bytes, most));
    int each = (flags & DatagramPiece.MORE) == 0 ? most : UNIT * Math.ceilDiv(bytes, count * UNIT);
    List<byte[]> fragments = new ArrayList<>(count);
    for (int from = 0; from < bytes; from += each) {
      int length = Math.min(each, bytes - from);
      ByteBuf fragment =
          Unpooled.buffer().writeBytes(frame, 0, start).writeBytes(frame, start + from, length);
      fragment.setShort(Headers.IP_LENGTH, header + length);
      fragment.setShort(
          Headers.IP_FRAGMENT,
          (flags + from / UNIT) | (from + length < bytes ? DatagramPiece.MORE : 0));
      fragments.add(Headers.sealed(fragment));
    }
    return fragments;
  }
}
