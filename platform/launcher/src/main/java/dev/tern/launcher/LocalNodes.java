package dev.tern.launcher;

import dev.tern.node.Member;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Adds logical and chassis controllers to a running local cluster, and removes them. */
public record LocalNodes(LocalCluster cluster, Chaos chaos, NodeCalls calls) {
  /**
   * Starts a new controller, and returns once it has its share.
   *
   * @param name null for the next number
   * @param zone null for that of its number
   */
  public Node add(Role role, @Nullable String name, @Nullable String zone) {
    requireOneTier();
    Predicate<Node> neverStarted = it -> it.pid() == 0 && it.name().equals(name);
    List<Node> others = cluster.nodes().stream().filter(neverStarted.negate()).toList();
    Node node = cluster.layout().newController(role, name, zone, others);
    LocalCluster.requirePorts(cluster.spec(), node);
    calls.add(new Member(node.name(), node.host(), node.port(), node.zone()), role);
    cluster.update(
        manifest ->
            manifest.withNodes(Resize.join(manifest.without(neverStarted).nodes(), List.of(node))));
    refile();
    chaos.note("start", List.of(node));
    cluster.start(List.of(node));
    cluster.awaitReady(List.of(node));
    calls.awaitSettled(List.of(node.name()));
    chaos.note("settled", List.of(node));
    return node;
  }

  /** An {@link #add} that was killed may have left the node in the map, and never started it. */
  public boolean everStarted(String name) {
    return cluster.nodes().stream().anyMatch(it -> it.name().equals(name) && it.pid() != 0);
  }

  /** Notes the zone that the cluster has given a controller. */
  public void setZone(String name, String zone) {
    cluster.update(
        manifest ->
            manifest.withNodes(
                manifest.nodes().stream()
                    .map(it -> it.name().equals(name) ? it.withZone(zone) : it)
                    .toList()));
    if (!Resize.hasOldTier(cluster)) {
      refile();
    }
  }

  /** Drains the controllers, and then stops them for good. */
  public void remove(List<Node> nodes, Duration limit) {
    requireOneTier();
    for (Node node : nodes) {
      if (node.role() != Role.LOGICAL && node.role() != Role.CHASSIS) {
        throw new IllegalArgumentException(node + " is no logical or chassis controller");
      }
    }
    List<String> names = nodes.stream().map(Node::name).toList();
    chaos.note("drain", nodes);
    calls.drain(names.stream().filter(name -> calls.find(name).isPresent()).toList(), limit);
    names.forEach(calls::remove);
    chaos.note("retire", nodes);
    Resize.retire(cluster, nodes);
    refile();
  }

  private void requireOneTier() {

    if (Resize.hasOldTier(cluster) || Startup.runsAnother(cluster.controllers())) {
      throw new IllegalStateException(
          "the cluster runs another tier or installation of Tern; run 'tern upgrade' first");
    }
  }

  /** A new node reads its own address there, and a restore begins with the file's nodes. */
  private void refile() {
    ClusterSpec spec =
        cluster
            .spec()
            .resized(cluster.nodes(Role.LOGICAL).size(), cluster.nodes(Role.CHASSIS).size());
    cluster.update(manifest -> manifest.withSpec(spec));
    cluster.layout().writeClusterFile(cluster.access().token(), cluster.controllers());
  }
}
