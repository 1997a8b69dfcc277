package dev.tern.config.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecordsTest {
  private final Random random = new Random(1);

  @Test
  void keepsEachRowWhileItGrowsAndShrinksAndGivesItsMemoryBack() {
    var records = new Records();
    Map<Integer, byte[]> expected = new HashMap<>();
    List<Integer> rows = new ArrayList<>();
    for (int percentAdded : new int[] {90, 5, 60, 50, 0}) {
      Records frozen = records.copy();
      Map<Integer, byte[]> before = new HashMap<>(expected);
      for (int step = 0; step < 20_000; step++) {
        byte[] bytes = new byte[5 + random.nextInt(random.nextInt(50) == 0 ? 3_000 : 100)];
        random.nextBytes(bytes);
        if (random.nextInt(100) < percentAdded) {
          rows.add(records.add(bytes, 0, bytes.length));
          assertThat(expected.put(rows.getLast(), bytes)).isNull();
        } else if (!rows.isEmpty()) {
          Collections.swap(rows, random.nextInt(rows.size()), rows.size() - 1);
          if (random.nextInt(10) == 0) {
            records.set(rows.getLast(), bytes, 0, bytes.length);
            expected.put(rows.getLast(), bytes);
          } else {
            records.remove(rows.getLast());
            expected.remove(rows.removeLast());
          }
        }
      }
      assertHolds(records, expected);
      assertHolds(frozen, before);
    }
    assertThat(expected).isEmpty();
    assertThat(records.footprint()).isLessThan(250_000);
  }

  private static void assertHolds(Records records, Map<Integer, byte[]> expected) {
    List<Integer> rows = new ArrayList<>();
    records.forEach(rows::add);
    assertThat(rows).isEqualTo(expected.keySet().stream().sorted().toList());
    for (int row : rows) {
      records.pass(
          row,
          (bytes, start, length) ->
              assertThat(Arrays.copyOfRange(bytes, start, start + length))
                  .isEqualTo(expected.get(row)));
    }
  }
}
