package dev.tern.config;

/**
 * Finds a tenant's {@link Records} by name, by key and by what they claim, in one small table. An
 * entry is a tag and a row, where the tag is 32 bits of a hash and the sort of thing that was
 * hashed. Several entries may have one tag, so the caller checks each row that it is given.
 */
final class RowIndex {
  static final int END = -1;

  private static final int ROW_BITS = 24;
  private static final int ROW_MASK = (1 << ROW_BITS) - 1;
  private static final long[] NO_SLOTS = new long[1];

  final long edition;

  /** Probed linearly. 0 is free, and no sort is 0. */
  private long[] slots;

  private int size;

  RowIndex(long edition) {
    this.edition = edition;
    slots = NO_SLOTS;
  }

  RowIndex(RowIndex other, long edition) {
    this.edition = edition;
    slots = other.slots.clone();
    size = other.size;
  }

  /** Takes a sort from 1 to 255. */
  static long tag(int sort, int hash) {
    return (long) hash << Integer.SIZE | (long) sort << ROW_BITS;
  }

  /** The first slot with the tag, or {@link #END}. */
  int first(long tag) {
    return match(tag, home(tag));
  }

  int next(long tag, int slot) {
    return match(tag, after(slot));
  }

  int row(int slot) {
    return (int) slots[slot] & ROW_MASK;
  }

  void add(long tag, int row) {
    if (++size * 4 > slots.length * 3) {
      reserve(size + size / 3 + 16);
    }
    insert(tag | row);
  }

  /** Makes room for so many entries in all. */
  void reserve(int entries) {
    long[] old = slots;
    slots = new long[entries + entries / 3 + 2];
    for (long entry : old) {
      if (entry != 0) {
        insert(entry);
      }
    }
  }

  /** Moves later entries up, so that no search ends early at the gap. */
  void remove(long tag, int row) {
    int gap = first(tag);
    while (row(gap) != row) {
      gap = next(tag, gap);
    }
    for (int slot = after(gap); slots[slot] != 0; slot = after(slot)) {
      if (distance(home(slots[slot]), slot) >= distance(gap, slot)) {
        slots[gap] = slots[slot];
        gap = slot;
      }
    }
    slots[gap] = 0;
    size--;
  }

  private int match(long tag, int from) {
    for (int slot = from; slots[slot] != 0; slot = after(slot)) {
      if ((slots[slot] & ~ROW_MASK) == tag) {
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
    return (int) (((tag >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
  }

  private int after(int slot) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }

  private int distance(int from, int to) {
    return to >= from ? to - from : to - from + slots.length;
  }
}
