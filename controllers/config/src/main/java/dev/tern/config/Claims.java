package dev.tern.config;

import dev.tern.model.Resource;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;

/**
 * Who has each value, in a table of numbers for each scope: for one {@link Unique}, or for the
 * references to one kind. An owner is a {@link Store#id}.
 *
 * <p>A change visits about ten of these tables, and few are in the processor's cache. So each is
 * one array, probed linearly: its size, and then pairs of a value and its owner. A library's map is
 * an object and two arrays, and a look-up waits for all three.
 */
final class Claims {
  /** Odd, so values stay distinct; and random, so no tenant can choose values that collide. */
  static final long SCATTER = ThreadLocalRandom.current().nextLong() | 1;

  private static final int FEWEST_SLOTS = 4;
  private static final int SIZE = 0;

  private final Int2ObjectOpenHashMap<long[]> byScope = new Int2ObjectOpenHashMap<>();

  /** The owner, or {@link Resource#NO_KEY}. */
  long owner(int scope, long value) {
    long[] table = byScope.get(scope);
    return table == null ? Resource.NO_KEY : ownerAt(table, find(table, value));
  }

  /** Passes on the scope's owners, in no order. */
  void forEachOwner(int scope, LongConsumer action) {
    long[] table = byScope.get(scope);
    for (int slot = 0; table != null && slot < slots(table); slot++) {
      if (isUsed(table, slot)) {
        action.accept(ownerAt(table, slot));
      }
    }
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
    long[] table = byScope.get(scope);
    if (table == null) {
      table = newTable(FEWEST_SLOTS);
      byScope.put(scope, table);
    }
    int slot = find(table, value);
    table[SIZE] += isUsed(table, slot) ? 0 : 1;
    put(table, slot, value, owner);
    if (table[SIZE] * 4 > slots(table) * 3L) {
      byScope.put(scope, resized(table, slots(table) * 2));
    }
  }

  private void remove(int scope, long value) {
    long[] table = byScope.get(scope);
    if (table == null) {
      return;
    }
    int gap = find(table, value);
    if (!isUsed(table, gap)) {
      return;
    }
    int mask = slots(table) - 1;
    for (int slot = (gap + 1) & mask; isUsed(table, slot); slot = (slot + 1) & mask) {
      if (((slot - home(table, valueAt(table, slot))) & mask) >= ((slot - gap) & mask)) {
        put(table, gap, valueAt(table, slot), ownerAt(table, slot));
        gap = slot;
      }
    }
    put(table, gap, 0, Resource.NO_KEY);
    if (--table[SIZE] == 0) {
      byScope.remove(scope);
    } else if (table[SIZE] < slots(table) / 8) {
      byScope.put(scope, resized(table, slots(table) / 2));
    }
  }

  /** The value's slot, or else the free one where it belongs. */
  private static int find(long[] table, long value) {
    int slot = home(table, value);
    while (isUsed(table, slot) && valueAt(table, slot) != value) {
      slot = (slot + 1) & (slots(table) - 1);
    }
    return slot;
  }

  private static long[] resized(long[] old, int slots) {
    long[] table = newTable(slots);
    table[SIZE] = old[SIZE];
    for (int slot = 0; slot < slots(old); slot++) {
      if (isUsed(old, slot)) {
        put(table, find(table, valueAt(old, slot)), valueAt(old, slot), ownerAt(old, slot));
      }
    }
    return table;
  }

  private static int home(long[] table, long value) {
    return (int) HashCommon.mix(value * SCATTER) & (slots(table) - 1);
  }

  private static long[] newTable(int slots) {
    return new long[1 + 2 * slots];
  }

  private static int slots(long[] table) {
    return table.length >> 1;
  }

  private static boolean isUsed(long[] table, int slot) {
    return ownerAt(table, slot) != Resource.NO_KEY;
  }

  private static long valueAt(long[] table, int slot) {
    return table[1 + 2 * slot];
  }

  private static long ownerAt(long[] table, int slot) {
    return table[2 + 2 * slot];
  }

  private static void put(long[] table, int slot, long value, long owner) {
    table[1 + 2 * slot] = value;
    table[2 + 2 * slot] = owner;
  }
}
