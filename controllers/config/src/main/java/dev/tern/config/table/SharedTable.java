package dev.tern.config.table;

import static java.util.Objects.requireNonNull;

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
 * A map from numbers to objects, or to numbers, that copies of the state share. A write names an
 * <em>edition</em> and returns the table to go on with. It changes in place the pages that this
 * edition made, and copies any other first. So a table never changes once its writer has taken a
 * new edition, and any thread may then read it.
 *
 * <p>It is an extendible hash table: the first bits of a hash choose a page, and a full page splits
 * by itself. So a look-up waits for memory once at any size, where a library's persistent map waits
 * at each of its many levels.
 */
public final class SharedTable<V> {
  /** Odd, so keys stay distinct; and random, so no tenant can choose keys that collide. */
  public static final long SCATTER = ThreadLocalRandom.current().nextLong() | 1;

  /** Those of each page. An only page may have fewer. */
  private static final int SLOTS = 256;

  /** A page's words begin with its edition, its size, and how many bits its hashes share. */
  private static final int EDITION = 0;

  private static final int SIZE = 1;
  private static final int DEPTH = 2;
  private static final int HEAD = 3;

  private static final AtomicLong EDITIONS = new AtomicLong();
  private static final SharedTable<Void> NUMBERS = new SharedTable<>(0, false, 1);
  private static final SharedTable<?> OBJECTS = new SharedTable<>(0, true, 1);

  private final long edition;

  /** Each is probed linearly: keys beside {@link #objects}, or pairs of a key and its number. */
  private long[][] pages;

  private @Nullable Object @Nullable [][] objects;
  private int mask;
  private int size;

  /** Since it was built. They pay for the next rebuilding, however the hashes fall. */
  private long removals;

  private SharedTable(long edition, boolean ofObjects, int slots) {
    this.edition = edition;
    mask = slots - 1;
    objects = ofObjects ? new Object[][] {new Object[slots]} : null;
    pages = new long[][] {newPage(0)};
  }

  private SharedTable(SharedTable<V> other, long edition) {
    this.edition = edition;
    pages = other.pages.clone();
    objects = other.objects == null ? null : other.objects.clone();
    mask = other.mask;
    size = other.size;
    removals = other.removals;
  }

  public static SharedTable<Void> ofNumbers() {
    return NUMBERS;
  }

  @SuppressWarnings("unchecked")
  public static <V> SharedTable<V> ofObjects() {
    return (SharedTable<V>) OBJECTS;
  }

  public static long newEdition() {
    return EDITIONS.incrementAndGet();
  }

  public int size() {
    return size;
  }

  @SuppressWarnings("unchecked")
  public @Nullable V get(long key) {
    long hash = hash(key);
    int page = page(hash);
    @Nullable Object[] values = requireNonNull(objects)[page];
    return (V) values[find(pages[page], values, key, hash)];
  }

  /** The key's number, or 0. */
  public long number(long key) {
    long hash = hash(key);
    long[] words = pages[page(hash)];
    return words[find(words, key, hash) + 1];
  }

  /** Starts to fetch the memory that the key needs. See {@code LookAhead}. */
  public long touch(long key) {
    long hash = hash(key);
    int page = page(hash);
    int slot = (int) hash & mask;
    return objects == null
        ? pages[page][HEAD + 2 * slot] + pages[page][HEAD + 2 * ((slot + 4) & mask)]
        : pages[page][HEAD + slot] + (objects[page][slot] == null ? 0 : 1);
  }

  /** The same for all of a table of numbers, if it has one page. */
  public long touch() {
    return pages.length == 1 ? CacheLines.touch(pages[0]) : 0;
  }

  /** Null removes the key. */
  public SharedTable<V> with(long writer, long key, @Nullable V object) {
    SharedTable<V> table = toWrite(writer);
    table.put(key, 0, object);
    return table;
  }

  /** 0 removes the key. */
  public SharedTable<V> withNumber(long writer, long key, long number) {
    SharedTable<V> table = toWrite(writer);
    var _ = table.change(key, 0, number);
    return table;
  }

