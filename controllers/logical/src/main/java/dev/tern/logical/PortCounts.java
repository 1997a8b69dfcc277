package dev.tern.logical;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;

/** Reference counts by switch or shard: how many ports there need something that they share. */
final class PortCounts {
  private final Int2IntOpenHashMap counts = new Int2IntOpenHashMap(2);

  /** Adds 1 or -1, and returns whether that took the key into or out of the tally. */
  boolean add(int key, int step) {
    int before = counts.addTo(key, step);
    if (before + step == 0) {
      counts.remove(key);
    }
    return before == 0 || before + step == 0;
  }

  boolean has(int key) {
    return counts.containsKey(key);
  }

  /** The keys with a reference, in rising order. */
  int[] keys() {
    int[] keys = counts.keySet().toIntArray();
    Arrays.sort(keys);
    return keys;
  }
}
