package dev.tern.node.map;

import dev.tern.node.Member;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an input controller tells a node: see {@link MapDesk#offer}. */
record Offer(@Nullable ShardMap map, boolean leading, List<Member> inputs) {
  void write(ByteBuf out) {
    Wire.writeList(out.writeBoolean(leading), inputs, (to, input) -> input.write(to));
    if (map != null) {
      MapCodec.write(out, map);
    }
  }

  static Offer read(ByteBuf in) {
    boolean leading = in.readBoolean();
    List<Member> inputs = Wire.readList(in, Member::read);
    return new Offer(in.isReadable() ? MapCodec.read(in) : null, leading, inputs);
  }

  long number() {
    return map == null ? 0 : map.number();
  }
}
