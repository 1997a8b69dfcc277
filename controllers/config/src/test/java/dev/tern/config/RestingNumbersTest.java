package dev.tern.config;

import static dev.tern.config.ReleasedOfports.RESTING_CHANGES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ReleasedOfports.Release;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RestingNumbersTest {
  @Test
  void agreesWithAQueueThatForgetsEachReleaseOnTime() {
    var random = new SplittableRandom(1);
    var resting = new RestingNumbers();
    var expected = new LinkedHashMap<Long, Release>();
    for (long revision = 1; revision <= 5 * RESTING_CHANGES; revision++) {
      long slot = random.nextLong(30_000);
      assertThat(resting.get(slot)).isEqualTo(expected.remove(slot));
      var release = new Release(1, 1, revision);
      resting.add(slot, release);
      resting.age(revision);
      expected.put(slot, release);
      while (expected.firstEntry().getValue().revision() + RESTING_CHANGES <= revision) {
        assertThat(resting.get(expected.pollFirstEntry().getKey())).isNull();
      }
      if (revision % 9_000 == 0) {
        assertThat(resting.copy().inOrder().stream().map(Releases.Entry::release).toList())
            .isEqualTo(List.copyOf(expected.values()));
      }
    }
  }
}
