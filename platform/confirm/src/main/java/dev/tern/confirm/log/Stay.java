package dev.tern.confirm.log;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;

/**
 * The groups in which a tenant was on a switch that has confirmed none of them.
 *
 * @param from {@link Long#MAX_VALUE} if the tenant has had no such change
 * @param through the same if it has not left
 */
public record Stay(int tenant, long from, long through) {
  static void write(ByteBuf out, Stay stay) {
    Wire.writeVarLong(out, stay.tenant);
    Wire.writeVarLong(out, stay.from);
    Wire.writeVarLong(out, stay.through);
  }

  static Stay read(ByteBuf in) {
    return new Stay(Wire.readVarInt(in), Wire.readVarLong(in), Wire.readVarLong(in));
  }
}
