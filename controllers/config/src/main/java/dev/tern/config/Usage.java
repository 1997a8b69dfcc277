package dev.tern.config;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one input controller tells the others about its queues. It travels in the log, so all see
 * the reports in one order, but the state machine takes no notice of it.
 *
 * @param deaf whether it has stopped hearing of the switches' progress
 * @param written the group through which it knows the switches to be written, or 0
 * @param baton whether it has, or asks for, the right to save a large change
 * @param waiting the {@link Cost#payer} whose large change comes next there, if any
 */
public record Usage(String node, boolean deaf, long written, boolean baton, List<String> waiting) {
  static final int TYPE = 10;

  /** The report in an encoded {@link Command}, or null if it is another command. */
  public static @Nullable Usage in(byte[] command) {
    return command[0] == TYPE ? read(Unpooled.wrappedBuffer(command).skipBytes(1)) : null;
  }

  /** The format has numbers for the flags, and two unused ones after each name. */
  void write(ByteBuf out) {
    Wire.writeString(out, node);
    Wire.writeVarLong(out, deaf ? 1 : 0);
    Wire.writeVarLong(out, written);
    Wire.writeVarLong(out, baton ? 1 : 0);
    Wire.writeList(
        out,
        waiting,
        (to, payer) -> {
          Wire.writeString(to, payer);
          to.writeZero(2);
        });
  }

  static Usage read(ByteBuf in) {
    return new Usage(
        Wire.readString(in),
        Wire.readVarLong(in) > 0,
        Wire.readVarLong(in),
        Wire.readVarLong(in) > 0,
        Wire.readList(
            in,
            from -> {
              String payer = Wire.readString(from);
              var _ = Wire.readVarLong(from) + Wire.readVarLong(from);
              return payer;
            }));
  }
}
