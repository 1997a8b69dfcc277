package dev.tern.node;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Which nodes of a layer run each of its shards. Nodes are numbered by their place in the cluster
 * file. With n nodes, the first replica of shard s is on node s modulo n, and {@link
 * SecondReplicaChoice} says where the second is.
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

  /** One shard for each node. */
  public static Placement logical(List<Member> nodes) {
    return new Placement(nodes.size(), SecondReplicaChoice.choose(nodes, 1));
  }

  /** Several shards for each node, so that several others share its work when it fails. */
  public static Placement chassis(List<Member> nodes) {
    int each = Math.clamp(nodes.size() - 1, 1, MOST_HEIRS);
    return new Placement(nodes.size(), SecondReplicaChoice.choose(nodes, each));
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

  /** Whether some shard has no replica on the nodes that run. */
  public boolean lacksShard(IntPredicate runs) {
    return Arrays.stream(nodesByShard).anyMatch(holders -> IntStream.of(holders).noneMatch(runs));
  }
}
