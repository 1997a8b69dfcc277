package dev.tern.chassis;

import dev.tern.chassis.ChassisController.ShardStatus;
import dev.tern.chassis.table.Delta;
import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.RuleEdit;
import dev.tern.confirm.report.Adoption;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.Progress;
import dev.tern.confirm.report.SwitchRules;
import dev.tern.confirm.uplink.InputLinks;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Loop;
import dev.tern.node.Replica;
import dev.tern.openflow.EncodedRule;
import io.prometheus.metrics.core.metrics.Gauge;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One copy of one chassis shard: its switches, its link to its twin, and its part of the reports.
 */
final class ChassisReplica implements InputLinks.Reporter {
  private static final Logger LOG = LoggerFactory.getLogger(ChassisReplica.class);
  private static final Gauge SWITCHES =
      Gauge.builder()
          .name("tern_chassis_switches")
          .help("A shard's switches, as this replica sees them")
          .labelNames("shard", "state")
          .register();

  private static final int TICKS_PER_STATUS = 5;

  private final Loop loop;
  private final Loop background;
  private final Replica replica;
  private final Int2ObjectMap<LaggingSwitch> lagging = new Int2ObjectLinkedOpenHashMap<>();
  private final Twin twin;
  private final Reports reports;
  private final Fleet.Context context;
  private final Runnable afterNews;
  private final int rulesVersion;
  private @Nullable Fleet fleet;
  private long ticks;
  private boolean cutOff;
  private volatile ShardStatus status;

  /**
   * Makes a replica that does nothing until it is started.
   *
   * @param background for slow work that no change waits for
   */
  ChassisReplica(
      Loop loop,
      Loop background,
      Replica replica,
      int rulesVersion,
      InputLinks inputs,
      Reports reports,
      Runnable afterNews) {
    this.loop = loop;
    this.background = background;
    this.replica = replica;
    this.afterNews = afterNews;
    this.rulesVersion = rulesVersion;
    twin = new Twin(replica.shard(), replica.first(), this::heardTwin);
    this.reports = reports;
    inputs.add(replica.shard().index(), this);
    context = new Fleet.Context(replica, twin, inputs, lagging, this::laggingChanged);
    status = ShardStatus.cold(replica);
  }

  /** Call on the loop. */
  void start(ClusterFile cluster, TwinPort twins) {
    Endpoint first =
        cluster.shards(cluster.chassis()).get(replica.shard().index()).getFirst().endpoint();
    if (replica.first()) {
      twins.await(first, replica.shard(), twin::newHandler);
    } else {
      twins.dial(first, replica.shard(), twin::newHandler);
    }
  }

  Fleet.Context context() {
    return context;
  }

  /** Any thread may call this. */
  ShardStatus status() {
    return status;
  }

  void reset() {
    fleet = null;
  }

  void loaded(Fleets fleets) {
    fleet = fleets.of(replica.shard().index());
  }

  /** Whether somebody may be waiting for what has happened since the last call. */
  boolean takeNews() {
    return fleet != null && fleet.takeProgressed() && !standby();
  }

  /**
   * Follows the tick of its fleet, if it has one.
   *
   * @param cutOff see {@link Progress#cutOff}
   */
  void tick(boolean cutOff) {
    this.cutOff = cutOff;
    if (fleet == null) {
      twin.report(Progress.COLD, 0, 0);
    }
    if (++ticks % TICKS_PER_STATUS == 0) {
      publishStatus(fleet == null ? ShardStatus.cold(replica) : fleet.status());
    }
  }

  private void publishStatus(ShardStatus next) {
    if (next.loaded() && next.twinFit() != status.twinFit()) {
      LOG.info("the twin of shard {} is {}", replica.shard(), next.twinFit() ? "fit" : "not fit");
    }
    status = next;
    String shard = Integer.toString(next.shard());
    SWITCHES.labelValues(shard, "registered").set(next.switches());
    SWITCHES.labelValues(shard, "connected").set(next.connected());
    SWITCHES.labelValues(shard, "served").set(next.served());
    SWITCHES.labelValues(shard, "lagging").set(next.lagging());
  }

  private void heardTwin() {
    if (fleet != null) {
      fleet.hearTwin();
      publishStatus(fleet.status()); // A busy replica ticks seldom.
      afterNews.run();
    }
  }

  private void laggingChanged(int switchKey) {
    reports.laggingChanged(switchKey);
    twin.laggingChanged(switchKey, lagging.get(switchKey));
  }

  @Override
  public int rulesVersion() {
    return rulesVersion;
  }

  @Override
  public boolean standby() {
    return twin.servesAll();
  }

  @Override
  public Progress progress() {
    Progress progress = fleet == null ? Progress.COLD : fleet.progress();
    return cutOff ? progress.asCutOff() : progress;
  }

  @Override
  public Int2ObjectMap<LaggingSwitch> lagging() {
    return lagging;
  }

  @Override
  public void consider(Adoption question) {
    if (fleet != null) {
      fleet.consider(question);
    }
  }

  @Override
  public void rules(int switchKey, Consumer<Optional<SwitchRules>> answer) {
    DesiredTable table = fleet == null ? null : fleet.table(switchKey);
    if (fleet == null || table == null) {
      answer.accept(Optional.empty());
      return;
    }
    long group = Math.min(fleet.head(), table.frontier());
    List<RuleEdit> fill = table.fill();
    background.execute(
        () -> {
          List<String> rules =
              Delta.of(fill, switchKey).adds().stream()
                  .sorted(
                      Comparator.comparingInt(EncodedRule::table)
                          .thenComparingInt(rule -> -rule.priority()))
                  .map(EncodedRule::toString)
                  .toList();
          loop.execute(() -> answer.accept(Optional.of(new SwitchRules(group, rules))));
        });
  }
}
