package dev.tern.config.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedTableTest {
  /** A table of each sort, and what both should hold. */
  private static final class Copy {
    final Map<Long, Long> expected = new HashMap<>();
    SharedTable<Void> numbers = SharedTable.ofNumbers();
    SharedTable<Long> objects = SharedTable.ofObjects();
    long edition = SharedTable.newEdition();

    Copy fork() {
      var other = new Copy();
      other.expected.putAll(expected);
      other.numbers = numbers;
      other.objects = objects;
      edition = SharedTable.newEdition();
      return other;
    }

    void put(long key, long value) {
      assertThat(numbers.number(key)).isEqualTo(expected.getOrDefault(key, 0L));
      assertThat(objects.get(key)).isEqualTo(expected.get(key));
      long had = expected.getOrDefault(key, 0L);
      if (key % 3 == 0) {
        numbers = numbers.withNumber(edition, key, value);
      } else {
        numbers = numbers.toWrite(edition);
        assertThat(key % 2 == 0 ? numbers.swap(key, value) : numbers.add(key, value - had))
            .isEqualTo(had);
      }
      objects = objects.with(edition, key, value == 0 ? null : value);
      var _ = value == 0 ? expected.remove(key) : expected.put(key, value);
    }

    void check() {
      Map<Long, Long> listed = new HashMap<>();
      numbers.forEachNumber((key, value) -> assertThat(listed.put(key, value)).isNull());
      assertThat(listed.equals(expected)).isTrue();
      List<Long> values = new ArrayList<>();
      objects.forEach(values::add);
      assertThat(values.stream().sorted().toList())
          .isEqualTo(expected.values().stream().sorted().toList());
      assertThat(List.of(numbers.size(), objects.size())).containsOnly(expected.size());
    }
  }

  /** With the first factor, a product put 383 of them under one prefix, where 15 are usual. */
  @ParameterizedTest
  @ValueSource(longs = {0x473328033fc4f207L, 1, -1, 0x100000001L})
  void consecutiveKeysSpreadOverThePagesWhateverFactorIsDrawn(long scatter) {
    int[] byPrefix = new int[1 << 12];
    for (long key = 1; key <= 60_000; key++) {
      byPrefix[(int) (SharedTable.hash(key, scatter) >>> 52)]++;
    }
    assertThat(Arrays.stream(byPrefix).max().orElseThrow()).isLessThan(50);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 400, 15_000})
  void agreesWithAMapWhileItGrowsAndShrinksAndNoCopySeesAnothersWrites(int keys) {
    var random = new SplittableRandom(keys);
    var live = new Copy();
    List<Copy> copies = new ArrayList<>(List.of(live.fork()));
    for (int percentHeld : new int[] {90, 2, 50, 0}) {
      for (long value = 1; value <= 80_000; value++) {
        Copy written = random.nextInt(10) == 0 ? copies.get(random.nextInt(copies.size())) : live;
        written.put(random.nextLong(-keys, keys), random.nextInt(100) < percentHeld ? value : 0);
        if (random.nextInt(5_000) == 0) {
          copies.add(written.fork());
        }
      }
      live.check();
      copies.forEach(Copy::check);
    }
    assertThat(copies).hasSizeGreaterThan(30);
  }
}
