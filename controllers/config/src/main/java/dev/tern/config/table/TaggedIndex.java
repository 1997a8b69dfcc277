package dev.tern.config.table;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.function.LongConsumer;

/**
 * A hash table with one word for each entry: a tag in the high bits, and a value in the rest. A tag
 * is a hash, so several entries may have the same. No entry may be 0.
 */
public final class TaggedIndex {
  /** Seeded anew in each process, so that nobody can choose names that collide. */
  public static final Hasher64 HASHER = Hashing.komihash5_0(SharedTable.SCATTER);

  public static final int END = -1;

  private static final long[] NO_SLOTS = new long[1];

  /** The {@link SharedTable edition} that may write to it, if it is shared. */
  public final long edition;

  private final long tagBits;

  /** Probed linearly. */
  private long[] slots = NO_SLOTS;

  private int size;

  public TaggedIndex(int valueBits) {
    edition = 0;
    tagBits = -1L << valueBits;
  }

  public TaggedIndex(TaggedIndex other, long edition) {
    this.edition = edition;
    tagBits = other.tagBits;
    slots = other.slots.clone();
    size = other.size;
  }

  public int size() {
    return size;
  }

  /**
   * The first slot with the tag, or {@link #END}. A tag's low bits, those of values, are ignored.
   */
  public int first(long tag) {
    return match(tag, home(tag));
  }

  public int next(long tag, int slot) {
    return match(tag, after(slot));
  }

  public long value(int slot) {
    return slots[slot] & ~tagBits;
  }

  public void add(long tag, long value) {
    if (++size * 5 > slots.length * 4) {
      resize(size + size / 3 + 8);
    }
    insert((tag & tagBits) | value);
  }

  /** Makes room for so many entries in all. */
  public void resize(int entries) {
    long[] old = slots;
    slots = new long[entries + entries / 4 + 2];
    for (long entry : old) {
      if (entry != 0) {
        insert(entry);
      }
    }
  }

  /** The entry must be there. */
  public void remove(long tag, long value) {
    long entry = (tag & tagBits) | value;
    int slot = home(tag);
    while (slots[slot] != entry) {
      if (slots[slot] == 0) {
        throw new IllegalStateException("an index lacks an entry");
      }
      slot = after(slot);
    }
    clear(slot);
  }

  /** Exactly one entry must have the tag. */
  public void remove(long tag) {
    clear(first(tag));
  }

  /** Later entries move up, so that no search ends early at the gap. */
  private void clear(int removed) {
    int gap = removed;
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
  public void forEach(LongConsumer action) {
    for (long entry : slots) {
      if (entry != 0) {
        action.accept(entry);
      }
    }
  }

  /** Starts to fetch the memory that the tag needs. See {@code LookAhead}. */
  public long touch(long tag) {
    int slot = home(tag);
    return slots[slot] + slots[Math.min(slot + 8, slots.length - 1)];
  }

  /** The same for all of it, if it is small. */
  public long touch() {
    return CacheLines.touch(slots);
  }

  public int length() {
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
