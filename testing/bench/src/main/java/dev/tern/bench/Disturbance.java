package dev.tern.bench;

import static java.util.stream.Collectors.partitioningBy;

import dev.tern.client.TernClient;
import dev.tern.launcher.Chaos;
import dev.tern.launcher.Fault;
import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.LocalNodes;
import dev.tern.launcher.Node;
import dev.tern.launcher.NodeCalls;
import dev.tern.launcher.RandomFaults;
import dev.tern.launcher.Resize;
import dev.tern.launcher.Role;
import dev.tern.launcher.Severity;
import dev.tern.launcher.Targets;
import dev.tern.node.Pause;
import dev.tern.node.map.Attendance;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A scenario's part while the load is measured. A fault begins a quarter of the way in, so that the
 * run also covers its nodes' return, unless it is a mild one that lasts the whole run.
 *
 * @param targets as {@link Targets} reads them, or none for the scenario's own
 * @param besides what hits the targets in a scenario that has no fault of its own
 * @param hold how long a fault lasts
 */
public record Disturbance(
    Scenario scenario,
    List<String> targets,
    Fault besides,
    Duration hold,
    long seed,
    Severity severity) {
  void play(LocalCluster cluster, Chaos chaos, Duration measured) {
    switch (scenario) {
      case CALM, WIDE, HEAVY, RATE, REFILL, GIANT, ROLLOUT -> {}
      case FLOOD -> {
        if (!targets.isEmpty()) {
          List<Node> slowed = choose(cluster);
          chaos.squeeze(slowed);
          chaos.inflict(Fault.SLOW, slowed, measured);
        }
      }
      case BACKLOG, RESTART_ALL ->
          hit(cluster, chaos, Fault.KILL, measured.minus(hold).dividedBy(4));
      case RANDOM ->
          new RandomFaults(seed, RandomFaults.allowedIn(cluster.spec()), hold.dividedBy(3))
              .run(cluster, chaos, measured.minus(hold));
      case BULLY, CROWD -> hitAnyTargetsHalfway(cluster, chaos, measured);
      case TIGHT -> {
        chaos.squeeze(cluster.nodes(Role.CHASSIS));
        hitAnyTargetsHalfway(cluster, chaos, measured);
      }
      case OVERLOAD -> overload(cluster, chaos, measured);
      case ZONE, PAIR -> hit(cluster, chaos, besides, measured.dividedBy(4));
      case ONE_BY_ONE -> oneByOne(cluster, chaos, measured);
      case NODES -> replaceNodes(cluster, chaos, measured);
      case ROLL -> chaos.roll(choose(cluster));
      case RESIZE -> {
        Pause.sleep(measured.dividedBy(10));
        Resize.run(
            cluster, chaos, cluster.spec().logical() + 1, cluster.spec().chassis() + 1, _ -> {});
      }
      case COLD -> {
        Pause.sleep(measured.dividedBy(4));
        chaos.restart(choose(cluster));
      }
      default ->
          hit(
              cluster,
              chaos,
              Objects.requireNonNull(scenario.fault),
              hold.equals(measured) && scenario.lasts() ? Duration.ZERO : measured.dividedBy(4));
    }
  }

  /** The giant's step kill. It ends a while after the targets are back. */
  void hitBesideGiant(LocalCluster cluster, Chaos chaos) {
    Duration calm = hold.dividedBy(6);
    hit(cluster, chaos, besides, calm);
    Pause.sleep(calm);
  }

  /** Null unless nodes stay away until they are replaced. Call it together with {@link #play}. */
  @Nullable Aftermath watch(LocalCluster cluster, Duration measured) {
    boolean replaced =
        (scenario == Scenario.ZONE || scenario == Scenario.PAIR)
            && hold.toNanos() > Attendance.LOST_NANOS;
    return replaced ? Aftermath.watch(cluster, measured.dividedBy(4), hold) : null;
  }

  private void hit(LocalCluster cluster, Chaos chaos, Fault fault, Duration after) {
    Pause.sleep(after);
    List<Node> nodes = choose(cluster);
    chaos.inflict(fault, nodes, hold);
    chaos.awaitReady(nodes);
  }

  private void oneByOne(LocalCluster cluster, Chaos chaos, Duration measured) {
    var chooser = new Targets(cluster, new Random(seed));
    List<List<Node>> doomed =
        Stream.of(Role.LOGICAL, Role.CHASSIS)
            .map(role -> chooser.select(role + ":" + (cluster.nodes(role).size() - 1)))
            .toList();
    int turns = Math.max(doomed.getFirst().size(), doomed.getLast().size());
    for (int turn = 0; turn <= turns; turn++) {
      Pause.sleep(measured.dividedBy(turns + 1L));
      for (List<Node> layer : doomed) {
        if (turn < layer.size()) {
          chaos.inflict(Fault.KILL, List.of(layer.get(turn)));
        }
      }
    }
    chaos.mend(cluster.controllers());
    chaos.awaitReady(cluster.controllers());
  }

  private static void replaceNodes(LocalCluster cluster, Chaos chaos, Duration measured) {
    long end = System.nanoTime() + measured.toNanos();
    try (var client = new TernClient(cluster.access())) {
      var nodes = new LocalNodes(cluster, chaos, new NodeCalls(client, _ -> {}));
      for (int turn = 0; System.nanoTime() - end < 0; turn++) {
        Role role = turn % 2 == 0 ? Role.CHASSIS : Role.LOGICAL;
        Node oldest = cluster.nodes(role).getFirst();
        nodes.add(role, null, oldest.zone());
        nodes.remove(List.of(oldest), NodeCalls.USUAL_LIMIT);
      }
    }
  }

  /** A target is slowed only until it is hit, since slowing would end its pause. */
  private void overload(LocalCluster cluster, Chaos chaos, Duration measured) {
    List<Node> hit = targets.isEmpty() ? List.of() : choose(cluster);
    var logical = cluster.nodes(Role.LOGICAL).stream().collect(partitioningBy(hit::contains));
    var slowed = slow(chaos, logical.getOrDefault(false, List.of()), measured);
    if (!hit.isEmpty()) {
      Bench.await(slow(chaos, logical.getOrDefault(true, List.of()), measured.dividedBy(2)));
      chaos.inflict(besides, choose(cluster), hold);
    }
    Bench.await(slowed);
  }

  private static CompletableFuture<Void> slow(Chaos chaos, List<Node> nodes, Duration time) {
    return CompletableFuture.runAsync(
        nodes.isEmpty() ? () -> Pause.sleep(time) : () -> chaos.inflict(Fault.SLOW, nodes, time),
        Thread.ofPlatform().daemon()::start);
  }

  private void hitAnyTargetsHalfway(LocalCluster cluster, Chaos chaos, Duration measured) {
    if (!targets.isEmpty()) {
      Pause.sleep(measured.dividedBy(2));
      chaos.inflict(besides, choose(cluster), hold);
    }
  }

  List<Node> choose(LocalCluster cluster) {
    return new Targets(cluster, new Random(seed))
        .select(targets.isEmpty() ? scenario.defaultTargets() : targets);
  }
}
