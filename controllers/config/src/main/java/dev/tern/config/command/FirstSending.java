package dev.tern.config.command;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;

/**
 * When a change that was refused for load was first sent.
 *
 * @param keyHash stands for its caller and its idempotency key
 */
public record FirstSending(int keyHash, long millisAgo) {
  static void write(ByteBuf out, FirstSending sending) {
    Wire.writeVarLong(out.writeInt(sending.keyHash), sending.millisAgo);
  }

  static FirstSending read(ByteBuf in) {
    return new FirstSending(in.readInt(), Wire.readVarLong(in));
  }
}
