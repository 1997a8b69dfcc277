package dev.tern.consensus.net;

import dev.tern.consensus.gate.LogEnd;
import dev.tern.node.FeatureLevel;
import dev.tern.node.ProtocolException;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.Map;

/**
 * The first frame on every link.
 *
 * @param lives those that it knows
 * @param succeeds the life whose place it means to take
 * @param log its log's end, if that log makes it a voter
 * @param side whether the link is a {@link Peers#sideLink}
 * @param mark of the log's last entry, or 0
 */
record Hello(
    String name,
    long process,
    long cluster,
    Map<String, Long> lives,
    long succeeds,
    LogEnd log,
    boolean side,
    long mark) {
  private static final int VERSION = 1;

  void write(ByteBuf out) {
    Wire.writeString(out.writeByte(VERSION), name);
    out.writeLong(process).writeLong(cluster).writeBoolean(true); // That it answers pings.
    Wire.writeNumbersByName(out, lives);
    out.writeLong(succeeds).writeLong(log.term()).writeLong(log.index()).writeBoolean(side);
    out.writeLong(mark);
  }

  static Hello read(ByteBuf in) {
    int version = in.readUnsignedByte();
    if (version != VERSION) {
      throw new ProtocolException("the peer speaks version " + version + ", not " + VERSION);
    }
    String name = Wire.readString(in);
    return new Hello(
        name,
        in.readLong(),
        in.readLong(),
        Wire.readNumbersByName(in.skipBytes(1)),
        in.readLong(),
        new LogEnd(in.readLong(), in.readLong()),
        readSide(in, name),
        in.isReadable() ? in.readLong() : 0);
  }

  private static boolean readSide(ByteBuf in, String name) {
    if (!in.isReadable()) {
      throw FeatureLevel.tooOld(name);
    }
    return in.readBoolean();
  }
}
