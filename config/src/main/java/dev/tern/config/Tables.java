package dev.tern.config;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Fastutil's maps, each with a {@code touch} for {@link Lookahead}. That reads the slot where a key
 * belongs, without a branch on what it finds, and returns a number that means nothing.
 */
@SuppressWarnings({"serial", "ReferenceEquality"})
final class Tables {
  private Tables() {}

  static final class IntTo<V> extends Int2ObjectOpenHashMap<V> {
    int touch(int wanted) {
      int slot = HashCommon.mix(wanted) & mask;
      return key[slot] + (value[slot] == this ? 1 : 0);
    }
  }

  static final class LongToInt extends Long2IntOpenHashMap {
    LongToInt(int expected) {
      super(expected);
    }

    int touch(long wanted) {
      int slot = (int) HashCommon.mix(wanted) & mask;
      return (int) key[slot] + value[slot];
    }
  }

  static final class LongToLong extends Long2LongOpenHashMap {
    LongToLong() {
      super(0);
    }

    int touch(long wanted) {
      int slot = (int) HashCommon.mix(wanted) & mask;
      return (int) (key[slot] + value[slot]);
    }
  }

  static final class IntToInt extends Int2IntOpenHashMap {
    int touch(int wanted) {
      int slot = HashCommon.mix(wanted) & mask;
      return key[slot] + value[slot];
    }
  }
}
