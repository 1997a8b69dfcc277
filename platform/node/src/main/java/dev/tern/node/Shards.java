package dev.tern.node;

import io.netty.buffer.ByteBuf;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Some of the shards of a layer that has {@code count} of them. Nobody may change the indexes. */
public record Shards(int count, BitSet indexes) {
  public static final Shards NONE = new Shards(1, new BitSet());

  /** Those whose index passes the test. */
  public static Shards where(int count, IntPredicate test) {
    var indexes = new BitSet();
    IntStream.range(0, count).filter(test).forEach(indexes::set);
    return new Shards(count, indexes);
  }

  public boolean own(int switchKey) {
    return indexes.get(Shard.of(switchKey, count));
  }

  public boolean isAll() {
    return indexes.cardinality() == count;
  }

  public boolean isEmpty() {
    return indexes.isEmpty();
  }

  /** Whether the two have a shard in common. */
  public boolean meet(Shards others) {
    return indexes.intersects(others.indexes);
  }

  public boolean include(Shards others) {
    return others.indexes.stream().allMatch(indexes::get);
  }

  /** The same with one shard put in or taken out. */
  public Shards flip(int index) {
    var next = (BitSet) indexes.clone();
    next.flip(index);
    return new Shards(count, next);
  }

  public void write(ByteBuf out) {
    Wire.writeVarLong(out, count);
    Wire.writeBytes(out, indexes.toByteArray());
  }

  public static Shards read(ByteBuf in) {
    var shards = new Shards(Wire.readVarInt(in), BitSet.valueOf(Wire.readBytes(in)));
    if (shards.count < Math.max(1, shards.indexes.length())) {
      throw new ProtocolException("a shard is not among the " + shards.count + " of its layer");
    }
    return shards;
  }

  @Override
  public String toString() {
    return indexes + "/" + count;
  }
}
