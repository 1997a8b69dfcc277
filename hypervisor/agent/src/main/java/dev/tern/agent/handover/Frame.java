package dev.tern.agent.handover;

import dev.tern.universal.HandOverNote;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * What the two agents of a migration send each other through the tunnel. It passes for ARP in
 * network 0, which no rule of a tenant sends.
 *
 * @param secret drawn by the destination, and sent only to the source
 * @param serial of these connections, or of the last that the destination has taken
 */
record Frame(Kind kind, Id id, UUID secret, long serial, List<ByteBuf> connections) {
  enum Kind {
    /** The destination wants all that follows, also what has been sent before. */
    WANTED,
    TAKEN,
    CONNECTIONS
  }

  /** A migration. */
  record Id(int port, int newZone) {
    static Id of(HandOverNote note) {
      return new Id(note.port(), note.newZone());
    }
  }

  static final long MAC = 0x02_00_00_00_00_03L;
  static final int ETHER_TYPE = 0x0806;

  /** With the headers, that fits any underlay that can carry IPv6 guests. */
  static final int ROOM = 1200;

  /** By their codes. */
  private static final List<Kind> KINDS = List.of(Kind.WANTED, Kind.TAKEN, Kind.CONNECTIONS);

  private static final int SHORTEST = 60;
  private static final int KIND_AT = 16;

  byte[] bytes() {
    ByteBuf out = Unpooled.buffer().writeLong(MAC << Short.SIZE | 0x0200).writeInt(0);
    out.writeShort(ETHER_TYPE).writeShort(0); // No such hardware, so nobody reads it as ARP.
    out.writeByte(KINDS.indexOf(kind)).writeInt(id.port).writeShort(id.newZone);
    out.writeLong(secret.getMostSignificantBits()).writeLong(secret.getLeastSignificantBits());
    out.writeLong(serial).writeByte(connections.size());
    connections.forEach(each -> out.writeShort(each.readableBytes()).writeBytes(each.slice()));
    return ByteBufUtil.getBytes(out.writeZero(Math.max(0, SHORTEST - out.readableBytes())));
  }

  /** Throws {@link IndexOutOfBoundsException} if it is none. */
  static Frame read(byte[] bytes) {
    ByteBuf in = Unpooled.wrappedBuffer(bytes).skipBytes(KIND_AT);
    Kind kind = KINDS.get(in.readUnsignedByte());
    var id = new Id(in.readInt(), in.readUnsignedShort());
    var secret = new UUID(in.readLong(), in.readLong());
    long serial = in.readLong();
    List<ByteBuf> connections = new ArrayList<>();
    for (int left = in.readUnsignedByte(); left > 0; left--) {
      connections.add(in.readSlice(in.readUnsignedShort()));
    }
    return new Frame(kind, id, secret, serial, connections);
  }
}
