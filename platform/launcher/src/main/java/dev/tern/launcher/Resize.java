package dev.tern.launcher;

import dev.tern.client.TernClient;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Changes how many logical and chassis controllers a running cluster has. As a rule nodes are added
 * and drained. But a layer that is to have more nodes than shards needs new shards. Then a second
 * tier starts beside the first and catches up, and the first stops. Both may write to a switch
 * meanwhile, since it fences every writer.
 */
public final class Resize {
  private static final List<Role> LOWER = List.of(Role.LOGICAL, Role.CHASSIS);

  private Resize() {}

  public static void run(
      LocalCluster cluster, Chaos chaos, int logical, int chassis, Consumer<String> progress) {

    List<Node> listed = withoutOldTiers(cluster);
    if (Startup.runsAnother(listed)) {
      throw new IllegalStateException(
          "the cluster runs another installation of Tern; run 'tern upgrade' first");
    }
    cluster.awaitReady(listed);
    ClusterSpec spec = cluster.spec().resized(logical, chassis);
    try (var client = new TernClient(cluster.access())) {
      var calls = new NodeCalls(client, progress);
      if (!hasOldTier(cluster)
          && LOWER.stream().allMatch(it -> spec.count(it) <= calls.shards(it))) {
        LOWER.forEach(
            role -> byNodes(new LocalNodes(cluster, chaos, calls), role, spec.count(role)));
        return;
      }
    }
    byTier(cluster, chaos, spec, progress);
  }

  private static void byNodes(LocalNodes local, Role role, int count) {
    List<Node> nodes = local.cluster().nodes(role);
    if (nodes.size() > count) {
      local.remove(nodes.subList(count, nodes.size()), NodeCalls.USUAL_LIMIT);
    }
    for (int have = nodes.size(); have < count; have++) {
      local.add(role, null, null);
    }
  }

  private static void byTier(
      LocalCluster cluster, Chaos chaos, ClusterSpec spec, Consumer<String> progress) {
    List<Node> listed = withoutOldTiers(cluster);
    List<Node> oldTier = lowerLayers(cluster);
    List<Node> newTier = newTier(cluster, spec);
    Runnable goBack =
        () -> {
          cluster.layout().writeClusterFile(cluster.access().token(), listed);
          retire(cluster, newTier);
        };
    try (var undo = new Cleanup(goBack);
        var client = new TernClient(cluster.access())) {
      Set<String> excused = Takeover.excused(cluster, client);
      startTier(cluster, chaos, spec, newTier);
      Takeover.awaitWritten(client, excused, new ProgressNotes(progress));
      undo.cancel();
    }
    cluster.update(manifest -> manifest.withSpec(spec));
    finish(cluster, chaos, oldTier);
  }

  /**
   * The controllers of the cluster file. A tier that an unfinished upgrade or resize has left is
   * not in it: it runs on by a file of its own, until the next one retires it.
   */
  static List<Node> withoutOldTiers(LocalCluster cluster) {
    Path file = cluster.layout().clusterFile();
    if (!Files.exists(file)) {
      return cluster.controllers();
    }
    List<String> listed = ClusterFile.read(file).members().stream().map(Member::name).toList();
    return cluster.controllers().stream()
        .filter(node -> node.role() == Role.INPUT || listed.contains(node.name()))
        .toList();
  }

  static boolean hasOldTier(LocalCluster cluster) {
    return withoutOldTiers(cluster).size() < cluster.controllers().size();
  }

  /** The oldest tier that was left of which any node runs or is starting, or nothing. */
  static List<Node> runningOldTier(LocalCluster cluster, List<Node> starting) {
    List<String> names = starting.stream().map(Node::name).toList();
    List<Node> listed = withoutOldTiers(cluster);
    List<List<Node>> logical = oldTiers(cluster, Role.LOGICAL, listed);
    List<List<Node>> chassis = oldTiers(cluster, Role.CHASSIS, listed);
    return IntStream.range(0, Math.min(logical.size(), chassis.size()))
        .mapToObj(age -> join(logical.get(age), chassis.get(age)))
        .filter(
            tier ->
                !Processes.running(tier).isEmpty()
                    || tier.stream().anyMatch(node -> names.contains(node.name())))
        .findFirst()
        .orElse(List.of());
  }

  private static List<List<Node>> oldTiers(LocalCluster cluster, Role role, List<Node> listed) {
    return cluster.nodes(role).stream()
        .filter(node -> !listed.contains(node))
        .gather(Gatherers.windowFixed(cluster.spec().count(role)))
        .toList();
  }

  static List<Node> lowerLayers(LocalCluster cluster) {
    return join(cluster.nodes(Role.LOGICAL), cluster.nodes(Role.CHASSIS));
  }

  static List<Node> newTier(LocalCluster cluster, ClusterSpec spec) {
    return new Layout(cluster.dir(), spec).controllers(LOWER, cluster.nodes());
  }

  static void startTier(LocalCluster cluster, Chaos chaos, ClusterSpec spec, List<Node> tier) {
    cluster.update(manifest -> manifest.withNodes(join(manifest.nodes(), tier)));
    new Layout(cluster.dir(), spec)
        .writeClusterFile(cluster.access().token(), join(cluster.nodes(Role.INPUT), tier));
    chaos.note("start", tier);
    cluster.start(tier);
    cluster.awaitReady(tier);
  }

  static void finish(LocalCluster cluster, Chaos chaos, List<Node> oldTier) {
    chaos.note("retire", oldTier);
    retire(cluster, oldTier);
    // Input controllers read the cluster file at start, and their leader then maps its tier.
    chaos.roll(cluster.nodes(Role.INPUT));
    String first = cluster.nodes(Role.CHASSIS).getFirst().name();
    try (var client = new TernClient(cluster.access())) {
      var calls = new NodeCalls(client, _ -> {});
      if (!Waiting.until(NodeCalls.USUAL_LIMIT, () -> calls.find(first).isPresent())) {
        throw new IllegalStateException("the input controllers do not hear the new tier");
      }
    }
  }

  static void retire(LocalCluster cluster, List<Node> tier) {
    List<String> names = tier.stream().map(Node::name).toList();
    Processes.stop(tier);
    if (cluster.spec().partitionable()) {
      cluster.layout().namespaces().remove(tier);
    }
    cluster.update(manifest -> manifest.without(node -> names.contains(node.name())));
  }

  static List<Node> join(List<Node> first, List<Node> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
