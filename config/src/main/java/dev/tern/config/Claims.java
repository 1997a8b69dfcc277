package dev.tern.config;

import dev.tern.model.Resource;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Who has each value, in a table of numbers for each scope: for one {@link Unique}, or for the
 * references to one kind. An owner is a {@link Store#id}.
 */
final class Claims {
  /** Odd, so values stay distinct; and random, so no tenant can choose values that collide. */
  static final long SCATTER = ThreadLocalRandom.current().nextLong() | 1;

  private final Int2ObjectOpenHashMap<Long2LongOpenHashMap> byScope = new Int2ObjectOpenHashMap<>();

  /** The owner, or {@link Resource#NO_KEY}. */
  long owner(int scope, long value) {
    Long2LongOpenHashMap owners = of(scope);
    return owners == null ? Resource.NO_KEY : owners.get(value * SCATTER);
  }

  /** In no order. */
  LongCollection owners(int scope) {
    Long2LongOpenHashMap owners = of(scope);
    return owners == null ? LongList.of() : owners.values();
  }

  /** Gives the value to the owner if {@code held}, and otherwise frees it. */
  void set(int scope, long value, long owner, boolean held) {
    if (held) {
      add(scope, value, owner);
    } else {
      remove(scope, value);
    }
  }

  private void add(int scope, long value, long owner) {
    Long2LongOpenHashMap owners = of(scope);
    if (owners == null) {
      owners = new Long2LongOpenHashMap(8);
      byScope.put(scope, owners);
    }
    owners.put(value * SCATTER, owner);
  }

  private void remove(int scope, long value) {
    Long2LongOpenHashMap owners = of(scope);
    if (owners != null && owners.remove(value * SCATTER) != Resource.NO_KEY && owners.isEmpty()) {
      byScope.remove(scope);
    }
  }

  private @Nullable Long2LongOpenHashMap of(int scope) {
    return byScope.get(scope);
  }
}
