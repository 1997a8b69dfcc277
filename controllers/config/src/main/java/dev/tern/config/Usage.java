package dev.tern.config;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one input controller has admitted, for the others to count. It travels in the log, so all
 * see the reports in one order, but the state machine takes no notice of it.
 *
 * @param unwritten its saved {@link Work} that has yet to reach the switches
 * @param written the group through which it knows the switches to be written, or 0
 * @param turn the {@link Work#toApply} of the large change for which it has or asks for the turn,
 *     or 0
 * @param spent what tenants have spent there since its last report
 */
public record Usage(String node, long unwritten, long written, long turn, List<Spent> spent) {
  static final int TYPE = 10;

  /** One tenant's work, in all and in small requests. */
  public record Spent(String tenant, long total, long small) {}

  /** The report in an encoded {@link Command}, or null if it is another command. */
  public static @Nullable Usage in(byte[] command) {
    return command[0] == TYPE ? read(Unpooled.wrappedBuffer(command).skipBytes(1)) : null;
  }

  void write(ByteBuf out) {
    Wire.writeString(out, node);
    Wire.writeVarLong(out, unwritten);
    Wire.writeVarLong(out, written);
    Wire.writeVarLong(out, turn);
    Wire.writeList(
        out,
        spent,
        (to, each) -> {
          Wire.writeString(to, each.tenant);
          Wire.writeVarLong(to, each.total);
          Wire.writeVarLong(to, each.small);
        });
  }

  static Usage read(ByteBuf in) {
    return new Usage(
        Wire.readString(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readList(
            in,
            from ->
                new Spent(Wire.readString(from), Wire.readVarLong(from), Wire.readVarLong(from))));
  }
}
