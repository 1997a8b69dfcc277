package dev.tern.launcher;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * How nodes are cut off. Each is alone, unless all of its zone's controllers are cut off with it:
 * then they stay in touch with each other. A zone's switches share an address, so they can be cut
 * off only all together, and with those controllers.
 */
record Islands(LocalCluster cluster) {
  private static final List<String> EVERYONE = List.of("all");

  static List<String> hosts(List<Node> nodes) {
    return nodes.stream().map(Node::host).distinct().toList();
  }

  /** Those of the nodes that can be cut off with the rest. */
  List<Node> cuttable(List<Node> nodes) {
    Predicate<Node> inWholeZone = inWholeZone(nodes, cluster.nodes());
    return nodes.stream().filter(inWholeZone.or(Node::isController)).toList();
  }

  /** Gives the addresses of each island, and those outside it. */
  void isolate(List<Node> nodes, BiConsumer<List<String>, List<String>> cut) {
    Predicate<Node> together = inWholeZone(nodes, cluster.controllers());
    for (String zone : nodes.stream().filter(together).map(Node::zone).distinct().toList()) {
      List<String> inside =
          hosts(nodes.stream().filter(node -> Objects.equals(node.zone(), zone)).toList());
      var everyone = cluster.layout().namespaces().addresses(cluster.controllers());
      cut.accept(inside, everyone.filter(address -> !inside.contains(address)).toList());
    }
    cut.accept(hosts(nodes.stream().filter(together.negate()).toList()), EVERYONE);
  }

  /** Whether a node has a zone, of which no other among {@code all} is left out. */
  private static Predicate<Node> inWholeZone(List<Node> chosen, List<Node> all) {
    Set<String> names = new HashSet<>(chosen.stream().map(Node::name).toList());
    var partial = new HashSet<String>();
    for (Node node : all) {
      if (node.zone() != null && !names.contains(node.name())) {
        partial.add(node.zone());
      }
    }
    return node -> node.zone() != null && !partial.contains(node.zone());
  }
}