  /** The table to go on with, on which {@link #add} and {@link #swap} may be called. */
  public SharedTable<V> toWrite(long writer) {
    return edition == writer ? this : new SharedTable<>(this, writer);
  }

  /** Adds to the key's number, and gives what that was. */
  public long add(long key, long amount) {
    return change(key, -1, amount);
  }

  /** Sets the key's number, and gives what that was. */
  public long swap(long key, long number) {
    return change(key, 0, number);
  }

  /** It searches once. The key's number keeps these bits, and then grows by the amount. */
  private long change(long key, long keptBits, long amount) {
    long hash = hash(key);
    int page = page(hash);
    long[] words = pageToWrite(page);
    int at = find(words, key, hash);
    long before = words[at + 1];
    long number = (before & keptBits) + amount;
    if (number == 0) {
      if (before != 0) {
        removeNumber(words, (at - HEAD) / 2);
      }
    } else if (before != 0) {
      words[at + 1] = number;
    } else if (isFull(words)) {
      grow(page);
      return change(key, keptBits, amount);
    } else {
      words[at] = key;
      words[at + 1] = number;
      words[SIZE]++;
      size++;
    }
    return before;
  }

  @SuppressWarnings("unchecked")
  public void forEach(Consumer<? super V> action) {
    visit((_, _, object) -> action.accept((V) requireNonNull(object)));
  }

  /** The objects in the order of their keys. It reads none of them, which would miss the cache. */
  public List<V> inOrder() {
    var keys = new LongArrayList(size);
    List<V> found = new ArrayList<>(size);
    visit((key, _, _) -> keys.add(key));
    forEach(found::add);
    int[] places = IntStream.range(0, size).toArray();
    LongArrays.radixSortIndirect(places, keys.toLongArray(), false);
    return Arrays.stream(places).mapToObj(found::get).toList();
  }

  /** Passes on each key and its number. */
  public void forEachNumber(LongLongBiConsumer action) {
    visit((key, number, _) -> action.accept(key, number));
  }

  private interface Visitor {
    void accept(long key, long number, @Nullable Object object);
  }

  private void visit(Visitor visitor) {
    for (int page = 0; page < pages.length; page += span(pages[page])) {
      visit(pages[page], objects == null ? null : objects[page], visitor);
    }
  }

  private static void visit(long[] words, @Nullable Object @Nullable [] values, Visitor visitor) {
    for (int at = HEAD; at < words.length; at += values == null ? 2 : 1) {
      if (values == null ? words[at + 1] != 0 : values[at - HEAD] != null) {
        visitor.accept(
            words[at],
            values == null ? words[at + 1] : 0,
            values == null ? null : values[at - HEAD]);
      }
    }
  }

  private long[] pageToWrite(int page) {
    if (pages[page][EDITION] != edition) {
      place(page, pages[page].clone(), objects == null ? null : objects[page].clone());
    }
    return pages[page];
  }

  private boolean isFull(long[] words) {
    return words[SIZE] >= mask - mask / 5;
  }

  private void put(long key, long number, @Nullable Object object) {
    if (objects == null) {
      var _ = swap(key, number);
      return;
    }
    long hash = hash(key);
    int page = page(hash);
    long[] words = pageToWrite(page);
    @Nullable Object[] values = objects[page];
    int slot = find(words, values, key, hash);
    if (values[slot] != null) {
      values[slot] = object;
      if (object == null) {
        removeObject(words, values, slot);
      }
    } else if (object != null && isFull(words)) {
      grow(page);
      put(key, 0, object);
    } else if (object != null) {
      words[HEAD + slot] = key;
      values[slot] = object;
      words[SIZE]++;
      size++;
    }
  }

  /** Moves later entries up, so that no search ends early at the gap. So does the next. */
  private void removeNumber(long[] words, int removed) {
    int gap = removed;
    for (int slot = (gap + 1) & mask; words[HEAD + 2 * slot + 1] != 0; slot = (slot + 1) & mask) {
      if (mayMove(words[HEAD + 2 * slot], slot, gap)) {
        words[HEAD + 2 * gap] = words[HEAD + 2 * slot];
        words[HEAD + 2 * gap + 1] = words[HEAD + 2 * slot + 1];
        gap = slot;
      }
    }
    words[HEAD + 2 * gap] = 0;
    words[HEAD + 2 * gap + 1] = 0;
    removed(words);
  }

