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
 * @param switchesAt see {@link MapPost#switchesAt}. It is sent only after the speaker
 */
record MapOffer(
    @Nullable ShardMap map,
    boolean leading,
    List<Member> inputs,
    @Nullable Member speaker,
    long switchesAt) {
  MapOffer withSwitchesAt(long group) {
    return new MapOffer(map, leading, inputs, speaker, group);
  }

  void write(ByteBuf out) {
    Wire.writeList(out.writeBoolean(leading), inputs, (to, input) -> input.write(to));
    if (map != null) {
      MapCodec.write(out, map);
      Objects.requireNonNull(speaker).write(out);
      out.writeLong(switchesAt);
    }
  }

  static MapOffer read(ByteBuf in) {
    boolean leading = in.readBoolean();
    List<Member> inputs = Wire.readList(in, Member::read);
    ShardMap map = in.isReadable() ? MapCodec.read(in) : null;
    Member speaker = in.isReadable() ? Member.read(in) : null;
    return new MapOffer(map, leading, inputs, speaker, in.isReadable() ? in.readLong() : 0);
  }

  long number() {
    return map == null ? 0 : map.number();
  }
}
