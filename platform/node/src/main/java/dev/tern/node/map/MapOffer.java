package dev.tern.node.map;

import dev.tern.node.Member;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an input controller tells a node: see {@link MapDesk#offer}.
 *
 * @param speaker as its own cluster file has it. It is sent only after a map, and not by 0.7.0
 */
record MapOffer(
    @Nullable ShardMap map, boolean leading, List<Member> inputs, @Nullable Member speaker) {
  void write(ByteBuf out) {
    Wire.writeList(out.writeBoolean(leading), inputs, (to, input) -> input.write(to));
    if (map != null) {
      MapCodec.write(out, map);
      Objects.requireNonNull(speaker).write(out);
    }
  }

  static MapOffer read(ByteBuf in) {
    boolean leading = in.readBoolean();
    List<Member> inputs = Wire.readList(in, Member::read);
    ShardMap map = in.isReadable() ? MapCodec.read(in) : null;
    return new MapOffer(map, leading, inputs, in.isReadable() ? Member.read(in) : null);
  }

  long number() {
    return map == null ? 0 : map.number();
  }
}
