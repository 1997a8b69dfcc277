package dev.tern.chassis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.chassis.session.Job;
import dev.tern.chassis.session.Session;
import dev.tern.chassis.session.Stage;
import dev.tern.chassis.session.Version;
import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.Update;
import dev.tern.confirm.LaggingSwitch;
import dev.tern.universal.ChassisRecord.SwitchPut;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides what to do next with one switch, on the compute loop and between groups. By the version
 * that the switch holds:
 *
 * <pre>
 * not known                       read it
 * another cluster's               nothing, unless adopted; then as for none
 * none                            ask for the commit point, reach it, resync
 * ahead of this replica           nothing
 * digest fits the backlog         send the merged backlog, even if it is only the version
 * digest does not fit             resync
 * </pre>
 *
 * Every write is conditional on that version, so a wrong belief costs only a refused bundle.
 */
final class SwitchControl implements Session.Listener {
  private static final long FIRST_BACKOFF_NANOS = MILLISECONDS.toNanos(50);
  private static final long LAST_BACKOFF_NANOS = SECONDS.toNanos(5);

  /** A job may take one more tick for this many rules before it counts as stuck. */
  private static final int RULES_PER_TICK = 400;

  private static final int SMALL_BUNDLE = 100;
  private static final Job READ = new Job.Read();

  final int key;
  private final Fleet fleet;
  private final DesiredTable table;
  private final Backlog backlog = new Backlog();
  private final Duty duty;
  private final FillFloor floor;
  private SwitchPut record;

  private @Nullable Session session;
  private boolean connected;
  private String disconnection = "connecting";

  private boolean versionKnown;
  private @Nullable Version version;

  /** The backlog's last confirmed group when the version was last asked for. */
  private long confirmedAtRead;

  private @Nullable Job job;
  private long jobStartedAt;
  private int jobRules;
  private int jobTicksLeft;
  private boolean holdsResyncRoom;

  private @Nullable String refusal;
  private long backoffNanos;
  private long retryAt;
  private long auditedAt;
  private boolean serving;
  private boolean dropped;
  private @Nullable Trouble reportedTrouble;

  /** Whether the fleet has this in its list to decide for, and in its list to report. */
  boolean queuedToDecide;

  boolean queuedToReport;

  SwitchControl(Fleet fleet, SwitchPut record, DesiredTable table, boolean first) {
    this.key = record.key();
    this.fleet = fleet;
    this.record = record;
    this.table = table;
    this.floor = new FillFloor(fleet.inputs());
    this.duty = new Duty(first);
    this.auditedAt = fleet.now();
    this.retryAt = fleet.now();
  }

  DesiredTable table() {
    return table;
  }

  boolean deleted() {
    return record.deleted();
  }

  boolean isConnected() {
    return connected;
  }

  boolean serving() {
    return serving;
  }

  /** The first group that is in flight from this replica, or {@link Long#MAX_VALUE}. */
  long firstInFlight() {
    return serving ? backlog.firstInFlight() : Long.MAX_VALUE;
  }

  void startCold(long group) {
    backlog.startCold(group, table.tenants());
    changed();
  }

  void put(SwitchPut next) {
    if (!next.address().equals(record.address()) || next.datapathId() != record.datapathId()) {
      hangUp();
    }
    record = next;
  }

  void add(Update update) {
    backlog.add(update, fleet.inFlight(), fleet.now());
    if (backlog.lacksChanged()) {
      fleet.toReport(this);
    }
    if (duty.driving() || session == null) {
      fleet.toDecide(this);
    }
  }

  /** Stops for good. */
  void drop() {
    dropped = true;
    hangUp();
    backlog.confirm(Long.MAX_VALUE);
  }

  private void hangUp() {
    if (session != null) {
      session.close();
      session = null;
    }
    disconnected("connecting");
  }

  @Override
  public void connected() {
    connected = true;
    changed();
    review();
  }

  @Override
  public void disconnected(String reason) {
    connected = false;
    disconnection = reason;
    versionKnown = false;
    version = null;
    floor.forget();
    refusal = null;
    endJob();
    setServing(false);
    fleet.toReport(this);
  }

