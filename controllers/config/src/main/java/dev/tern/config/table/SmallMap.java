package dev.tern.config.table;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers by number, in the order in which they came. A change makes a dozen such maps, and as a
 * rule puts one entry in each, or none. A library's map would cost more to make than to use.
 */
public final class SmallMap {
  private static final int MOST_SCANNED = 8;
  private static final long[] NONE = {};

  private long firstKey;
  private int firstValue;

  /** Those after the first. */
  private long[] pairs = NONE;

  private int size;
  private @Nullable Long2IntOpenHashMap places;

  public int size() {
    return size;
  }

  public long key(int place) {
    return place == 0 ? firstKey : pairs[2 * place - 2];
  }

  public int value(int place) {
    return place == 0 ? firstValue : (int) pairs[2 * place - 1];
  }

  public boolean containsKey(long key) {
    return placeOf(key) >= 0;
  }

  public int getOrDefault(long key, int otherwise) {
    int place = placeOf(key);
    return place < 0 ? otherwise : value(place);
  }

  public void put(long key, int value) {
    set(enter(key), value);
  }

  public void addTo(long key, int amount) {
    int place = enter(key);
    set(place, value(place) + amount);
  }

  private void set(int place, int value) {
    if (place == 0) {
      firstValue = value;
    } else {
      pairs[2 * place - 1] = value;
    }
  }

  /** The key's place. A new one goes last, with the value 0. */
  public int enter(long key) {
    if (size == 0) {
      firstKey = key;
      return size++;
    }
    int place = placeOf(key);
    return place >= 0 ? place : append(key);
  }

  private int append(long key) {
    if (2 * size > pairs.length) {
      pairs = size == 1 ? new long[4] : Arrays.copyOf(pairs, 4 * size);
    }
    pairs[2 * size++ - 2] = key;
    if (size > MOST_SCANNED) {
      places = places == null ? new Long2IntOpenHashMap() : places;
      for (int i = places.size(); i < size; i++) {
        places.put(key(i), i);
      }
    }
    return size - 1;
  }

  private int placeOf(long key) {
    if (places != null) {
      return places.getOrDefault(key, -1);
    }
    int place = size - 1;
    while (place >= 0 && key(place) != key) {
      place--;
    }
    return place;
  }
}
