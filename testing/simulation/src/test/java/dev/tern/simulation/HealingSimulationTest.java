package dev.tern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.map.Layer;
import dev.tern.node.sim.Seeds;
import dev.tern.simulation.MovingStory.Step;
import dev.tern.simulation.MovingStory.Victim;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** As {@link PipelineSimulationTest}, while shards move: by the real planner, or at random. */
class HealingSimulationTest {
  private static final List<Layer> LAYERS = List.of(Layer.values());
  private static final List<Step> STEPS = List.of(Step.values());
  private static final List<Victim> VICTIMS = List.of(Victim.values());

  @Test
  void noMapBreaksAPromiseHoweverStaleOrWild() {
    Seeds.play(40, seed -> Story.inZones(seed, seed % 4 == 0 ? 8 : 1024).withAnyMaps());
  }

  @Test
  void noFaultBreaksAPromiseWhileNodesJoinAndLeave() {
    Seeds.play(16, seed -> new MovingStory(seed).withAnyFaults());
  }

  @Test
  void changesAreInstalledWithinThreeSecondsUntilOneNodeOfEachLayerIsLeft() {
    Seeds.play(16, seed -> new MovingStory(seed).withNodesDyingUntilOneOfEachLayerIsLeft());
  }

  @Test
  void aZoneThatStaysAwayIsReplacedAndGetsItsShareBack() {
    Seeds.play(6, seed -> new MovingStory(seed).withAZoneAwayUntilItIsReplaced());
  }

  @Test
  void logicalShardsDoubleUnderLiveSwitches() {
    Seeds.play(6, seed -> new MovingStory(seed).withLogicalShardsDoubling((int) (seed % 3)));
  }

  /** The seeds go through every layer, step and victim in turn. */
  @Test
  void aMoveSurvivesAnyDeathAtEachStep() {
    Seeds.play(
        (long) LAYERS.size() * STEPS.size() * VICTIMS.size(),
        seed ->
            new MovingStory(seed)
                .withADeathDuringAMove(
                    nth(LAYERS, seed),
                    nth(STEPS, seed / LAYERS.size()),
                    nth(VICTIMS, seed / LAYERS.size() / STEPS.size())));
  }

  private static <T> T nth(List<T> items, long n) {
    return items.get((int) (n % items.size()));
  }

  @AfterEach
  void noTwoFeedsHaveDiffered() {
    var swaps = PrometheusRegistry.defaultRegistry.scrape("tern_chassis_feed_swaps"::equals);
    assertThat(((CounterSnapshot) swaps.get(0)).getDataPoints())
        .filteredOn(point -> point.getLabels().get("tables").equals("differed"))
        .singleElement()
        .matches(
            point -> point.getValue() == 0, "no feed has differed from the one that it replaced");
  }
}
