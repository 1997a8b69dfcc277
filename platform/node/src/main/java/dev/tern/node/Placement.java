package dev.tern.node;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Which nodes of a layer run each of its shards. Nodes are numbered by their place in the cluster
 * file. With n nodes, the first replica of shard s is on node s modulo n.
 */
public final class Placement {
  /** More survivors would each inherit less, but every pair of twins trades heartbeats. */
  private static final int MOST_HEIRS = 6;

  private final int nodes;
  private final int[][] nodesByShard;

  private Placement(int nodes, int[][] nodesByShard) {
    this.nodes = nodes;
    this.nodesByShard = nodesByShard;
  }

  /** One shard for each node, with its second replica on the next node. */
  public static Placement ring(int nodes) {
    return new Placement(
        nodes,
        IntStream.range(0, nodes)
            .mapToObj(first -> IntStream.of(first, (first + 1) % nodes).distinct().toArray())
            .toArray(int[][]::new));
  }

  /**
   * Several shards for each node, with their second replicas on the next few nodes, so that those
   * share its work when it fails. Nodes on its own host are passed over, if there is another host.
   */
  public static Placement spread(List<String> hosts) {
    int nodes = hosts.size();
    int each = Math.clamp(nodes - 1, 1, MOST_HEIRS);
    boolean oneHost = hosts.stream().distinct().count() == 1;
    var nodesByShard = new int[nodes * each][];
    for (int first = 0; first < nodes; first++) {
      String host = hosts.get(first);
      int[] heirs =
          IntStream.range(first + 1, first + nodes)
              .map(node -> node % nodes)
              .filter(node -> oneHost || !hosts.get(node).equals(host))
              .toArray();
      for (int i = 0; i < each; i++) {
        nodesByShard[first + i * nodes] =
            heirs.length == 0 ? new int[] {first} : new int[] {first, heirs[i % heirs.length]};
      }
    }
    return new Placement(nodes, nodesByShard);
  }

  public int nodes() {
    return nodes;
  }

  public int shards() {
    return nodesByShard.length;
  }

  /** The one or two nodes that run the key's shard, the first replica first. Do not change it. */
  public int[] nodesOf(int key) {
    return nodesByShard[Shard.of(key, nodesByShard.length)];
  }

  /** Whether the node runs the key's shard. */
  public boolean holds(int node, int key) {
    int[] holders = nodesOf(key);
    return holders[0] == node || holders[holders.length - 1] == node;
  }

  /** Those of some nodes, given in rising order, that run the key's shard. */
  public int[] among(int[] some, int key) {
    return where(key, node -> Arrays.binarySearch(some, node) >= 0);
  }

  /** The nodes that run the key's shard and pass the test. Do not change it. */
  public int[] where(int key, IntPredicate test) {
    int[] holders = nodesOf(key);
    boolean first = test.test(holders[0]);
    if (first == test.test(holders[holders.length - 1])) {
      return first ? holders : new int[0];
    }
    return new int[] {holders[first ? 0 : 1]};
  }

  /** Whether some shard has no replica on the nodes that run. */
  public boolean lacksShard(IntPredicate runs) {
    return Arrays.stream(nodesByShard).anyMatch(holders -> IntStream.of(holders).noneMatch(runs));
  }

  /** Tells apart the placements of cluster files that differ. */
  public int fingerprint() {
    return Arrays.deepHashCode(nodesByShard);
  }
}
