package dev.tern.node.map;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.Set;

/**
 * How far a node has come with what a map asks of it.
 *
 * @param map the number of the map that it acts on
 * @param loaded the shards that it has loaded and follows, as a holder or as an heir
 * @param yielded the shards that it was asked to yield, and can now drop at no cost
 * @param rules the rules version of its release, or 0 until it has said
 */
public record Readiness(
    long map, Set<Integer> loaded, Set<Integer> yielded, int rules, WorkState work) {
  public static final Readiness COLD = new Readiness(-1, Set.of(), Set.of(), 0, WorkState.UNKNOWN);

  public Readiness {
    loaded = Set.copyOf(loaded);
    yielded = Set.copyOf(yielded);
  }

  Readiness with(WorkState said) {
    return new Readiness(map, loaded, yielded, rules, said);
  }

  /** Leaves the work out, which ends the {@link NodeReport}. */
  void write(ByteBuf out) {
    out.writeLong(map);
    Wire.<Integer>writeList(out, loaded, Wire::writeVarLong);
    Wire.<Integer>writeList(out, yielded, Wire::writeVarLong);
    out.writeInt(rules);
  }

  static Readiness read(ByteBuf in) {
    return new Readiness(
        in.readLong(), readShards(in), readShards(in), in.readInt(), WorkState.UNKNOWN);
  }

  private static Set<Integer> readShards(ByteBuf in) {
    return Set.copyOf(Wire.readList(in, Wire::readVarInt));
  }
}