  private void removeObject(long[] words, @Nullable Object[] values, int removed) {
    int gap = removed;
    for (int slot = (gap + 1) & mask; isUsed(words, values, slot); slot = (slot + 1) & mask) {
      if (mayMove(words[HEAD + slot], slot, gap)) {
        words[HEAD + gap] = words[HEAD + slot];
        values[gap] = values[slot];
        gap = slot;
      }
    }
    words[HEAD + gap] = 0;
    values[gap] = null;
    removed(words);
  }

  private boolean mayMove(long key, int slot, int gap) {
    return ((slot - (int) hash(key)) & mask) >= ((slot - gap) & mask);
  }

  private void removed(long[] words) {
    words[SIZE]--;
    size--;
    if (++removals > size && pages.length > 1 && size < pages.length * (SLOTS / 32)) {
      rebuild();
    }
  }

  /** Doubles an only page that is small, and splits any other in two. */
  private void grow(int page) {
    long[] words = pages[page];
    @Nullable Object[] values = objects == null ? null : objects[page];
    if (mask + 1 < SLOTS) {
      mask = Math.max(7, 2 * mask + 1);
      place(0, newPage(0), values == null ? null : new Object[mask + 1]);
    } else {
      int first = page & -span(words);
      if (span(words) == 1) {
        pages = doubled(pages);
        objects = objects == null ? null : doubled(objects);
        first *= 2;
      }
      for (int half : new int[] {first, first + span(words) / 2}) {
        place(half, newPage(words[DEPTH] + 1), values == null ? null : new Object[SLOTS]);
      }
    }
    size -= (int) words[SIZE];
    visit(words, values, this::put);
  }

  private static <T> T[] doubled(T[] items) {
    T[] twice = Arrays.copyOf(items, 2 * items.length);
    Arrays.setAll(twice, i -> items[i / 2]);
    return twice;
  }

  private void rebuild() {
    var table = new SharedTable<V>(edition, objects != null, 8);
    visit(table::put);
    pages = table.pages;
    objects = table.objects;
    mask = table.mask;
    removals = 0;
  }

  private long[] newPage(long depth) {
    long[] words = new long[HEAD + (objects == null ? 2 : 1) * (mask + 1)];
    words[EDITION] = edition;
    words[DEPTH] = depth;
    return words;
  }

  /** Takes a page for this edition's own, and lets all its places lead to it. */
  private void place(int page, long[] words, @Nullable Object @Nullable [] values) {
    words[EDITION] = edition;
    int first = page & -span(words);
    Arrays.fill(pages, first, first + span(words), words);
    if (objects != null) {
      Arrays.fill(objects, first, first + span(words), values);
    }
  }

  /** How many places lead to the page. */
  private int span(long[] words) {
    return pages.length >> words[DEPTH];
  }

  /** The place among the words of the key, or else of the free slot where it belongs. */
  private int find(long[] words, long key, long hash) {
    for (int slot = (int) hash & mask; ; slot = (slot + 1) & mask) {
      int at = HEAD + 2 * slot;
      if (words[at] == key || words[at + 1] == 0) {
        return at;
      }
    }
  }

  /** The key's slot, or else the free one where it belongs. */
  private int find(long[] words, @Nullable Object[] values, long key, long hash) {
    int slot = (int) hash & mask;
    while (words[HEAD + slot] != key && isUsed(words, values, slot)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /** A free slot has key 0. Loading another key's object would make the collector visit it. */
  private static boolean isUsed(long[] words, @Nullable Object[] values, int slot) {
    return words[HEAD + slot] != 0 || values[slot] != null;
  }

  private static long hash(long key) {
    return hash(key, SCATTER);
  }

  /** A mere product would crowd consecutive keys into few pages, for some factors. */
  static long hash(long key, long scatter) {
    return HashCommon.murmurHash3(key * scatter);
  }

  private int page(long hash) {
    return (int) (((hash >>> Integer.SIZE) * pages.length) >>> Integer.SIZE);
  }
}
