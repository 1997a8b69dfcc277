package dev.tern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The real state machine, streams, logical and chassis controllers and confirmations, over a
 * simulated clock and network. {@code -Dtern.seeds=N} runs N seeds, from {@code -Dtern.seed} on.
 */
class PipelineSimulationTest {
  private static final long FIRST = Long.getLong("tern.seed", 0);
  private static final long SEEDS =
      Long.getLong("tern.seeds", Long.getLong("tern.seed") == null ? 150 : 1);

  @Test
  void noFaultBreaksAPromiseAndAllIsInstalledOnceFaultsEnd() {
    assertThat(failures(Story::withAnyFaults)).isEmpty();
  }

  @Test
  void changesAreInstalledWithOneControllerDownInEachLayer() {
    assertThat(failures(Story::withOneFaultInEachLayer)).isEmpty();
  }

  private static List<String> failures(Consumer<Story> plot) {
    List<String> failures =
        LongStream.range(FIRST, FIRST + SEEDS)
            .parallel()
            .mapToObj(seed -> failure(seed, plot))
            .filter(Objects::nonNull)
            .toList();
    System.out.printf("%d of %d seeds failed%n", failures.size(), SEEDS);
    return failures.stream().limit(20).toList();
  }

  private static String failure(long seed, Consumer<Story> plot) {
    try {
      plot.accept(new Story(seed));
      return null;
    } catch (RuntimeException | AssertionError e) {
      if (SEEDS == 1) {
        throw e;
      }
      return "-Dtern.seed=%d: %s%n"
          .formatted(seed, e.toString().replaceAll("\\s+", " ").replaceAll("(.{160}).*", "$1"));
    }
  }
}
