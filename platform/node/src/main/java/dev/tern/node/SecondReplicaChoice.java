package dev.tern.node;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the node of each shard's second replica, which inherits the shard when the first fails.
 * It is in another zone. A layer with one zone goes by hosts, and one with one host by nodes.
 *
 * <p>Shards are dealt in rounds, one from each node. In order of weight, each goes to a node on
 * another host, with the fewest second replicas, the fewest from that zone, and the fewest from
 * that node, and then to the next in the file.
 */
final class SecondReplicaChoice {
  private final int nodes;
  private final int[] zoneOf;
  private final int[] hostOf;
  private final int[] seconds;
  private final int[][] secondsByZone;
  private final int[][] secondsByNode;

  /** For each zone, the shards that it has yet to give in this round, and those yet to take. */
  private final int[] due;

  private SecondReplicaChoice(List<Member> layer) {
    nodes = layer.size();
    hostOf = numbered(layer, Member::host);
    zoneOf =
        Stream.of(numbered(layer, Member::zoneOrHost), hostOf)
            .filter(numbers -> IntStream.of(numbers).anyMatch(number -> number > 0))
            .findFirst()
            .orElseGet(() -> IntStream.range(0, nodes).toArray());
    seconds = new int[nodes];
    secondsByZone = new int[nodes][nodes];
    secondsByNode = new int[nodes][nodes];
    due = new int[nodes];
  }

  private static int[] numbered(List<Member> layer, Function<Member, String> place) {
    List<String> places = layer.stream().map(place).toList();
    return places.stream().mapToInt(places::indexOf).toArray();
  }

  /** The nodes of each shard, the first replica first. */
  static int[][] choose(List<Member> layer, int shardsEach) {
    if (layer.size() == 1) {
      return new int[][] {{0}};
    }
    var heirs = new SecondReplicaChoice(layer);
    return IntStream.range(0, layer.size() * shardsEach)
        .mapToObj(shard -> heirs.deal(shard % layer.size()))
        .toArray(int[][]::new);
  }

  private int[] deal(int first) {
    if (first == 0) {
      Arrays.fill(due, 0);
      IntStream.of(zoneOf).forEach(zone -> due[zone] += 2);
    }
    int own = zoneOf[first];
    // A zone that has a part in every deal that is left must not be passed over.
    Comparator<Integer> order =
        Comparator.<Integer, Boolean>comparing(node -> hostOf[node] == hostOf[first])
            .thenComparing(node -> due[zoneOf[node]] < nodes - first)
            .thenComparingInt(node -> seconds[node])
            .thenComparingInt(node -> secondsByZone[own][node])
            .thenComparingInt(node -> secondsByNode[first][node])
            .thenComparingInt(node -> Math.floorMod(node - first, nodes));
    int heir =
        IntStream.range(0, nodes)
            .filter(node -> zoneOf[node] != own)
            .boxed()
            .min(order)
            .orElseThrow();
    seconds[heir]++;
    secondsByZone[own][heir]++;
    secondsByNode[first][heir]++;
    due[own]--;
    due[zoneOf[heir]]--;
    return new int[] {first, heir};
  }
}
