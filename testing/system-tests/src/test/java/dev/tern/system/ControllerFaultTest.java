package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.launcher.Waiting;
import dev.tern.node.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Controllers fail under load. */
class ControllerFaultTest extends ControllerOutages {
  @Test
  void changesFlowWhileOneControllerPerLayerIsPausedAndThenTheirTwinsAreKilled()
      throws IOException {
    try (var run = new LoadedCluster(dir)) {
      run.survive(
          () -> {
            endure(run, Fault.PAUSE, run.cluster.select("leader", "logical-0", "chassis-0"));
            endure(run, Fault.KILL, run.cluster.select("leader", "logical-1", "chassis-1"));
          });
    }
  }

  @OnRequest
  @Test
  void aSlowLeaderHandsOver() throws IOException {
    try (var run = threePerLayer(Fault.SLOW)) {
      run.survive(
          () -> {
            List<Node> slow = run.cluster.select("leader");
            outage(run, Fault.SLOW, slow);
            assertThat(run.cluster.select("leader")).isNotEqualTo(slow);
          });
    }
  }

  @OnRequest
  @Test
  void aChassisControllerLosesOnlyItsSwitches() throws IOException {
    try (var run = threePerLayer(Fault.CUT_SWITCHES)) {
      run.survive(
          () -> {
            outage(run, Fault.CUT_SWITCHES, run.cluster.select("chassis-0"));
            outage(run, Fault.CUT_SWITCHES, run.cluster.select("chassis-1"));
          });
    }
  }

  /**
   * The leader still has clients and lower layers, which must not be told or given anything stale.
   */
  @OnRequest
  @Test
  void theLeaderIsCutOffFromItsFollowersOnly() throws IOException {
    try (var run = threePerLayer(Fault.CUT)) {
      run.survive(
          () -> {
            List<Node> leader = run.cluster.select("leader");
            run.cluster.chaos().cutBetween(leader, run.cluster.select("follower:all"));
            Pause.sleep(OUTAGE);
            run.mend(leader);
          });
    }
  }

  /** After 2 s the switches still hold its open bundles; after 12 s they have expired. */
  @OnRequest
  @ParameterizedTest
  @ValueSource(ints = {2, 12})
  void aChassisControllerIsPausedInMidBundleAndWakes(int seconds) throws IOException {
    String overtaken = "tern_chassis_bundles_total{result=\"overtaken\"}";
    try (var run = threePerLayer(Fault.PAUSE)) {
      run.survive(
          () -> {
            List<Node> sleeper = run.cluster.select("chassis-0");
            long before = run.metric(sleeper, overtaken);
            // If it hears its twins first on waking, it sends nothing stale. Every turn is judged.
            for (int turn = 0; turn < 12 && run.metric(sleeper, overtaken) == before; turn++) {
              pauseInMidBundle(run, sleeper, Duration.ofSeconds(seconds));
            }
            assertThat(run.metric(sleeper, overtaken))
                .as("stale bundles refused")
                .isGreaterThan(before);
          });
    }
  }

  @OnRequest
  @ParameterizedTest
  @ValueSource(strings = {"logical-0 logical-1", "chassis-0 chassis-1", "input:all", "controllers"})
  void allReplicasDieAndRestart(String targets) throws IOException {
    try (var run = threePerLayer(Fault.KILL)) {
      // More than one controller of a layer is down, so no delay is promised.
      run.check.maxDelay = LoadedCluster.EVENTUALLY;
      var report =
          run.survive(
              () -> run.cluster.chaos().restart(run.cluster.select(targets.split(" ", -1))));
      assertThat(report.switches().restarts()).isZero();
    }
  }

  private static void pauseInMidBundle(LoadedCluster run, List<Node> sleeper, Duration pause) {
    List<Node> switches = run.cluster.select("switch:all");
    // Its bundles wait at paused switches, which answer them once it cannot hear.
    run.cluster.chaos().inflict(Fault.PAUSE, switches);
    long goal = run.status("committed") + 30;
    Waiting.until(LoadedCluster.EVENTUALLY, () -> run.status("committed") > goal);
    run.cluster.chaos().inflict(Fault.PAUSE, sleeper);
    run.mend(switches);
    run.awaitProgress();
    Pause.sleep(pause);
    run.mend(sleeper);
    run.awaitProgress();
  }

  private static void endure(LoadedCluster run, Fault fault, List<Node> nodes) {
    run.cluster.chaos().inflict(fault, nodes);
    run.awaitProgress();
    run.mend(nodes);
    run.awaitProgress();
  }
}
