package dev.tern.agent.answer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * A packet of either family, whose addresses and ports are changed in place. Checksums are adjusted
 * by the difference, so it may be a fragment, or the part of a packet that an error quotes.
 *
 * @param header starts at the IP header
 * @param transport starts at the next protocol's header. It is empty in a later fragment
 * @param error the packet that quotes this one
 */
record EditedPacket(
    ByteBuf frame, ByteBuf header, int protocol, ByteBuf transport, @Nullable EditedPacket error) {
  private static final int ICMP = 1;
  private static final int TCP = 6;
  private static final int HEADER_SUM = 10;

  enum Side {
    SOURCE,
    DESTINATION;

    Side other() {
      return this == SOURCE ? DESTINATION : SOURCE;
    }

    /** Where its field is, of two of this size. */
    int offset(int bytes) {
      return this == SOURCE ? 0 : bytes;
    }
  }

  static EditedPacket in(byte[] bytes) {
    ByteBuf frame = Unpooled.wrappedBuffer(bytes);
    DatagramPiece piece = DatagramPiece.in(bytes);
    return new EditedPacket(
        frame,
        from(frame, Headers.IP),
        piece.protocol(),
        piece.offset() == 0 ? piece.payload() : Unpooled.EMPTY_BUFFER,
        null);
  }

  /** What this error quotes. */
  EditedPacket quote() {
    ByteBuf quoted = from(transport, Long.BYTES);
    if (isV6()) {
      Packet6 packet = Packet6.in(frame.array()).quoted();
      return quote(quoted, packet.protocol(), packet.offset(), packet.payload());
    }
    return quote(
        quoted,
        quoted.getUnsignedByte(Headers.IP_PROTOCOL - Headers.IP),
        quoted.getShort(Headers.IP_FRAGMENT - Headers.IP) & DatagramPiece.OFFSET,
        from(quoted, Integer.BYTES * (quoted.getByte(0) & 15)));
  }

  private EditedPacket quote(ByteBuf start, int quotedProtocol, int offset, ByteBuf rest) {
    return new EditedPacket(
        frame, start, quotedProtocol, offset == 0 ? rest : Unpooled.EMPTY_BUFFER, this);
  }

  private static ByteBuf from(ByteBuf bytes, int start) {
    return bytes.slice().skipBytes(start).slice();
  }

  private boolean isV6() {
    return Packet6.isIn(frame.array());
  }

  boolean isIcmp() {
    return protocol == (isV6() ? Packet6.ICMP : ICMP) && transport.isReadable();
  }

  boolean hasPorts() {
    return (protocol == TCP || protocol == Packet6.UDP) && transport.isReadable();
  }

  ByteBuf address(Side side) {
    int bytes = isV6() ? 16 : 4;
    return header.slice((isV6() ? 8 : 12) + side.offset(bytes), bytes);
  }

  int port(Side side) {
    return transport.getUnsignedShort(side.offset(Short.BYTES));
  }

  /** Takes the address from the end of the bytes. */
  void setAddress(Side side, ByteBuf bytes) {
    ByteBuf field = address(side);
    int start = bytes.writerIndex() - field.capacity();
    for (int at = 0; at < field.capacity(); at += Short.BYTES) {
      int change = write(field, at, bytes.getUnsignedShort(start + at));
      if (!isV6()) {
        write(header, HEADER_SUM, adjusted(header.getUnsignedShort(HEADER_SUM), change));
      }
      if (isV6() || !isIcmp()) {
        adjustSum(change);
      }
    }
  }

  void setPort(Side side, int port) {
    adjustSum(write(transport, side.offset(Short.BYTES), port));
  }

  /** A quote may end before the sum. UDP spells a missing sum as 0, and so that sum otherwise. */
  private void adjustSum(int change) {
    boolean udp = protocol == Packet6.UDP;
    int at = udp ? 6 : protocol == TCP ? 16 : 2;
    if (transport.isReadable(at + Short.BYTES) && !(udp && transport.getShort(at) == 0)) {
      int sum = adjusted(transport.getUnsignedShort(at), change);
      write(transport, at, udp && sum == 0 ? 0xffff : sum);
    }
  }

  private static int adjusted(int sum, int change) {
    return Math.floorMod(sum - change, 0xffff);
  }

  /** Returns by how much the word has grown. */
  private int write(ByteBuf bytes, int at, int word) {
    int change = word - bytes.getUnsignedShort(at);
    bytes.setShort(at, word);
    if (error != null) {
      error.adjustSum(change);
    }
    return change;
  }
}
