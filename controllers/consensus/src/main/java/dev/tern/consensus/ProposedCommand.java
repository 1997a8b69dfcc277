package dev.tern.consensus;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;

/**
 * A proposed command and its identity.
 *
 * @param process the proposing process
 * @param number rises with each of that process's proposals
 */
record ProposedCommand(long process, long number, byte[] bytes) {
  /** Commands travel together, in a frame or an entry, until they pass this size. */
  static final int BATCH_BYTES = 1 << 20;

  static void write(ByteBuf out, ProposedCommand command) {
    Wire.writeVarLong(out.writeLong(command.process), command.number);
    Wire.writeBytes(out, command.bytes);
  }

  static ProposedCommand read(ByteBuf in) {
    return new ProposedCommand(in.readLong(), Wire.readVarLong(in), Wire.readBytes(in));
  }

  /** At least as many bytes as {@link #write} takes, or as the command does once it is plain. */
  int size() {
    return Deflated.plainLength(bytes) + 24;
  }
}