  @Override
  public void done(Job.Outcome outcome) {
    if (job instanceof Job.Advance && jobRules <= SMALL_BUNDLE) {
      fleet.allowance().liveBundleTook(fleet.now() - jobStartedAt);
    }
    boolean wrote = !(job instanceof Job.Read);
    endJob();
    versionKnown = true;
    version = outcome.held();
    if (ours() != null) {
      floor.forget();
    }
    if (outcome.refusal() != null) {
      refusal = outcome.refusal();
      backoffNanos = Math.clamp(2 * backoffNanos, FIRST_BACKOFF_NANOS, LAST_BACKOFF_NANOS);
      retryAt = fleet.now() + backoffNanos;
    } else if (wrote) {
      refusal = null;
      backoffNanos = 0;
    }
    fleet.toDecide(this);
  }

  private void endJob() {
    job = null;
    releaseResyncRoom();
  }

  private void releaseResyncRoom() {
    if (holdsResyncRoom) {
      holdsResyncRoom = false;
      fleet.allowance().resyncEnded();
    }
  }

  private void changed() {
    fleet.toDecide(this);
    fleet.toReport(this);
  }

  /** Whether the switch is gone, and nothing more is owed to it. */
  private boolean settled() {
    return dropped || (record.deleted() && backlog.isEmpty());
  }

  private boolean stuck() {
    return job != null && jobTicksLeft <= 0;
  }

  /** The version, if it is known and this cluster wrote it. */
  private @Nullable Version ours() {
    return version != null && version.cluster() == fleet.cluster() ? version : null;
  }

  void tick() {
    if (job != null && jobTicksLeft > 0 && --jobTicksLeft == 0) {
      releaseResyncRoom();
    }
    if (!backlog.isEmpty()) {
      backlog.confirm(Math.min(fleet.twin().confirmedThrough(fleet.cluster(), key), fleet.head()));
      long age = backlog.age(fleet.now());
      // A standby hears of confirmations only as fast as the twin's slowest prompt switch.
      boolean late = age > (duty.driving() ? 1 : 4) * Pace.LAGGING_NANOS;
      if (age > Pace.HISTORY_NANOS) {
        backlog.dropUpdates();
      } else if (!backlog.isEmpty() && (late || trouble() != null)) {
        backlog.lag();
      }
    }
    review();
    decide();
  }

  void review() {
    boolean able = connected && !stuck();
    boolean before = duty.driving();
    duty.review(key, able, fleet.twin(), this::mayHandBack);
    if (duty.driving() != before) {
      // The twin has written since, or will.
      versionKnown = false;
      refusal = null;
      fleet.toDecide(this);
    }
    setServing(able && duty.driving());
  }

  private boolean mayHandBack() {
    return !fleet.twin().findsLagging(key) && fleet.allowance().takeHandBack();
  }

  private void setServing(boolean now) {
    if (serving != now) {
      serving = now;
      if (reportedTrouble != null || backlog.lagging()) {
        fleet.toReport(this);
      }
      fleet.twin().serving(key, now);
    }
  }

  void decide() {
    Version held = ours();
    if (held != null && !backlog.isEmpty()) {
      long computedAt = backlog.confirm(Math.min(held.group(), fleet.head()));
      if (computedAt != Long.MIN_VALUE) {
        Stage.INSTALL.observe(fleet.now() - computedAt);
        fleet.progressed();
      }
    }
    if (settled()) {
      if (session != null) {
        hangUp();
      }
    } else if (session == null) {
      session = fleet.open(record, this);
    } else if (connected && duty.driving() && job == null && fleet.now() - retryAt >= 0) {
      act(held);
    }
    if (backlog.lacksChanged() || !Objects.equals(trouble(), reportedTrouble)) {
      fleet.toReport(this);
    }
  }

