package dev.tern.bench;

import dev.tern.launcher.Chaos;
import dev.tern.launcher.Fault;
import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Node;
import dev.tern.launcher.RandomFaults;
import dev.tern.launcher.Resize;
import dev.tern.launcher.Role;
import dev.tern.launcher.Severity;
import dev.tern.launcher.Targets;
import dev.tern.node.Pause;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * A scenario's part while the load is measured. A fault begins a quarter of the way in, so that the
 * run also covers its nodes' return, unless it is a mild one that lasts the whole run.
 *
 * @param targets as {@link Targets} reads them, or none for the scenario's own
 * @param hold how long a fault lasts
 */
public record Disturbance(
    Scenario scenario, List<String> targets, Duration hold, long seed, Severity severity) {
  void play(LocalCluster cluster, Chaos chaos, Duration measured) {
    switch (scenario) {
      case CALM, WIDE, HEAVY, RATE, RESTART_ALL, REFILL -> {}
      case RANDOM ->
          new RandomFaults(seed, RandomFaults.allowedIn(cluster.spec()), hold.dividedBy(3))
              .run(cluster, chaos, measured.minus(hold));
      case BULLY, CROWD -> killAnyTargetsHalfway(cluster, chaos, measured);
      case TIGHT -> {
        chaos.squeeze(cluster.nodes(Role.CHASSIS));
        killAnyTargetsHalfway(cluster, chaos, measured);
      }
      case OVERLOAD -> {
        List<Node> logical = cluster.nodes(Role.LOGICAL);
        var slowed =
            CompletableFuture.runAsync(
                () -> chaos.inflict(Fault.SLOW, logical, measured),
                Thread.ofPlatform().daemon()::start);
        killAnyTargetsHalfway(cluster, chaos, measured);
        Bench.await(slowed);
      }
      case ROLL -> chaos.roll(choose(cluster));
      case RESIZE -> {
        Pause.sleep(measured.dividedBy(10));
        Resize.run(
            cluster, chaos, cluster.spec().logical() + 1, cluster.spec().chassis() + 1, _ -> {});
      }
      default -> {
        Pause.sleep(
            hold.equals(measured) && scenario.lasts() ? Duration.ZERO : measured.dividedBy(4));
        List<Node> nodes = choose(cluster);
        Fault fault = scenario.fault;
        if (fault == null) {
          chaos.restart(nodes);
        } else {
          chaos.inflict(fault, nodes, hold);
          chaos.awaitReady(nodes);
        }
      }
    }
  }

  private void killAnyTargetsHalfway(LocalCluster cluster, Chaos chaos, Duration measured) {
    if (!targets.isEmpty()) {
      Pause.sleep(measured.dividedBy(2));
      chaos.inflict(Fault.KILL, choose(cluster), hold);
    }
  }

  List<Node> choose(LocalCluster cluster) {
    return new Targets(cluster, new Random(seed))
        .select(targets.isEmpty() ? scenario.defaultTargets() : targets);
  }
}
