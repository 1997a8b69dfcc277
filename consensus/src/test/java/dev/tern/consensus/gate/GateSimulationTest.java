package dev.tern.consensus.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.consensus.gate.GateWorld.Violation;
import dev.tern.consensus.gate.GateWorld.Weakness;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Set {@code -Dtern.seeds=N} for more seeds, and {@code -Dtern.seed=S} to start from another. */
class GateSimulationTest {
  private static final long FIRST = Long.getLong("tern.seed", 0);
  private static final long SEEDS = Long.getLong("tern.seeds", 1000);

  @Test
  void nothingCommittedIsLostAndTheClusterRecovers() {
    var entries = new LongAdder();
    var disksLost = new LongAdder();
    LongStream.range(FIRST, FIRST + SEEDS)
        .parallel()
        .forEach(
            seed -> {
              var world = new GateWorld(seed, seed % 2 == 0 ? 3 : 5, Weakness.NONE);
              try {
                world.run();
              } catch (Violation e) {
                throw new AssertionError(
                    "%s; replay with -Dtern.seed=%d -Dtern.seeds=1".formatted(e.getMessage(), seed),
                    e);
              }
              entries.add(world.entriesCommitted());
              disksLost.add(world.disksLost);
            });
    System.out.printf("%d seeds: %s entries committed, %s disks lost%n", SEEDS, entries, disksLost);
    assertThat(disksLost.sum()).isGreaterThanOrEqualTo(SEEDS);
  }

  /** The other weaknesses need orders too rare to count on here; see {@link GateStoriesTest}. */
  @ParameterizedTest
  @EnumSource(names = {"NO_GATE", "KEEPS_OLD_TERM", "REPORTS_ONLY_DISK"})
  void noticesAMissingSafeguard(Weakness weakness) {
    assertThat(LongStream.range(0, 20_000).anyMatch(seed -> breaks(seed, weakness))).isTrue();
  }

  private static boolean breaks(long seed, Weakness weakness) {
    try {
      new GateWorld(seed, seed % 2 == 0 ? 3 : 5, weakness).run();
      return false;
    } catch (Violation e) {
      return !e.getMessage().startsWith("no progress");
    }
  }
}
