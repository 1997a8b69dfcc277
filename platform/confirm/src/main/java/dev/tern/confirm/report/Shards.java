package dev.tern.confirm.report;

import dev.tern.node.Shard;
import java.util.BitSet;

/** Some of the shards of a tier that has {@code count} of them. */
public record Shards(int count, BitSet indexes) {
  public static final Shards NONE = new Shards(1, new BitSet());

  public boolean own(int switchKey) {
    return indexes.get(Shard.of(switchKey, count));
  }

  public boolean isAll() {
    return indexes.cardinality() == count;
  }

  public boolean isEmpty() {
    return indexes.isEmpty();
  }
}