  private void act(@Nullable Version held) {
    if (!versionKnown) {
      if (backlog.hasUpdates() || fleet.allowance().takeChore()) {
        read();
      }
    } else if (held == null) {
      if (foreignCluster() == 0 && floor.reached(fleet.cluster(), fleet.head(), fleet.now())) {
        resync();
      } else if (foreignCluster() != 0 && fleet.now() - jobStartedAt > SECONDS.toNanos(1)) {
        read();
      }
    } else if (held.group() > fleet.head()) {
      return;
    } else if (held.group() < backlog.lastConfirmed()
        && confirmedAtRead != backlog.lastConfirmed()) {
      read();
    } else if (held.digest() != backlog.startDigest(table.digest())) {
      resync();
    } else if (backlog.hasUpdates() || (!backlog.isEmpty() && fleet.allowance().takeChore())) {
      start(new Job.Advance(held, target(), backlog.edits()), backlog.rules());
    } else if (backlog.isEmpty() && refusal != null) {
      audit();
    }
  }

  /** For how long the switch has gone without an audit, or -1 if it cannot have one now. */
  long unauditedNanos() {
    Version held = ours();
    boolean idle = serving && versionKnown && job == null && refusal == null && backlog.isEmpty();
    return idle && held != null && held.group() <= fleet.head() ? fleet.now() - auditedAt : -1;
  }

  void audit() {
    auditedAt = fleet.now();
    int rules = table.size();
    fleet.allowance().audited(rules);
    start(new Job.Resync(version, target(), table.fill(), true), 2 * rules);
  }

  private Version target() {
    return new Version(fleet.cluster(), fleet.head(), table.digest(), record.createdGroup());
  }

  private void read() {
    confirmedAtRead = backlog.lastConfirmed();
    start(READ, 0);
  }

  private void resync() {
    if (fleet.allowance().takeResync(this)) {
      holdsResyncRoom = true;
      auditedAt = fleet.now();
      start(new Job.Resync(version, target(), table.fill(), false), 2 * table.size());
    }
  }

  private void start(Job next, int rules) {
    job = next;
    jobRules = rules;
    jobStartedAt = fleet.now();
    jobTicksLeft = fleet.pace().takeoverTicks() + 1 + rules / RULES_PER_TICK;
    Objects.requireNonNull(session).run(next);
  }

  /** The other cluster whose rules the switch holds and this one may not replace, or 0. */
  private long foreignCluster() {
    boolean foreign = versionKnown && version != null && ours() == null;
    return foreign && version != null && version.cluster() != record.adoptFrom()
        ? version.cluster()
        : 0;
  }

  private @Nullable Trouble trouble() {
    if (!connected) {
      return settled() ? null : Trouble.DISCONNECTED;
    } else if (stuck()) {
      return Trouble.SILENT;
    } else if (!duty.driving()) {
      return null;
    } else if (refusal != null) {
      return Trouble.REFUSING;
    } else if (versionKnown && ours() == null) {
      return foreignCluster() != 0
          ? Trouble.FOREIGN
          : floor.known() ? Trouble.EMPTY : Trouble.EMPTY_WITHOUT_LEADER;
    }
    return null;
  }

  /** What input controllers and the twin should now hear of this switch, if anything. */
  @Nullable LaggingSwitch report() {
    reportedTrouble = trouble();
    var lacks = backlog.takeLacks();
    if (reportedTrouble == null && lacks.isEmpty()) {
      return null;
    }
    String reason =
        switch (reportedTrouble) {
          case null -> "catching up";
          case DISCONNECTED -> "not connected: " + disconnection;
          case SILENT -> "not answering";
          case REFUSING -> "refused a bundle: " + refusal;
          case FOREIGN ->
              "holds the rules of cluster %016x; adopt it to replace them"
                  .formatted(foreignCluster());
          case EMPTY -> "being filled";
          case EMPTY_WITHOUT_LEADER -> "empty; waiting for the leader's commit point";
        };
    return new LaggingSwitch(
        key,
        record.name(),
        record.deleted() ? "deleted, but " + reason : reason,
        lacks,
        foreignCluster(),
        record.deleted(),
        serving);
  }

  private enum Trouble {
    DISCONNECTED,
    SILENT,
    REFUSING,
    FOREIGN,
    EMPTY,
    EMPTY_WITHOUT_LEADER
  }
}
