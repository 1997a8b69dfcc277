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
 */
public record Readiness(long map, Set<Integer> loaded, Set<Integer> yielded) {
  public static final Readiness COLD = new Readiness(-1, Set.of(), Set.of());

  public Readiness {
    loaded = Set.copyOf(loaded);
    yielded = Set.copyOf(yielded);
  }

  void write(ByteBuf out) {
    out.writeLong(map);
    Wire.<Integer>writeList(out, loaded, Wire::writeVarLong);
    Wire.<Integer>writeList(out, yielded, Wire::writeVarLong);
  }

  static Readiness read(ByteBuf in) {
    return new Readiness(in.readLong(), readShards(in), readShards(in));
  }

  private static Set<Integer> readShards(ByteBuf in) {
    return Set.copyOf(Wire.readList(in, Wire::readVarInt));
  }
}
