package dev.tern.consensus.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.consensus.gate.GateWorld.Violation;
import dev.tern.consensus.gate.GateWorld.Weakness;
import dev.tern.node.sim.Seeds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GateSimulationTest {
  private static final long SEEDS = 1000;

  private static GateWorld fixedMembers(long seed, Weakness weakness) {
    return new GateWorld(seed, seed % 2 == 0 ? 3 : 5, weakness, false, _ -> new MemoryDisk());
  }

  @Test
  void nothingCommittedIsLostAndTheClusterRecovers() {
    var entries = new LongAdder();
    var disksLost = new LongAdder();
    Seeds.play(
        SEEDS,
        seed -> {
          GateWorld world = fixedMembers(seed, Weakness.NONE);
          var adversary = new Adversary(world);
          adversary.play();
          assertThat(world.wordsNeeded).isZero();
          entries.add(world.history.newest().size());
          disksLost.add(adversary.disksLost);
        });
    long seeds = Seeds.of(SEEDS).count();
    System.out.printf("%d seeds: %s entries committed, %s disks lost%n", seeds, entries, disksLost);
    assertThat(disksLost.sum()).isGreaterThanOrEqualTo(seeds);
  }

  /** If most disks may be lost, entries may be too, but only where a new history starts. */
  @ParameterizedTest
  @CsvSource({"memory, false, 400", "memory, true, 400", "files, false, 20", "files, true, 20"})
  void everythingAtOnce(String disks, boolean mostDisks, long usualSeeds) throws IOException {
    var entries = new LongAdder();
    var changes = new LongAdder();
    var disksLost = new LongAdder();
    var failedWrites = new LongAdder();
    var losses = new LongAdder();
    // A sync costs nothing there.
    Path root = Files.createTempDirectory(Path.of("/dev/shm"), "tern-gate");
    try {
      Seeds.play(
          usualSeeds,
          seed -> {
            Path folder = root.resolve(Long.toString(seed));
            try (var world =
                new GateWorld(
                    seed,
                    3 + (int) (seed % 3),
                    Weakness.NONE,
                    mostDisks,
                    name ->
                        disks.equals("files") ? new FolderDisk(folder, name) : new MemoryDisk())) {
              var adversary = new Adversary(world).withEverything();
              adversary.play();
              entries.add(world.history.newest().size());
              changes.add(adversary.changes);
              disksLost.add(adversary.disksLost);
              failedWrites.add(world.failedWrites);
              losses.add(world.history.losses());
            }
          });
    } finally {
      PathUtils.deleteDirectory(root);
    }
    System.out.printf(
        "%d seeds on %s: %s entries, %s changes of members, %s disks lost, %s failed writes, %s new"
            + " histories that lost entries%n",
        Seeds.of(usualSeeds).count(), disks, entries, changes, disksLost, failedWrites, losses);
    assertThat(disksLost.sum()).isPositive();
  }

  /** Only forced recoveries read the clock. */
  @Test
  void withWrongClocksEntriesAreStillLostOnlyWhereANewHistoryStarts() {
    Seeds.play(
        400,
        seed -> {
          int founders = 3 + (int) (seed % 3);
          var world = new GateWorld(seed, founders, Weakness.NONE, true, _ -> new MemoryDisk());
          world.wrongClocks = true;
          new Adversary(world).withEverything().play();
        });
  }

  private static Adversary zombies(long seed, boolean fenced) {
    int founders = 3 + (int) (seed % 3);
    var world = new GateWorld(seed, founders, Weakness.NONE, false, fenced, _ -> new MemoryDisk());
    var adversary = new Adversary(world).withZombies();
    return seed % 2 == 0 ? adversary : adversary.withEverything();
  }

  @Test
  void aReplacedProcessThatWakesUndoesNothing() {
    var replaced = new LongAdder();
    Seeds.play(
        SEEDS,
        seed -> {
          Adversary adversary = zombies(seed, true);
          adversary.play();
          replaced.add(adversary.replaced);
        });
    System.out.printf("%d seeds: %s processes replaced%n", Seeds.of(SEEDS).count(), replaced);
    assertThat(replaced.sum()).isPositive();
  }

  @Test
  void aGateThatShutsAgainLosesNothing() {
    Seeds.play(400, seed -> zombies(seed, true).withUpgrades().play());
  }

  @Test
  void withoutLivesItDoes() {
    assertThat(LongStream.range(0, SEEDS).anyMatch(seed -> breaks(zombies(seed, false)))).isTrue();
  }

  /**
   * To save time, each search begins at the first seed that is known to notice. The other
   * weaknesses need orders too rare to count on here; see {@link GateStoriesTest}.
   */
  @ParameterizedTest
  @CsvSource({"NO_GATE, 0", "KEEPS_OLD_TERM, 6046", "REPORTS_ONLY_DISK, 7740"})
  void noticesAMissingSafeguard(Weakness weakness, long first) {
    assertThat(
            LongStream.range(first, 20_000)
                .anyMatch(seed -> breaks(new Adversary(fixedMembers(seed, weakness)))))
        .isTrue();
  }

  @Test
  void aWitnessStopsNoSoundCluster() {
    Seeds.play(
        300,
        seed -> {
          GateWorld world = fixedMembers(seed, Weakness.NONE);
          new Adversary(world).withWitness().play();
          assertThat(world.wordsNeeded).isZero();
        });
  }

  @Test
  void machinesThatGoBackUndoNothingThatWasWitnessed() {
    Seeds.play(300, seed -> rollbacks(seed, Weakness.NONE).play());
  }

  private static Adversary rollbacks(long seed, Weakness weakness) {
    return new Adversary(fixedMembers(seed, weakness)).withRollbacks();
  }

  @ParameterizedTest
  @CsvSource({"NO_RECEIPTS", "HEARS_ONCE", "HOLDS_ONLY_VOTES"})
  void withoutASafeguardTheyDo(Weakness weakness) {
    assertThat(LongStream.range(0, 20_000).anyMatch(seed -> breaks(rollbacks(seed, weakness))))
        .isTrue();
  }

  private static boolean breaks(Adversary adversary) {
    try {
      adversary.play();
      return false;
    } catch (Violation e) {
      return !e.getMessage().startsWith("no progress");
    }
  }
}
