package dev.tern.agent.answer;

import dev.tern.openflow.Bits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/**
 * An IPv6 packet in its frame.
 *
 * @param protocol that of the payload, which follows any extension headers
 * @param fragment the fragment header's eight bytes, or 0 if there is none
 * @param fragmentBytes how many bytes follow that header
 */
record Packet6(
    End from,
    End to,
    int hopLimit,
    int protocol,
    long fragment,
    int fragmentBytes,
    ByteBuf payload) {
  static final int ETHER_TYPE = 0x86dd;
  static final int HEADER_BYTES = 40;
  static final int LEAST_MTU = 1280;
  static final int UDP = 17;
  static final int ICMP = 58;

  private static final int HOP_BY_HOP = 0;
  private static final int ROUTING = 43;
  static final int FRAGMENT = 44;
  private static final int AUTHENTICATION = 51;
  private static final int DESTINATION_OPTIONS = 60;
  private static final long FRAGMENT_OFFSET = 0xfff8L << Integer.SIZE;

  /** A sender or a receiver. */
  record End(long mac, Bits ip) {
    static End group(Bits ip) {
      return new End(0x3333_0000_0000L | (ip.low() & 0xffff_ffffL), ip);
    }
  }

  static boolean isIn(byte[] frame) {
    return Headers.etherType(frame) == ETHER_TYPE;
  }

  /** It passes over the same extension headers as Open vSwitch. One that is cut short throws. */
  static Packet6 in(byte[] bytes) {
    ByteBuf frame = Unpooled.wrappedBuffer(bytes);
    int length = HEADER_BYTES + frame.getUnsignedShort(Headers.IP + Integer.BYTES);
    return read(
        frame.slice(Headers.IP, length),
        Headers.mac(frame, Headers.SOURCE_MAC),
        Headers.mac(frame, 0));
  }

  /** As much of a packet as this error quotes. Like a tracker, it ignores the quoted length. */
  Packet6 quoted() {
    return read(payload.slice().skipBytes(Long.BYTES), to.mac, from.mac);
  }

  private static Packet6 read(ByteBuf rest, long fromMac, long toMac) {
    int next = rest.skipBytes(Integer.BYTES + Short.BYTES).readUnsignedByte();
    int hopLimit = rest.readUnsignedByte();
    var from = new End(fromMac, readAddress(rest));
    var to = new End(toMac, readAddress(rest));
    long fragment = 0;
    int fragmentBytes = 0;
    while ((fragment & FRAGMENT_OFFSET) == 0) {
      int at = rest.readerIndex();
      int extension =
          switch (next) {
            case HOP_BY_HOP, ROUTING, DESTINATION_OPTIONS -> 8 * (rest.getUnsignedByte(at + 1) + 1);
            case AUTHENTICATION -> 4 * (rest.getUnsignedByte(at + 1) + 2);
            case FRAGMENT -> Long.BYTES;
            default -> 0;
          };
      if (extension == 0) {
        break;
      }
      if (next == FRAGMENT) {
        fragment = rest.getLong(at);
        fragmentBytes = rest.readableBytes() - extension;
      }
      next = rest.readSlice(extension).readUnsignedByte();
    }
    return new Packet6(from, to, hopLimit, next, fragment, fragmentBytes, rest.slice());
  }

  /** Where a fragment's bytes belong in its datagram. */
  int offset() {
    return (int) ((fragment & FRAGMENT_OFFSET) >>> Integer.SIZE);
  }

  boolean moreFragments() {
    return (fragment & 1L << Integer.SIZE) != 0;
  }

  /** The types of ICMPv6 below 128 are errors. */
  boolean isError() {
    return protocol == ICMP && payload.getByte(0) >= 0;
  }

  /** A frame of ICMPv6 or UDP. This fills in the payload's checksum. */
  static byte[] frame(End from, End to, int hopLimit, int protocol, ByteBuf payload) {
    int length = payload.readableBytes();
    ByteBuf addresses = writeAddress(writeAddress(Unpooled.buffer(), from.ip), to.ip);
    ByteBuf summed = addresses.copy().writeInt(length).writeInt(protocol).writeBytes(payload);
    int checksum = HEADER_BYTES + (protocol == UDP ? 6 : 2);
    Headers.seal(summed, checksum);
    if (protocol == UDP && summed.getShort(checksum) == 0) {
      summed.setShort(checksum, -1); // The same sum. For UDP, 0 would say that there is none.
    }
    ByteBuf out = Headers.ethernet(to.mac, from.mac, ETHER_TYPE).writeInt(6 << 28);
    out.writeShort(length).writeByte(protocol).writeByte(hopLimit).writeBytes(addresses);
    return ByteBufUtil.getBytes(out.writeBytes(summed, HEADER_BYTES, length));
  }

  static Bits readAddress(ByteBuf in) {
    return new Bits(in.readLong(), in.readLong());
  }

  static ByteBuf writeAddress(ByteBuf out, Bits ip) {
    return out.writeLong(ip.high()).writeLong(ip.low());
  }
}
