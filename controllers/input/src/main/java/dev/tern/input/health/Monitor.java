package dev.tern.input.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Result;
import dev.tern.confirm.Installs;
import dev.tern.confirm.seats.HeardSwitches;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.consensus.LogStatus;
import dev.tern.consensus.ReplicatedLog;
import dev.tern.input.admission.Admission;
import dev.tern.input.admission.ChassisProgress;
import dev.tern.input.admission.Limit;
import dev.tern.input.clock.Duties;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.http.Deadlines;
import dev.tern.input.http.InputMetrics;
import dev.tern.input.replica.AppliedState;
import dev.tern.input.replica.Configuration;
import dev.tern.input.replica.ForeignSwitches;
import dev.tern.node.DiskTrouble;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An input controller's periodic work, on the installs loop: the backlog, the gauges, settling, and
 * the pulse behind readiness. The pulse passes through this loop and the apply thread, so a node on
 * which either is stuck is not ready.
 */
public final class Monitor {
  private static final long STUCK_NANOS = SECONDS.toNanos(5);
  private static final long DUE_NANOS = SECONDS.toNanos(1);

  /**
   * What {@code /status} shows of this node. It is public, so it names no resource.
   *
   * @param deaf for some chassis shard, it hears no replica that keeps up with the log, or it is
   *     {@linkplain ClusterHealth#outOfTouch out of touch}
   * @param hearsPorts see {@link UnheardSwitches#hearsAll}
   * @param trustedHistory see {@link Installs#trustedHistory}
   * @param due the last group that it had a second ago. It is null unless the node has served for
   *     that long, since the groups with which it catches up may be of any age
   * @param inTouch the names of {@link ReplicatedLog#voters}; none if it is the only voter, or they
   *     are no majority
   */
  public record Own(
      boolean ready,
      long group,
      long installed,
      String state,
      @Nullable String leader,
      long term,
      @Nullable String detail,
      int featureLevel,
      @Nullable Long rulesPerChange,
      boolean deaf,
      boolean hearsPorts,
      long trustedHistory,
      @Nullable Long due,
      List<String> inTouch,
      Limit admission) {}

  /** An unbroken time of being ready and awake, and the group at its start. */
  private record Spell(long fromNanos, long group, long toNanos) {
    boolean lastsTo(long nanos) {
      return nanos - toNanos < DUE_NANOS;
    }
  }

  private final ReplicatedLog<Result> log;
  private final Configuration configuration;
  private final AppliedState state;
  private final Admission admission;
  private final Settler settler;
  private final ClusterHealth cluster;
  private final BooleanSupplier hearsPorts;
  private final Installs installs;
  private volatile SwitchHealth health = SwitchHealth.UNKNOWN;
  private volatile ForeignSwitches foreign = ForeignSwitches.UNKNOWN;
  private final LagDates lagDates;

  private volatile long pulseNanos;
  private volatile boolean pulseUnderWay;
  private volatile boolean deaf = true;
  private volatile boolean orphans;
  private volatile @Nullable Spell spell;
  private long ticks;

  public Monitor(
      ReplicatedLog<Result> log,
      Configuration configuration,
      AppliedState state,
      Admission admission,
      Settler settler,
      ClusterHealth cluster,
      BooleanSupplier hearsPorts,
      Installs installs) {
    this.log = log;
    this.configuration = configuration;
    this.state = state;
    this.admission = admission;
    this.settler = settler;
    this.cluster = cluster;
    pulseNanos = cluster.nanoTime();
    this.hearsPorts = hearsPorts;
    this.installs = installs;
    lagDates = new LagDates(state.history());
  }

  public void addTo(Duties duties, Executor worker) {
    InputMetrics.ready = this::ready;
    cluster.start();
    duties.every(
        Deadlines.TICK,
        () -> {
          cluster.tick(log.ready(), deaf);
          extendSpell();
          admission.switches(state.switches());
          admission.trailsTheLeader(log.trailsNanos());
          if (++ticks % 5 == 0 || admission.waitsForProgress()) {
            installs.progress(this::measure);
          } else {
            admission.serve();
          }
        });
    duties.every(MILLISECONDS.toNanos(250), () -> pulse(duties.loop()));
    duties.every(MILLISECONDS.toNanos(250), () -> installs.lackingAnything(this::narrowLacks));
    duties.every(
        SECONDS.toNanos(1),
        () ->
            installs.hearing(
                hearing ->
                    installs.status(status -> worker.execute(() -> weigh(status, hearing)))));
  }

  private void weigh(InstallStatus status, HeardSwitches hearing) {
    foreign = foreign.after(status, hearing, state.group());
    deaf = !status.knowsAll();
    orphans = status.anyOrphaned();
    lagDates.follow(status);
    health = new SwitchHealth(status.lagging(), configuration::switches);
    InputMetrics.LAGGING.set((double) health.lagging());
    InputMetrics.TROUBLED_AGENTS.set((double) health.troubled());
  }

  public GroupHistory history() {
    return state.history();
  }

  public LagDates lagDates() {
    return lagDates;
  }

  /** As it was at most a second ago. */
  public SwitchHealth health() {
    return health;
  }

