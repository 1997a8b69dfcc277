package dev.tern.chassis;

import dev.tern.chassis.ChassisController.ShardStatus;
import dev.tern.chassis.table.Deltas;
import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.RuleEdit;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.report.Adoption;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.Progress;
import dev.tern.confirm.report.SwitchRules;
import dev.tern.confirm.uplink.InputLinks;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.Replica;
import dev.tern.node.Shard;
import dev.tern.openflow.EncodedRule;
import io.prometheus.metrics.core.metrics.Gauge;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One copy of one chassis shard: its switches, its link to its twin, and its part of the reports.
 */
final class ChassisReplica implements InputLinks.Reporter {
  /**
   * What the replicas of a node share.
   *
   * @param background for slow work that no change waits for
   */
  record Node(
      Loop loop,
      Loop background,
      InputLinks inputs,
      ReportPacer reports,
      TwinPort twins,
      Runnable afterNews) {}

  private static final Logger LOG = LoggerFactory.getLogger(ChassisReplica.class);
  private static final Gauge SWITCHES =
      Gauge.builder()
          .name("tern_chassis_switches")
          .help("A shard's switches, as this replica sees them")
          .labelNames("shard", "state")
          .register();

  private static final int TICKS_PER_STATUS = 5;

  /** A new replica waits so long to hear its twin. Alone, it takes itself for the only driver. */
  private static final int MEETING_TICKS = 50;

  /** After the last switch has been yielded, its word that the table was right needs so long. */
  private static final int PARTING_TICKS = 5;

  final Shard shard;
  private final Node node;
  private final Int2ObjectMap<LaggingSwitch> lagging = new Int2ObjectLinkedOpenHashMap<>();
  private final Twin twin;

  private final Fleet.Context context;
  private @Nullable Member partner;
  private Loop.Handle twinLink = () -> {};
  private int ticksToMeet = MEETING_TICKS;
  private int ticksYielded;
  private @Nullable Fleet fleet;
  private long ticks;
  private boolean cutOff;
  private volatile ShardStatus status;

  /** Makes a cold replica, which has no twin until it is given its place. */
  ChassisReplica(Node node, Replica self) {
    this.node = node;
    shard = self.shard();
    twin = new Twin(shard, self.first(), this::heardTwin);
    context = new Fleet.Context(shard, twin, node.inputs, lagging, this::laggingChanged);
    status = ShardStatus.cold(shard.index(), self.first());
    node.inputs.add(shard.index(), this);
  }

  /**
   * Takes what a map says.
   *
   * @param replicas this one and any twin
   * @param yields whether it is to leave its switches to the twin
   */
  void place(Replica self, List<Replica> replicas, boolean yields) {
    Member other =
        replicas.stream()
            .map(Replica::member)
            .filter(member -> !member.equals(self.member()))
            .findAny()
            .orElse(null);
    if (!Objects.equals(other, partner)) {
      partner = other;
      twinLink.cancel();
      twinLink = other == null ? () -> {} : node.twins.link(shard, other, twin);
    }
    twin.place(self.first(), yields);
  }

  /** Hangs up on its switches, which keep their rules, and is no longer heard. */
  void stop(@Nullable Fleets fleets) {
    if (fleet != null && fleets != null) {
      fleets.remove(shard);
    }
    fleet = null;
    node.inputs.remove(shard.index());
    twinLink.cancel();
    for (String state : List.of("registered", "connected", "served", "lagging")) {
      SWITCHES.remove(Integer.toString(shard.index()), state);
    }
  }

  boolean wantsFleet() {
    return fleet == null && (partner == null || twin.heard() || ticksToMeet == 0);
  }

  /** Whether nobody is known to drive its switches. */
  boolean unattended() {
    return fleet == null && !twin.drives();
  }

  /** A twin that is there has had the time of a whole load to link. */
  void waitNoLonger() {
    ticksToMeet = 0;
  }

  /** Whether it was to yield, and can now be dropped at no cost. */
  boolean yielded() {
    return ticksYielded == PARTING_TICKS;
  }

  /** Any thread may call this. */
  ShardStatus status() {
    return status;
  }

  void reset() {
    fleet = null;
  }

  void loaded(Fleets fleets) {
    fleet = fleets.add(context);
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
    ticksToMeet = Math.max(0, ticksToMeet - 1);
    ticksYielded = twin.yielded() ? Math.min(ticksYielded + 1, PARTING_TICKS) : 0;
    if (fleet == null) {
      twin.report(Progress.COLD, 0, 0);
    }
    if (++ticks % TICKS_PER_STATUS == 0) {
      publishStatus(fleet == null ? ShardStatus.cold(shard.index(), twin.first()) : fleet.status());
    }
  }

  private void publishStatus(ShardStatus next) {
    if (next.loaded() && next.twinFit() != status.twinFit()) {
      LOG.info("the twin of shard {} is {}", shard, next.twinFit() ? "fit" : "not fit");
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
      node.afterNews.run();
    }
  }

  private void laggingChanged(int switchKey) {
    node.reports.laggingChanged(switchKey);
    twin.laggingChanged(switchKey, lagging.get(switchKey));
  }

  @Override
  public boolean standby() {
    return twin.servesAll();
  }

  @Override
  public boolean finished(AwaitedChange change) {
    return fleet != null && fleet.finished(change);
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
  public void lookAgain(int switchKey, Runnable answer) {
    if (fleet == null) {
      answer.run();
    } else {
      fleet.lookAgain(switchKey, answer);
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
    node.background.execute(
        () -> {
          List<String> rules =
              Deltas.of(fill, switchKey).adds().stream()
                  .sorted(
                      Comparator.comparingInt(EncodedRule::table)
                          .thenComparingInt(rule -> -rule.priority()))
                  .map(EncodedRule::toString)
                  .toList();
          node.loop.execute(() -> answer.accept(Optional.of(new SwitchRules(group, rules))));
        });
  }
}
