package dev.tern.launcher;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * How some nodes are cut off. A whole zone stays in touch within, and any other controller is
 * alone. A zone's switches share an address, so they can be cut off only with all of it.
 *
 * @param zones the nodes of each zone that is wholly among them
 * @param alone the other controllers
 */
record Islands(LocalCluster cluster, List<List<Node>> zones, List<Node> alone) {
  static Islands of(LocalCluster cluster, List<Node> nodes) {
    Set<String> chosen = names(nodes.stream());
    List<List<Node>> zones =
        cluster.nodes().stream()
            .filter(node -> node.zone() != null)
            .collect(groupingBy(node -> String.valueOf(node.zone())))
            .values()
            .stream()
            .filter(zone -> chosen.containsAll(names(zone.stream())))
            .toList();
    Set<String> inZones = names(zones.stream().flatMap(List::stream));
    return new Islands(
        cluster,
        zones,
        nodes.stream()
            .filter(node -> node.isController() && !inZones.contains(node.name()))
            .toList());
  }

  private static Set<String> names(Stream<Node> nodes) {
    return nodes.map(Node::name).collect(toSet());
  }

  static List<String> hosts(List<Node> nodes) {
    return nodes.stream().map(Node::host).distinct().toList();
  }

  List<Node> nodes() {
    return Stream.concat(zones.stream().flatMap(List::stream), alone.stream()).toList();
  }

  /** Gives the addresses on each island, and those outside it. */
  void isolate(BiConsumer<List<String>, List<String>> cut) {
    for (List<Node> zone : zones) {
      List<String> inside = hosts(zone);
      Stream<String> all = cluster.layout().namespaces().addresses(cluster.controllers());
      cut.accept(inside, all.filter(address -> !inside.contains(address)).toList());
    }
    cut.accept(hosts(alone), List.of("all"));
  }
}