  /** As they were at most a second ago. A switch confirms nothing while it holds foreign rules. */
  public ForeignSwitches foreign() {
    long confirmed = Math.max(installs.installedOnAll(), configuration.installed().through());
    return confirmed > configuration.historyBegan() ? foreign.confirmedThrough(confirmed) : foreign;
  }

  /** Whether it is known that no switch holds another cluster's rules. */
  public boolean seesAllGuests() {
    return foreign().noneThrough(state.switchesChanged());
  }

  private void narrowLacks(List<Integer> keys) {
    if (!keys.isEmpty()) {
      configuration.peek(machine -> machine.departures(keys)).thenAccept(installs::departed);
    }
  }

  /** A node that has just started is not ready while it may yet learn that the log went back. */
  public boolean ready() {
    return log.ready()
        && !installs.awaitsFirstVerdict()
        && cluster.nanoTime() - pulseNanos < STUCK_NANOS;
  }

  /** Whether it cannot leave receipts with the lower layers. */
  public boolean unwitnessed() {
    return !log.witnessed();
  }

  public @Nullable DiskTrouble diskTrouble() {
    return log.diskTrouble();
  }

  /** The names of the input controllers that vote. */
  public List<String> members() {
    return log.status().members();
  }

  public Own own() {
    LogStatus raft = log.status();
    boolean ready = ready();
    String detail =
        ready || raft.waitingFor() != null ? raft.waitingFor() : "it has stopped making progress";
    return new Own(
        ready,
        state.group(),
        installs.installedOnAll(),
        raft.role(),
        raft.leader(),
        raft.term(),
        detail,
        configuration.levels().current(),
        configuration.rulesPerChange(),
        deaf || cluster.outOfTouch(),
        hearsPorts.getAsBoolean(),
        installs.trustedHistory(),
        due(),
        log.voters().stream().map(Member::name).toList(),
        admission.limit());
  }

  private void extendSpell() {
    long now = state.history().nanoTime();
    Spell last = spell;
    if (!ready()) {
      spell = null;
    } else if (last == null || !last.lastsTo(now)) {
      spell = new Spell(now, state.group(), now);
    } else {
      spell = new Spell(last.fromNanos, last.group, now);
    }
  }

  private @Nullable Long due() {
    long now = state.history().nanoTime();
    Spell last = spell;
    return last == null || !last.lastsTo(now) || now - last.fromNanos < DUE_NANOS
        ? null
        : Math.max(last.group, state.history().appliedBy(now - DUE_NANOS));
  }

  /** Tells on the installs loop whether every chassis shard has a loaded replica. */
  public void allServed(Consumer<Boolean> answer) {
    installs.progress(
        (_, reporters) -> answer.accept(new ChassisProgress(reporters).unservedShards(1) == 0));
  }

  public TiersInUse tiersInUse(List<InstallStatus.Reporter> reporters) {
    return TiersInUse.of(installs.releases.inUse(), reporters, state.history(), cluster.nanoTime());
  }

  private void measure(long installedThrough, List<InstallStatus.Reporter> reporters) {
    var progress = new ChassisProgress(reporters);
    int chassisShards = cluster.controllers().map().chassis().size();
    int unserved = progress.unservedShards(chassisShards);
    ChassisProgress atWork = progress.atWork();
    // A shard that only this controller misses may be at work.
    boolean allServed = atWork.unservedShards(chassisShards) == 0;
    admission.unserved(allServed || cluster.outOfTouch() ? _ -> false : atWork.unserved());
    long now = cluster.nanoTime();
    admission.largePartsTrail(
        Math.max(
            atWork.heldNanos(state.history(), now),
            atWork.newerRelease().heldNanos(state.history(), now)),
        atWork.whole());
    long due = state.history().appliedBy(now - Deadlines.LEAST_BACKLOG);
    InputMetrics.BACKLOG.set(
        (double)
            admission.lowerLayers(atWork.drained(due), installedThrough, atWork.outOfDate(due)));
    Limit limit = admission.limit();
    InputMetrics.LIMIT.set((double) limit.changes());
    for (Limit.Stage stage : Limit.Stage.values()) {
      InputMetrics.LIMITED_BY.labelValues(stage.toString()).set(stage == limit.stage() ? 1 : 0);
    }
    long age = progress.ageNanos(state.history(), now);
    TiersInUse tiers = tiersInUse(reporters);
    InputMetrics.BACKLOG_AGE.set(Math.max(age, tiers.ageNanos()) / 1e9);
    InputMetrics.UNSERVED.set(Math.max(unserved, orphans || tiers.anyUnserved() ? 1 : 0));
    InputMetrics.COMMITTED.set((double) state.group());
    InputMetrics.INSTALLED.set((double) installs.installedOnAll());
    InputMetrics.SWITCHES.set(state.switches());
  }

  private void pulse(Loop loop) {
    cluster.votersAre(members().size());
    if (!pulseUnderWay) {
      pulseUnderWay = true;
      configuration
          .peek(ConfigMachine::awaitsSettling)
          .thenAccept(
              unsettled -> {
                pulseNanos = cluster.nanoTime();
                pulseUnderWay = false;
                if (unsettled && (log.leads() || !deaf)) {
                  loop.execute(
                      () -> {
                        var _ = cluster.ifOnDuty(settler::settle);
                      });
                }
              });
    }
  }
}
