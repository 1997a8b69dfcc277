package dev.tern.node.receipt;

import dev.tern.node.Member;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * What an input controller tells the witnesses of itself. A node that has missed the replacement of
 * every input controller that it knows can learn of the new ones in no other way.
 *
 * @param removed the input controllers that were members, and are none now
 */
public record CallingCard(Member caller, boolean leads, List<String> removed) {
  void write(ByteBuf out) {
    caller.write(out);
    Wire.writeList(out.writeBoolean(leads), removed, Wire::writeString);
  }

  static CallingCard read(ByteBuf in) {
    return new CallingCard(Member.read(in), in.readBoolean(), Wire.readList(in, Wire::readString));
  }
}
