package dev.tern.consensus;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The content of a log entry. Each leader opens its term with a batch that has no commands.
 *
 * @param offeredId in such a batch, the id that the cluster takes if it has none yet; else 0
 */
record Batch(long timeMillis, long offeredId, List<Command> commands) {
  private static final int VERSION = 1;

  ByteBuffer encode() {
    return ByteBuffer.wrap(
        Wire.toBytes(
            out -> {
              Wire.writeVarLong(out.writeByte(VERSION).writeLong(timeMillis), offeredId);
              Wire.writeList(out, commands, Command::write);
            }));
  }

  static Batch decode(ByteBuffer entry) {
    ByteBuf in = Unpooled.wrappedBuffer(entry);
    int version = in.readUnsignedByte();
    if (version != VERSION) {
      throw new IllegalStateException(
          "the log has an entry of format %d, and this version of Tern reads format %d"
              .formatted(version, VERSION));
    }
    return new Batch(in.readLong(), Wire.readVarLong(in), Wire.readList(in, Command::read));
  }
}
