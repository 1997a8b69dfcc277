package dev.tern.config;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A map from numbers to objects, or to numbers, that copies of the state share. It is a tree of
 * small hash tables, in no order. A write names an <em>edition</em> and returns the table to go on
 * with. It changes in place the parts that this edition made, and copies any other first. So a
 * table never changes once its writer has taken a new edition, and any thread may then read it.
 *
 * <p>A change visits about twenty tables, and few are in the processor's cache. A library's
 * persistent map waits for memory at each of its many levels, and copies them at every write.
 */
final class SharedTable<V> {
  /** Odd, so keys stay distinct; and random, so no tenant can choose keys that collide. */
  static final long SCATTER = ThreadLocalRandom.current().nextLong() | 1;

  private static final int PART_BITS = 4;
  private static final int PARTS = 1 << PART_BITS;

  /** A table with more entries is split into parts. This bounds what a write may have to copy. */
  private static final int MOST_UNSPLIT = 384;

  private static final AtomicLong EDITIONS = new AtomicLong();
  private static final SharedTable<Void> NUMBERS = new SharedTable<>(0, new long[2], null, null);
  private static final SharedTable<?> OBJECTS =
      new SharedTable<>(0, new long[1], new Object[1], null);

  private final long edition;

  /** Probed linearly: keys beside {@link #objects}, or else pairs of a key and its number. */
  private final long[] words;

  private final @Nullable Object @Nullable [] objects;

  /** If it is split. Its own arrays are then those of an empty table. */
  private final SharedTable<V> @Nullable [] parts;

  /** Kept here, so that a search need not wait for the array's length before it fetches a slot. */
  private final int slots;

  private int size;

  private SharedTable(
      long edition,
      long[] words,
      @Nullable Object @Nullable [] objects,
      SharedTable<V> @Nullable [] parts) {
    this.edition = edition;
    this.words = words;
    this.objects = objects;
    this.parts = parts;
    this.slots = objects == null ? words.length >> 1 : words.length;
  }

  static SharedTable<Void> ofNumbers() {
    return NUMBERS;
  }

  @SuppressWarnings("unchecked")
  static <V> SharedTable<V> ofObjects() {
    return (SharedTable<V>) OBJECTS;
  }

  static long newEdition() {
    return EDITIONS.incrementAndGet();
  }

  int size() {
    return size;
  }

  @Nullable V get(long key) {
    long hash = hash(key);
    SharedTable<V> leaf = leaf(hash);
    return leaf.objectAt(leaf.find(key, hash));
  }

  /** The key's number, or 0. */
  long number(long key) {
    long hash = hash(key);
    SharedTable<V> leaf = leaf(hash);
    return leaf.numberAt(leaf.find(key, hash));
  }

  /** Null removes the key. */
  SharedTable<V> with(long writer, long key, @Nullable V object) {
    return put(writer, 0, key, 0, object);
  }

  /** 0 removes the key. */
  SharedTable<V> withNumber(long writer, long key, long number) {
    return put(writer, 0, key, number, null);
  }

  void forEach(Consumer<? super V> action) {
    visit(
        (leaf, slot) -> {
          V object = leaf.objectAt(slot);
          if (object != null) {
            action.accept(object);
          }
        });
  }

  /** The objects in the order of their keys. It reads none of them, which would miss the cache. */
  List<V> inOrder() {
    var keys = new LongArrayList(size);
    List<V> found = new ArrayList<>(size);
    visit((leaf, slot) -> keys.add(leaf.keyAt(slot)));
    forEach(found::add);
    int[] places = IntStream.range(0, size).toArray();
    LongArrays.radixSortIndirect(places, keys.toLongArray(), false);
    return Arrays.stream(places).mapToObj(found::get).toList();
  }

  /** Passes on each key and its number. */
  void forEachNumber(LongLongBiConsumer action) {
    visit((leaf, slot) -> action.accept(leaf.keyAt(slot), leaf.numberAt(slot)));
  }

  private interface Visitor<V> {
    void accept(SharedTable<V> leaf, int slot);
  }

  private void visit(Visitor<V> visitor) {
    for (int i = 0; parts != null && i < PARTS; i++) {
      parts[i].visit(visitor);
    }
    for (int slot = 0; slot < slots; slot++) {
      if (isUsed(slot)) {
        visitor.accept(this, slot);
      }
    }
  }

  private SharedTable<V> leaf(long hash) {
    SharedTable<V> table = this;
    for (int depth = 0; table.parts != null; depth++) {
      table = table.parts[part(hash, depth)];
    }
    return table;
  }

