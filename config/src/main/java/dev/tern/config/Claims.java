package dev.tern.config;

import dev.tern.model.Resource;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Who has each value, in a table of numbers for each scope: for one field of a {@link Claim}, or
 * for one kind of reference. An owner is any number but {@link Resource#NO_KEY}.
 */
final class Claims {
  /** Odd, so values stay distinct; and random, so no tenant can choose values that collide. */
  static final long SCATTER = ThreadLocalRandom.current().nextLong() | 1;

  private final Int2ObjectOpenHashMap<Long2IntOpenHashMap> byScope = new Int2ObjectOpenHashMap<>();

  /** The owner, or {@link Resource#NO_KEY}. */
  int owner(int scope, long value) {
    Long2IntOpenHashMap owners = of(scope);
    return owners == null ? Resource.NO_KEY : owners.get(value * SCATTER);
  }

  /** In no order. */
  IntCollection owners(int scope) {
    Long2IntOpenHashMap owners = of(scope);
    return owners == null ? IntList.of() : owners.values();
  }

  int count(int scope) {
    Long2IntOpenHashMap owners = of(scope);
    return owners == null ? 0 : owners.size();
  }

  /** Gives the value to the owner if {@code held}, and otherwise frees it. */
  void set(int scope, long value, int owner, boolean held) {
    if (held) {
      add(scope, value, owner);
    } else {
      remove(scope, value);
    }
  }

  private void add(int scope, long value, int owner) {
    Long2IntOpenHashMap owners = of(scope);
    if (owners == null) {
      owners = new Long2IntOpenHashMap(8);
      byScope.put(scope, owners);
    }
    owners.put(value * SCATTER, owner);
  }

  private void remove(int scope, long value) {
    Long2IntOpenHashMap owners = of(scope);
    if (owners != null && owners.remove(value * SCATTER) != Resource.NO_KEY && owners.isEmpty()) {
      byScope.remove(scope);
    }
  }

  private @Nullable Long2IntOpenHashMap of(int scope) {
    return byScope.get(scope);
  }
}
