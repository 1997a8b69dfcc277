package dev.tern.simulation;

import dev.tern.node.sim.Seeds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades under faults, with real members' duties and both real tiers. See {@link RolloutStory}.
 */
class RolloutSimulationTest {
  private static final long SEEDS = 24;

  @TempDir Path dir;

  @Test
  void noUnsoundWavePassesNoHaltIsLostAndEverySwitchEndsServed() {
    Seeds.play(SEEDS, seed -> new RolloutStory(seed, folder(seed)).play());
  }

  private Path folder(long seed) {
    try {
      return Files.createDirectory(dir.resolve(Long.toString(seed)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
