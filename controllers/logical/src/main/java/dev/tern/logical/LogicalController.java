package dev.tern.logical;

import dev.tern.node.ClusterFile;
import dev.tern.node.Host;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.Member.Service;
import dev.tern.node.Replica;
import dev.tern.node.map.Layer;
import dev.tern.node.map.MapPost;
import dev.tern.node.map.Readiness;
import dev.tern.node.map.ShardMap;
import dev.tern.node.map.WorkState;
import dev.tern.stream.StreamPort;
import dev.tern.universal.ChassisRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A logical controller: the shard replicas that the map gives this node, and a few loops on which
 * they build large parts. Its first replicas share a loop and a port, and its second replicas
 * another. It keeps nothing on disk. Any thread may ask for its status.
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

  private static final Logger LOG = LoggerFactory.getLogger(LogicalController.class);
  private static final int BUILDERS = 4;

  private static final long TELLING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final String name;
  private final ClusterFile cluster;
  private final int promptRules;
  private final int rulesVersion;
  private final List<Loop> builders;
  private final StreamPort firsts;
  private final StreamPort seconds;
  private volatile Map<Replica, LogicalReplica> replicas = Map.of();
  private volatile long mapNumber = Readiness.COLD.map();

  private LogicalController(
      Host host,
      ClusterFile cluster,
      String name,
      MapPost maps,
      int promptRules,
      int rulesVersion) {
    this.rulesVersion = rulesVersion;
    this.name = name;
    this.cluster = cluster;
    this.promptRules = promptRules;
    Member self = cluster.member(name);
    builders =
        IntStream.range(0, BUILDERS).mapToObj(i -> host.newLoop("logical-bulk-" + i)).toList();
    firsts =
        StreamPort.closedTo(
            maps::hasRemoved,
            host.newLoop("logical-firsts"),
            cluster.endpoint(self, Service.FIRST_REPLICA));
    seconds =
        StreamPort.closedTo(
            maps::hasRemoved,
            host.newLoop("logical-seconds"),
            cluster.endpoint(self, Service.SECOND_REPLICA));
  }

  /** Starts a node that keeps to the map of its cluster file. */
  public static LogicalController start(Host host, ClusterFile cluster, String name) {
    return start(host, cluster, name, PROMPT_RULES);
  }

  public static LogicalController start(
      Host host, ClusterFile cluster, String name, int promptRules) {
    return start(host, cluster, name, new MapPost(ShardMap.of(cluster)), promptRules);
  }

  public static LogicalController start(Host host, ClusterFile cluster, String name, MapPost maps) {
    return start(host, cluster, name, maps, PROMPT_RULES);
  }

  /** For simulations, whose changes are small. Every node of a layer must get the same number. */
  public static LogicalController start(
      Host host, ClusterFile cluster, String name, MapPost maps, int promptRules) {
    return start(host, cluster, name, maps, promptRules, ChassisRecord.RULES_VERSION);
  }

  /** The same under another release's version, though the rules are this one's. */
  public static LogicalController start(
      Host host,
      ClusterFile cluster,
      String name,
      MapPost maps,
      int promptRules,
      int rulesVersion) {
    var node = new LogicalController(host, cluster, name, maps, promptRules, rulesVersion);
    Loop loop = node.seconds.loop();
    maps.follow(loop, map -> node.follow(map, maps));
    maps.onRelisting(
        loop, () -> node.replicas.values().forEach(it -> it.relistInputs(maps.unfiledInputs())));
    loop.execute(() -> loop.every(TELLING_NANOS, () -> maps.tell(node.readiness())));
    loop.execute(() -> loop.every(TimeUnit.SECONDS.toNanos(1), () -> maps.tellBusy(node.busy())));
    return node;
  }

  private void follow(ShardMap map, MapPost maps) {
    List<Replica> wanted =
        map.wanted(Layer.LOGICAL, name).stream()
            .map(shard -> map.replica(Layer.LOGICAL, shard, name, cluster))
            .toList();
    replicas.forEach(
        (replica, running) -> {
          if (replica.shard().count() != map.logical().size()) {
            running.retire();
          } else if (!wanted.contains(replica)) {
            LOG.info("map {} takes shard {} from this node", map.number(), replica.shard());
            running.stop();
          }
        });
    var next = new LinkedHashMap<Replica, LogicalReplica>();
    for (Replica replica : wanted) {
      LogicalReplica running = replicas.get(replica);
      if (running == null) {
        StreamPort port = replica.first() ? firsts : seconds;
        running =
            new LogicalReplica(
                port,
                builders,
                cluster,
                maps.unfiledInputs(),
                replica.shard(),
                map.chassis().size(),
                promptRules,
                rulesVersion);
        running.start();
      }
      next.put(replica, running);
    }
    replicas = next;
    mapNumber = map.number();
  }

  private Readiness readiness() {
    Set<Integer> loaded =
        status().shards().stream()
            .filter(shard -> shard.loaded() && shard.inputsConnected() > 0)
            .map(ShardStatus::shard)
            .collect(Collectors.toSet());
    WorkState work =
        replicas.values().stream().anyMatch(LogicalReplica::hasReceivers)
            ? WorkState.DELIVERING
            : WorkState.BLOCKED;
    return new Readiness(
        mapNumber, loaded, Set.of(), rulesVersion, loaded.isEmpty() ? WorkState.UNKNOWN : work);
  }

  private Map<Integer, Float> busy() {
    return replicas.entrySet().stream()
        .collect(
            Collectors.toMap(it -> it.getKey().shard().index(), it -> it.getValue().sampleBusy()));
  }

  public boolean ready() {
    return status().ready();
  }

  public Status status() {
    boolean mapped = mapNumber != Readiness.COLD.map();
    List<ShardStatus> shards = replicas.values().stream().map(LogicalReplica::status).toList();
    String detail =
        replicas.values().stream()
            .flatMap(replica -> Stream.ofNullable(replica.uselessBecause()))
            .findFirst()
            .map(why -> "it refuses each chassis controller that asks, as " + why)
            .orElse(null);
    return new Status(
        name,
        mapped
            && detail == null
            && shards.stream().allMatch(shard -> shard.loaded() && shard.inputsConnected() > 0),
        shards.stream().mapToLong(ShardStatus::group).min().orElse(0),
        detail,
        shards);
  }
}
