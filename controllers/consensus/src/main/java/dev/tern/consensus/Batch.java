package dev.tern.consensus;

import dev.tern.consensus.jraft.LogMarks;
import dev.tern.node.Digests;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The content of a log entry. Each leader opens its term with a batch that no client has a part in.
 *
 * @param offeredId in such a batch, the id that the cluster takes if it has none yet; else 0
 * @param offeredLevel in such a batch, the feature level at which the cluster begins if this is its
 *     first entry. Releases up to 0.2.0 end the entry before it; else 0
 */
record Batch(long timeMillis, long offeredId, List<ProposedCommand> commands, int offeredLevel) {
  private static final int VERSION = 1;

  /**
   * The entry ends with its {@link LogMarks mark}, which no release reads as part of the batch.
   *
   * @param markBefore that of the leader's last batch
   */
  ByteBuffer encode(long markBefore) {
    byte[] entry =
        Wire.toBytes(
            out -> {
              Wire.writeVarLong(out.writeByte(VERSION).writeLong(timeMillis), offeredId);
              Wire.writeList(out, commands, ProposedCommand::write);
              Wire.writeVarLong(out, offeredLevel);
              out.writeLong(markBefore);
            });
    return ByteBuffer.wrap(entry).putLong(entry.length - Long.BYTES, Digests.of(entry));
  }

  static Batch decode(ByteBuffer entry) {
    ByteBuf in = Unpooled.wrappedBuffer(entry);
    int version = in.readUnsignedByte();
    if (version != VERSION) {
      throw new IllegalStateException(
          "the log has an entry of format %d, and this version of Tern reads format %d"
              .formatted(version, VERSION));
    }
    return new Batch(
        in.readLong(),
        Wire.readVarLong(in),
        Wire.readList(in, ProposedCommand::read),
        in.isReadable() ? Wire.readVarInt(in) : 0);
  }

  /** How much longer it would be with no command {@link Deflated}. */
  int savedBytes() {
    int saved = 0;
    for (ProposedCommand command : commands) {
      saved += Deflated.plainLength(command.bytes()) - command.bytes().length;
    }
    return saved;
  }

  /** As a receipt has it. */
  static long digest(ByteBuffer entry) {
    return Digests.of(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(entry)));
  }
}
