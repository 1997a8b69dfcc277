package dev.tern.simulation;

import dev.tern.node.sim.Seeds;
import org.junit.jupiter.api.Test;

/**
 * The real state machine, streams, logical and chassis controllers and confirmations, over a
 * simulated clock and network. {@code -Dtern.seeds=N} runs N seeds, from {@code -Dtern.seed} on.
 */
class PipelineSimulationTest {
  private static final long SEEDS = 150;

  @Test
  void noFaultBreaksAPromiseAndAllIsInstalledOnceFaultsEnd() {
    Seeds.play(SEEDS, seed -> new Story(seed).withAnyFaults());
  }

  @Test
  void nothingIsConfirmedEarlyWhileSwitchesAreRegisteredAgain() {
    Seeds.play(SEEDS, seed -> new Story(seed).withSwitchesRegisteredAgain());
  }

  @Test
  void changesAreInstalledWithOneControllerDownInEachLayer() {
    Seeds.play(SEEDS, seed -> new Story(seed).withOneFaultInEachLayer());
  }

  @Test
  void changesAreInstalledWithinTwoSecondsOfLosingAZone() {
    Seeds.play(SEEDS / 3, seed -> Story.inZones(seed, 1024).withEachZoneLost());
  }

  @Test
  void unevenZonesBreakNoPromiseAmongAnyFaults() {
    Seeds.play(SEEDS / 3, seed -> Story.inZones(seed, seed % 2 == 0 ? 8 : 1024).withAnyFaults());
  }

  @Test
  void noChassisNodeReloadsWhenBothReplicasOfALogicalShardRestart() {
    Seeds.play(SEEDS / 3, seed -> Story.inZones(seed, 1024).withLogicalShardsRestarted());
  }

  @Test
  void theSameHoldsInANewHistoryWhoseGroupsHaveSixteenDigits() {
    Seeds.play(SEEDS / 5, seed -> new Story(seed, new CommittedLog(true)).withAnyFaults());
    Seeds.play(
        SEEDS / 5, seed -> new Story(seed, new CommittedLog(true)).withSwitchesRegisteredAgain());
    Seeds.play(
        SEEDS / 5, seed -> new Story(seed, new CommittedLog(true)).withOneFaultInEachLayer());
  }
}
