package dev.tern.input.rollout;

import dev.tern.node.Wire;
import dev.tern.node.map.Rollout;
import io.netty.buffer.ByteBuf;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one input controller tells the others about rollouts, several times a second.
 *
 * @param heard the rules versions of the chassis controllers that it hears
 * @param fit those whose tiers it sees serve all their switches
 * @param filed the age of the order in its {@link OrderFile}
 * @param firstOfItsStep it has filed no other order of that step
 * @param offered its newest order, while another member lacks that
 */
record Word(
    Set<Integer> heard,
    Set<Integer> fit,
    Rollout.@Nullable Age filed,
    boolean firstOfItsStep,
    @Nullable Rollout offered) {
  void write(ByteBuf out) {
    Wire.<Integer>writeList(out, heard, Wire::writeVarLong);
    Wire.<Integer>writeList(out, fit, Wire::writeVarLong);
    out.writeBoolean(firstOfItsStep).writeBoolean(filed != null).writeBoolean(offered != null);
    if (filed != null) {
      filed.write(out);
    }
    if (offered != null) {
      offered.write(out);
    }
  }

  static Word read(ByteBuf in) {
    Set<Integer> heard = Set.copyOf(Wire.readList(in, Wire::readVarInt));
    Set<Integer> fit = Set.copyOf(Wire.readList(in, Wire::readVarInt));
    boolean first = in.readBoolean();
    boolean files = in.readBoolean();
    boolean offers = in.readBoolean();
    return new Word(
        heard, fit, files ? Rollout.Age.read(in) : null, first, offers ? Rollout.read(in) : null);
  }
}