  @SuppressWarnings("ReferenceEquality")
  private SharedTable<V> put(long writer, int depth, long key, long number, @Nullable V object) {
    long hash = hash(key);
    SharedTable<V> table = edition == writer ? this : copy(writer);
    SharedTable<V>[] split = table.parts;
    if (split != null) {
      SharedTable<V> part = split[part(hash, depth)];
      table.size -= part.size;
      SharedTable<V> written = part.put(writer, depth + 1, key, number, object);
      table.size += written.size;
      if (written != part) {
        split[part(hash, depth)] = written;
      }
      return table.size < MOST_UNSPLIT / 4 ? table.rebuilt(depth) : table;
    }
    int slot = table.find(key, hash);
    if (number != 0 || object != null) {
      table.size += table.isUsed(slot) ? 0 : 1;
      table.set(slot, key, number, object);
      return table.size * 4 > table.slots * 3 ? table.rebuilt(depth) : table;
    }
    if (table.isUsed(slot)) {
      table.free(slot);
    }
    return table.size < table.slots / 8 ? table.rebuilt(depth) : table;
  }

  private SharedTable<V> copy(long writer) {
    SharedTable<V> copy =
        parts != null
            ? new SharedTable<>(writer, words, objects, parts.clone())
            : size == 0
                ? unsplit(writer, 4)
                : new SharedTable<>(
                    writer,
                    words.clone(),
                    objects == null ? null : Arrays.copyOf(objects, objects.length),
                    null);
    copy.size = size;
    return copy;
  }

  private SharedTable<V> unsplit(long writer, int room) {
    return objects == null
        ? new SharedTable<>(writer, new long[2 * room], null, null)
        : new SharedTable<>(writer, new long[room], new Object[room], null);
  }

  /** The same entries, in the shape that suits their count. */
  @SuppressWarnings({"unchecked", "rawtypes"})
  private SharedTable<V> rebuilt(int depth) {
    if (size <= MOST_UNSPLIT) {
      SharedTable<V> table = unsplit(edition, HashCommon.arraySize(size + 1, 0.75f));
      visit(
          (from, slot) -> {
            long key = from.keyAt(slot);
            table.set(table.find(key, hash(key)), key, from.numberAt(slot), from.objectAt(slot));
          });
      table.size = size;
      return table;
    }
    SharedTable<V> empty = (SharedTable<V>) (objects == null ? NUMBERS : OBJECTS);
    SharedTable<V>[] split = new SharedTable[PARTS];
    Arrays.fill(split, empty);
    visit(
        (from, slot) -> {
          long key = from.keyAt(slot);
          int i = part(hash(key), depth);
          split[i] =
              split[i].put(edition, depth + 1, key, from.numberAt(slot), from.objectAt(slot));
        });
    SharedTable<V> table = new SharedTable<>(edition, empty.words, empty.objects, split);
    table.size = size;
    return table;
  }

  /** The key's slot, or else the free one where it belongs. */
  private int find(long key, long hash) {
    int mask = slots - 1;
    int slot = (int) hash & mask;
    while (isUsed(slot) && keyAt(slot) != key) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /** Moves later entries up, so that no search ends early at the gap. */
  private void free(int used) {
    int mask = slots - 1;
    int gap = used;
    for (int slot = (gap + 1) & mask; isUsed(slot); slot = (slot + 1) & mask) {
      if (((slot - (int) hash(keyAt(slot))) & mask) >= ((slot - gap) & mask)) {
        set(gap, keyAt(slot), numberAt(slot), objectAt(slot));
        gap = slot;
      }
    }
    set(gap, 0, 0, null);
    size--;
  }

  private void set(int slot, long key, long number, @Nullable V object) {
    if (objects == null) {
      words[2 * slot] = key;
      words[2 * slot + 1] = number;
    } else {
      words[slot] = key;
      objects[slot] = object;
    }
  }

  /** A free slot has key 0. Loading another key's object would make the collector visit it. */
  private boolean isUsed(int slot) {
    return objects == null ? words[2 * slot + 1] != 0 : words[slot] != 0 || objects[slot] != null;
  }

  private long keyAt(int slot) {
    return words[objects == null ? 2 * slot : slot];
  }

  private long numberAt(int slot) {
    return objects == null ? words[2 * slot + 1] : 0;
  }

  @SuppressWarnings("unchecked")
  private @Nullable V objectAt(int slot) {
    return objects == null ? null : (V) objects[slot];
  }

  private static long hash(long key) {
    return HashCommon.mix(key * SCATTER);
  }

  private static int part(long hash, int depth) {
    return (int) (hash << (depth * PART_BITS) >>> (Long.SIZE - PART_BITS));
  }
}
