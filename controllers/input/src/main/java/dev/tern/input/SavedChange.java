package dev.tern.input;

import dev.tern.config.Change;
import dev.tern.config.Result;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;

/**
 * One change in the history of groups. Its operations are decoded only on demand, since a tenant's
 * event feed skips most changes.
 *
 * @param index its place in its group
 * @param revision what the resources that it wrote got, or 0 if it only deleted
 */
record SavedChange(int index, Reach reach, long revision, ByteBuf encoded) {
  Change change() {
    return Change.decode(encoded.duplicate());
  }

  static void write(ByteBuf out, byte[] change, Result.Accepted answer) {
    Wire.writeList(out, answer.tenants(), (to, key) -> Wire.writeVarLong(to, key));
    Wire.writeList(out, answer.switches(), (to, key) -> Wire.writeVarLong(to, key));
    Wire.writeVarLong(
        out, answer.resources().isEmpty() ? 0 : answer.resources().getFirst().revision());
    out.writeInt(change.length).writeBytes(change);
  }

  static SavedChange read(ByteBuf in, long group, int index) {
    return new SavedChange(
        index,
        new Reach(group, Wire.readList(in, Wire::readVarInt), Wire.readList(in, Wire::readVarInt)),
        Wire.readVarLong(in),
        in.readSlice(in.readInt()));
  }
}
