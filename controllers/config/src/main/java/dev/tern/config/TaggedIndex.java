package dev.tern.config;

import java.util.function.LongConsumer;

/**
 * A hash table with one word for each entry: a tag in the high bits, and a value in the rest. A tag
 * is a hash, so several entries may have the same. No entry may be 0.
 */
final class TaggedIndex {
  static final int END = -1;

  private static final long[] NO_SLOTS = new long[1];

  /** The {@link SharedTable edition} that may write to it, if it is shared. */
  final long edition;

  private final long tagBits;

  /** Probed linearly. */
  private long[] slots = NO_SLOTS;

  private int size;

  TaggedIndex(int valueBits) {
    edition = 0;
    tagBits = -1L << valueBits;
  }

  TaggedIndex(TaggedIndex other, long edition) {
    this.edition = edition;
    tagBits = other.tagBits;
    slots = other.slots.clone();
    size = other.size;
  }

  int size() {
    return size;
  }

  /**
   * The first slot with the tag, or {@link #END}. A tag's low bits, those of values, are ignored.
   */
  int first(long tag) {
    return match(tag, home(tag));
  }

  int next(long tag, int slot) {
    return match(tag, after(slot));
  }

  long value(int slot) {
    return slots[slot] & ~tagBits;
  }

  void add(long tag, long value) {
    if (++size * 5 > slots.length * 4) {
      resize(size + size / 3 + 8);
    }
    insert((tag & tagBits) | value);
  }

  /** Makes room for so many entries in all. */
  void resize(int entries) {
    long[] old = slots;
    slots = new long[entries + entries / 4 + 2];
    for (long entry : old) {
      if (entry != 0) {
        insert(entry);
      }
    }
  }

  /** The entry must be there. Later ones move up, so that no search ends early at the gap. */
  void remove(long tag, long value) {
    int gap = first(tag);
    while (value(gap) != value) {
      gap = next(tag, gap);
    }
    for (int slot = after(gap); slots[slot] != 0; slot = after(slot)) {
      if (distance(home(slots[slot]), slot) >= distance(gap, slot)) {
        slots[gap] = slots[slot];
        gap = slot;
      }
    }
    slots[gap] = 0;
    if (--size * 8 + 512 < slots.length) {
      resize(2 * size);
    }
  }

  /** Passes on each entry whole, in no order. */
  void forEach(LongConsumer action) {
    for (long entry : slots) {
      if (entry != 0) {
        action.accept(entry);
      }
    }
  }

  /** Starts to fetch the memory that the tag needs. See {@link LookAhead}. */
  long touch(long tag) {
    int slot = home(tag);
    return slots[slot] + slots[Math.min(slot + 8, slots.length - 1)];
  }

  /** The same for all of it, if it is small. */
  long touch() {
    return LookAhead.touch(slots);
  }

  int length() {
    return slots.length;
  }

  private int match(long tag, int from) {
    for (int slot = from; slots[slot] != 0; slot = after(slot)) {
      if (((slots[slot] ^ tag) & tagBits) == 0) {
        return slot;
      }
    }
    return END;
  }

  private void insert(long entry) {
    int slot = home(entry);
    while (slots[slot] != 0) {
      slot = after(slot);
    }
    slots[slot] = entry;
  }

  private int home(long tag) {
    return (int) ((((tag & tagBits) >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
  }

  private int after(int slot) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }

  private int distance(int from, int to) {
    return to >= from ? to - from : to - from + slots.length;
  }
}
