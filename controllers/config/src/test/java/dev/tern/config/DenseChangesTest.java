package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import dev.tern.node.FeatureLevel;
import dev.tern.node.sim.Seeds;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Properties of {@link DenseChanges}. {@code -Dtern.seeds=N} runs more. */
class DenseChangesTest {
  private static final int STEPS = 4_000;

  static LongStream seeds() {
    return Seeds.of(8);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noChangeFailsAndNoRefusalLeavesATrace(long seed) {
    play(new DenseChanges(seed), seed, seed % 4 == 0 ? FeatureLevel.GUESTS : FeatureLevel.TOP);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norOnProviderNetworks(long seed) {
    play(DenseChanges.onProviderNetworks(seed), seed, FeatureLevel.TOP);
  }

  private static void play(DenseChanges changes, long seed, int level) {
    var random = new SplittableRandom(seed);
    Driver all = Driver.atLevel(level);
    Driver acceptedOnly = all.copy();
    int accepted = 0;
    for (int step = 0; step < STEPS; ) {
      List<byte[]> entry = new ArrayList<>();
      for (int left = 1 + random.nextInt(8); left > 0; left--, step++) {
        entry.add(new Command.Submit(Caller.OPERATOR, new Change(changes.next(), null)).encode());
      }
      List<Result> results = all.machine.apply(0, entry).results();
      List<byte[]> kept = new ArrayList<>();
      for (int i = 0; i < entry.size(); i++) {
        if (results.get(i) instanceof Result.Refused(Problem problem)) {
          assertThat(problem.code())
              .as("%s", Command.decode(entry.get(i)))
              .isNotEqualTo(Problem.Code.INTERNAL);
        } else {
          kept.add(entry.get(i));
        }
      }
      accepted += kept.size();
      acceptedOnly.machine.apply(0, kept);
      if (random.nextBoolean()) {
        all.settle();
        acceptedOnly.settle();
      }
      if (random.nextInt(20) == 0) {
        assertThat(all.image()).isEqualTo(acceptedOnly.image());
        acceptedOnly.reload();
      }
    }
    assertThat(accepted).isBetween(STEPS / 5, STEPS * 4 / 5);
  }
}
