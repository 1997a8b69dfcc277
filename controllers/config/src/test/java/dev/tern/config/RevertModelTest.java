package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.sim.Seeds;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded histories with reverts. {@code -Dtern.seeds=N} runs more. */
class RevertModelTest {
  static LongStream seeds() {
    return Seeds.of(6);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyRevertKeepsItsPromises(long seed) {
    var histories = new RevertHistories(seed);

    histories.play(2500);

    assertThat(histories.judge.broken).as("seed " + seed).isEmpty();
    assertThat(histories.judge.counts.get("saved")).isGreaterThan(150);
    assertThat(histories.judge.counts)
        .containsKeys("named", "by a tenant", "gone", "refused", "restrained guest returned");
  }
}
