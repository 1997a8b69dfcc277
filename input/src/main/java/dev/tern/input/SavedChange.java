package dev.tern.input;

import dev.tern.config.Change;
import dev.tern.config.Result;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;

/**
 * One change in the history of groups.
 *
 * @param revision what the resources that it wrote now have, or 0 if it only deleted
 */
record SavedChange(Change change, Reach reach, long revision) {
  static void write(ByteBuf out, Change change, Result.Accepted answer) {
    Change.encode(out, change);
    Wire.writeList(out, answer.tenants(), (to, key) -> Wire.writeVarLong(to, key));
    Wire.writeList(out, answer.switches(), (to, key) -> Wire.writeVarLong(to, key));
    Wire.writeVarLong(
        out, answer.resources().isEmpty() ? 0 : answer.resources().getFirst().revision());
  }

  static SavedChange read(ByteBuf in, long group) {
    return new SavedChange(
        Change.decode(in),
        new Reach(group, Wire.readList(in, Wire::readVarInt), Wire.readList(in, Wire::readVarInt)),
        Wire.readVarLong(in));
  }
}
