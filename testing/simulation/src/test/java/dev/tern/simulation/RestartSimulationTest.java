package dev.tern.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Member;
import dev.tern.node.map.Layer;
import dev.tern.node.sim.Seeds;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Switches lose all their controllers, and miss changes. No table is read to learn which. */
class RestartSimulationTest {
  private static final int SEEDS = 12;

  @Test
  void allChassisControllersRestart() {
    play(run -> run.restart(run.cluster.file.chassis()));
  }

  @Test
  void bothLowerLayersRestart() {
    play(run -> run.restart(run.lowerLayers()));
  }

  @Test
  void aShardIsLeftToAnHeir() {
    play(run -> run.outage(run.holders(Layer.CHASSIS)));
  }

  @Test
  void aShardOfEachLayerIsLeftToAnHeir() {
    play(
        run -> {
          run.holders(Layer.LOGICAL).forEach(run::kill);
          run.outage(run.holders(Layer.CHASSIS));
        });
  }

  @Test
  void allRestartAndTheLowerLayersLoadBeforeTheInputControllersReplay() {
    play(
        run -> {
          SimulatedCluster cluster = run.cluster;
          int installed = cluster.log.size();
          boolean alike = run.random.nextBoolean();
          cluster.disks = _ -> installed - (alike ? 8 : run.random.nextInt(10));
          run.restart(cluster.file.members());
          cluster.inputs.values().forEach(SimulatedInput::awaitElection);
          cluster.world.run(ofMillis(2600 + run.random.nextInt(1000)));
          assertThat(cluster.chassis.values())
              .flatMap(node -> node.status().shards())
              .allMatch(shard -> !alike || (shard.loaded() && shard.group() < cluster.log.group()));
          cluster.inputs.values().forEach(input -> input.cutFromLeader(false));
        });
  }

  private static void play(Consumer<Run> fault) {
    // One after another, since they share the counter.
    Seeds.of(SEEDS)
        .forEach(
            seed -> {
              var run = new Run(Story.planned(seed));
              double before = tablesReadFirst();
              fault.accept(run);
              run.story.expectInstalled(ofSeconds(4));
              assertThat(tablesReadFirst()).as("-Dtern.seed=%d", seed).isEqualTo(before);
            });
  }

  private static double tablesReadFirst() {
    var found = PrometheusRegistry.defaultRegistry.scrape("tern_chassis_tables_read_first"::equals);
    return ((CounterSnapshot) found.get(0)).getDataPoints().getFirst().getValue();
  }

  private static final class Run {
    final Story story;
    final SimulatedCluster cluster;
    final Random random;

    Run(Story story) {
      this.story = story;
      cluster = story.cluster;
      random = cluster.world.random();
      story.trickleInTenants(40);
      story.expectInstalled(ofSeconds(5));
      cluster.world.run(ofSeconds(3));
    }

    List<Member> lowerLayers() {
      return cluster.file.members().stream()
          .filter(it -> !cluster.file.inputs().contains(it))
          .toList();
    }

    List<Member> holders(Layer layer) {
      return story.pick(cluster.log.map.shards(layer)).holders().stream()
          .map(cluster.file::member)
          .toList();
    }

    void kill(Member node) {
      cluster.hosts.get(node.name()).kill();
    }

    void outage(List<Member> nodes) {
      nodes.forEach(this::kill);
      story.trickleInTenants(10);
    }

    void restart(List<Member> nodes) {
      outage(nodes);
      nodes.forEach(node -> cluster.restart(node.name()));
    }
  }
}
