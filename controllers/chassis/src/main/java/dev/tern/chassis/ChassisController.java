package dev.tern.chassis;

import dev.tern.chassis.session.Sessions;
import dev.tern.node.ClusterFile;
import dev.tern.node.Host;
import dev.tern.node.Loop;
import dev.tern.node.Tunable;
import dev.tern.node.map.MapPost;
import dev.tern.node.map.ShardMap;
import dev.tern.universal.ChassisRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One chassis controller: the first replica of some shards and the second of others. They share one
 * compute loop and the driver loops, so a takeover runs on warm code and adds no threads.
 */
public final class ChassisController {

  /**
   * What {@code /status} shows.
   *
   * @param group the lowest among the loaded replicas, or 0
   * @param detail why it is not ready, if it cannot hear a logical shard or the input layer
   * @param unheardLogical the logical controllers that it dials in vain
   */
  public record Status(
      String name,
      boolean ready,
      long group,
      @Nullable String detail,
      List<ShardStatus> shards,
      List<String> unheardLogical) {}

  /**
   * One replica on this node.
   *
   * @param group the last group computed
   * @param served the switches that it writes to
   * @param missed those that it has lost, and that its twin reaches
   */
  public record ShardStatus(
      int shard,
      boolean first,
      boolean loaded,
      long group,
      boolean twinFit,
      int switches,
      int connected,
      int served,
      int lagging,
      int missed) {
    static ShardStatus cold(int shard, boolean first) {
      return new ShardStatus(shard, first, false, 0, false, 0, 0, 0, 0, 0);
    }
  }

  private final String name;
  private final ChassisNode node;

  private ChassisController(String name, ChassisNode node) {
    this.name = name;
    this.node = node;
  }

  /** Starts the replicas that the file gives the named node. They run until the host stops. */
  public static ChassisController start(Host host, ClusterFile cluster, String name) {
    return start(host, cluster, name, new MapPost(ShardMap.of(cluster)));
  }

  /** The same for whichever replicas the maps give it. */
  public static ChassisController start(Host host, ClusterFile cluster, String name, MapPost maps) {
    return start(host, cluster, name, maps, ChassisRecord.RULES_VERSION);
  }

  /** Lets a test stand in for another release. */
  static ChassisController start(
      Host host, ClusterFile cluster, String name, MapPost maps, int rulesVersion) {
    List<Sessions.Loops> drivers =
        IntStream.range(0, cluster.tuning().getInt(Tunable.CHASSIS_DRIVERS))
            .mapToObj(
                index ->
                    new Sessions.Loops(
                        host.newLoop("driver-" + index),
                        host.newLoop("merger-" + index),
                        host.newLoop("comparer-" + index)))
            .toList();
    Loop background = host.newLoop("background");
    var node =
        new ChassisNode(
            host.newLoop("compute"), drivers, background, cluster, name, maps, rulesVersion);
    node.start();
    return new ChassisController(name, node);
  }

  /**
   * Whether it is loaded, hears every logical shard, and has been able to report. Any thread may
   * call this.
   */
  public boolean ready() {
    return status().ready();
  }

  /** Any thread may call this. */
  public Status status() {
    List<ShardStatus> shards = node.status();
    long group =
        shards.stream().filter(ShardStatus::loaded).mapToLong(ShardStatus::group).min().orElse(0);
    String detail = node.trouble();
    boolean ready = detail == null && shards.stream().allMatch(ShardStatus::loaded);
    return new Status(name, ready, group, detail, shards, node.unheardLogical());
  }
}
