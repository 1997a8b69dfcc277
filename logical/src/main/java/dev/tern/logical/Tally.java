package dev.tern.logical;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;

/** Reference counts by switch: how many ports there need something that they share. */
final class Tally {
  private final Int2IntOpenHashMap counts = new Int2IntOpenHashMap(2);

  /** Adds 1 or -1, and returns whether that took the switch into or out of the tally. */
  boolean add(int switchKey, int step) {
    int before = counts.addTo(switchKey, step);
    if (before + step == 0) {
      counts.remove(switchKey);
    }
    return before == 0 || before + step == 0;
  }

  boolean has(int switchKey) {
    return counts.containsKey(switchKey);
  }

  boolean isEmpty() {
    return counts.isEmpty();
  }

  /** The switches with a reference, in rising order. */
  int[] switches() {
    int[] keys = counts.keySet().toIntArray();
    Arrays.sort(keys);
    return keys;
  }
}
