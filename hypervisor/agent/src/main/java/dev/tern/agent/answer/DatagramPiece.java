package dev.tern.agent.answer;

import dev.tern.openflow.Bits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * A packet of either family, as the whole of its datagram or a fragment of that.
 *
 * @param bytes how many of the datagram's a fragment has, from the offset on
 */
record DatagramPiece(
    Datagram of, int protocol, int offset, int bytes, boolean more, ByteBuf payload) {
  static final int MORE = 0x2000;
  static final int OFFSET = 0x1fff;

  /** An IPv4 address is in the low bits. */
  record Datagram(boolean ipv6, Bits source, Bits destination, int id) {}

  static DatagramPiece in(byte[] bytes) {
    if (Packet6.isIn(bytes)) {
      Packet6 packet = Packet6.in(bytes);
      return new DatagramPiece(
          new Datagram(true, packet.from().ip(), packet.to().ip(), (int) packet.fragment()),
          packet.protocol(),
          packet.offset(),
          packet.fragmentBytes(),
          packet.moreFragments(),
          packet.payload());
    }
    ByteBuf frame = Unpooled.wrappedBuffer(bytes);
    int protocol = frame.getUnsignedByte(Headers.IP_PROTOCOL);
    int flags = frame.getShort(Headers.IP_FRAGMENT);
    int start = Headers.payload(frame);
    return new DatagramPiece(
        new Datagram(
            false,
            new Bits(0, frame.getUnsignedInt(Headers.IP_SOURCE)),
            new Bits(0, frame.getUnsignedInt(Headers.IP_DESTINATION)),
            // Each protocol has ids of its own.
            protocol << Short.SIZE | frame.getUnsignedShort(Headers.IP_FRAGMENT - Short.BYTES)),
        protocol,
        (flags & OFFSET) * Long.BYTES,
        Headers.IP + frame.getUnsignedShort(Headers.IP_LENGTH) - start,
        (flags & MORE) != 0,
        frame.skipBytes(start).slice());
  }

  boolean isWhole() {
    return offset == 0 && !more;
  }
}
