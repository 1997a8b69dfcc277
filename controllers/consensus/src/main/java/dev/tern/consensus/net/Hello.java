package dev.tern.consensus.net;

import dev.tern.consensus.gate.LogEnd;
import dev.tern.node.ProtocolException;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first frame on every link.
 *
 * @param pongs whether the sender answers pings, as from 0.3.0 on
 * @param lives those that it knows. Releases up to 0.4.0 end the frame before them
 * @param succeeds the life whose place it means to take
 * @param log its log's end, if that log makes it a voter
 */
record Hello(
    String name,
    long process,
    long cluster,
    boolean pongs,
    @Nullable Map<String, Long> lives,
    long succeeds,
    LogEnd log) {
  private static final int VERSION = 1;

  void write(ByteBuf out) {
    Wire.writeString(out.writeByte(VERSION), name);
    out.writeLong(process).writeLong(cluster).writeBoolean(pongs);
    if (lives != null) {
      Roster.writeLives(out, lives);
      out.writeLong(succeeds).writeLong(log.term()).writeLong(log.index());
    }
  }

  static Hello read(ByteBuf in) {
    int version = in.readUnsignedByte();
    if (version != VERSION) {
      throw new ProtocolException("the peer speaks version " + version + ", not " + VERSION);
    }
    return new Hello(
        Wire.readString(in),
        in.readLong(),
        in.readLong(),
        in.isReadable() && in.readBoolean(),
        in.isReadable() ? Roster.readLives(in) : null,
        in.isReadable() ? in.readLong() : 0,
        in.isReadable() ? new LogEnd(in.readLong(), in.readLong()) : LogEnd.EMPTY);
  }
}
