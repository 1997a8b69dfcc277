package dev.tern.consensus.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.consensus.gate.GateWorld.Violation;
import dev.tern.consensus.gate.GateWorld.Weakness;
import dev.tern.node.sim.Seeds;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GateSimulationTest {
  private static final long SEEDS = 1000;

  @Test
  void nothingCommittedIsLostAndTheClusterRecovers() {
    var entries = new LongAdder();
    var disksLost = new LongAdder();
    Seeds.play(
        SEEDS,
        seed -> {
          var world = new GateWorld(seed, seed % 2 == 0 ? 3 : 5, Weakness.NONE);
          world.run();
          entries.add(world.entriesCommitted());
          disksLost.add(world.disksLost);
        });
    long seeds = Seeds.of(SEEDS).count();
    System.out.printf("%d seeds: %s entries committed, %s disks lost%n", seeds, entries, disksLost);
    assertThat(disksLost.sum()).isGreaterThanOrEqualTo(seeds);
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
