package dev.tern.config.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FillingRingTest {
  /** Old logs were applied with a search that stepped, and each search may skip another range. */
  @Test
  void jumpingFindsWhatSteppingWould() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 5000; trial++) {
      int size = random.nextInt(1, 40);
      var ring = new FillingRing(size);
      var taken = new BitSet();
      var passed = new BitSet();
      random.ints(size / 3, 0, size).forEach(taken::set);
      for (int search = 0; search <= size; search++) {
        int from = random.nextInt(size);
        int to = from + random.nextInt(size);
        int start = random.nextInt(size);
        int at = start;
        while (passed.cardinality() < size
            && (passed.get(at) || taken.get(at) || (at >= from && at < to))) {
          passed.set(at);
          at = (at + 1) % size;
        }
        assertThat(
                ring.firstFree(
                    start, n -> n >= from && n < to ? to : taken.get((int) n) ? n + 1 : n))
            .isEqualTo(passed.cardinality() == size ? FillingRing.FULL : at);
        taken.set(at);
      }
    }
  }
}
