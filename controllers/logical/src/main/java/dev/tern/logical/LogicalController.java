package dev.tern.logical;

import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Host;
import dev.tern.node.Loop;
import dev.tern.node.Replica;
import dev.tern.stream.StreamPort;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A logical controller: the shard replicas that the cluster file gives this node, and a few loops
 * on which they build large parts. Its first replica has a loop and a port of its own, and its
 * second replicas, of which uneven zones may give it several, share another. It keeps nothing on
 * disk. Any thread may ask for its status.
 */
public final class LogicalController {
  /**
   * How one replica stands.
   *
   * @param group the last group that it compiled
   * @param inputsConnected how many input controllers it has a link to
   */
  public record ShardStatus(int shard, boolean loaded, long group, int inputsConnected) {}

  /**
   * How the node stands.
   *
   * @param ready whether every replica is loaded, hears from an input controller, and fits the
   *     chassis controllers that ask it
   * @param group the group that all its replicas have reached
   * @param detail why it is not ready, if it does not fit
   */
  public record Status(
      String name, boolean ready, long group, @Nullable String detail, List<ShardStatus> shards) {}

  /**
   * How many rules a group may build before its larger parts go to the bulk lane. It shapes the
   * output, so it is part of the rules version and cannot be tuned.
   */
  static final int PROMPT_RULES = 2048;

  private static final int BUILDERS = 4;

  private final String name;
  private final List<LogicalReplica> replicas;

  private LogicalController(String name, List<LogicalReplica> replicas) {
    this.name = name;
    this.replicas = replicas;
  }

  public static LogicalController start(Host host, ClusterFile cluster, String name) {
    return start(host, cluster, name, PROMPT_RULES);
  }

  /** For simulations, whose changes are small. Every node of a layer must get the same number. */
  public static LogicalController start(
      Host host, ClusterFile cluster, String name, int promptRules) {
    List<Loop> builders =
        IntStream.range(0, BUILDERS).mapToObj(i -> host.newLoop("logical-bulk-" + i)).toList();
    List<LogicalReplica> replicas = new ArrayList<>();
    var ports = new HashMap<Endpoint, StreamPort>();
    for (Replica replica : cluster.replicasOn(cluster.logical(), name)) {
      String loop = "logical-shard-" + replica.shard().index();
      StreamPort port =
          ports.computeIfAbsent(replica.endpoint(), at -> new StreamPort(host.newLoop(loop), at));
      replicas.add(new LogicalReplica(port, builders, cluster, replica.shard(), promptRules));
    }
    replicas.forEach(LogicalReplica::start);
    return new LogicalController(name, replicas);
  }

  public boolean ready() {
    return status().ready();
  }

  public Status status() {
    List<ShardStatus> shards = replicas.stream().map(LogicalReplica::status).toList();
    String detail =
        replicas.stream()
            .flatMap(replica -> Stream.ofNullable(replica.uselessBecause()))
            .findFirst()
            .map(why -> "it refuses each chassis controller that asks, as " + why)
            .orElse(null);
    return new Status(
        name,
        detail == null
            && shards.stream().allMatch(shard -> shard.loaded() && shard.inputsConnected() > 0),
        shards.stream().mapToLong(ShardStatus::group).min().orElse(0),
        detail,
        shards);
  }
}
