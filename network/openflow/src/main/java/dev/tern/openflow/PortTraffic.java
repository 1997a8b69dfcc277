package dev.tern.openflow;

import io.netty.buffer.ByteBuf;

/** How many packets have come in by one port of a switch, and gone out by it. */
public record PortTraffic(int number, long in, long out) {
  static final int STATISTICS = 4;

  /** Asks for {@link Reply.Traffic} of all ports. */
  public static ByteBuf askAll(ByteBuf out, int xid) {
    Messages.header(out, Messages.MULTIPART_REQUEST, 24, xid).writeShort(STATISTICS);
    return out.writeZero(6).writeInt(-1).writeZero(4);
  }

  static PortTraffic read(ByteBuf from) {
    ByteBuf entry = from.readSlice(from.getUnsignedShort(from.readerIndex()));
    return new PortTraffic(entry.getInt(4), entry.getLong(16), entry.getLong(24));
  }
}
