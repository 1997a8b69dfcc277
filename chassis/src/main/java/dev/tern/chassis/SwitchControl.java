package dev.tern.chassis;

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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
  private static final Logger LOG = LoggerFactory.getLogger(SwitchControl.class);
  private static final Job READ = new Job.Read();

  final int key;
  private final Fleet fleet;
  private final DesiredTable table;
  private final Backlog backlog = new Backlog();
  private final Duty duty;
  private final Attempts attempts;
  private final FillFloor floor;
  private SwitchPut record;

  private @Nullable Session session;
  private boolean connected;
  private String disconnection = "connecting";

  private boolean versionKnown;
  private @Nullable Version version;

  /** The backlog's last confirmed group when the version was last asked for. */
  private long confirmedAtRead;

  private long auditedAt;
  private boolean serving;
  private boolean dropped;
  private Trouble reportedTrouble = Trouble.NONE;

  /** Whether the fleet has this in its list to decide for, and in its list to report. */
  boolean queuedToDecide;

  boolean queuedToReport;

  /** Its place in {@link Restless}, or -1. */
  int restlessIndex = -1;

  SwitchControl(Fleet fleet, SwitchPut record, DesiredTable table, boolean first) {
    this.key = record.key();
    this.fleet = fleet;
    this.record = record;
    this.table = table;
    this.floor = new FillFloor(fleet.inputs());
    this.duty = new Duty(first);
    this.auditedAt = fleet.now();
    this.attempts = new Attempts(fleet.allowance());
  }

  DesiredTable table() {
    return table;
  }

  boolean deleted() {
    return record.deleted();
  }

  /** The first group that is in flight from this replica, or {@link Long#MAX_VALUE}. */
  long firstInFlight() {
    return serving ? backlog.firstInFlight() : Long.MAX_VALUE;
  }

  /** The oldest group that waits only for writing, or {@link Long#MAX_VALUE}. */
  long oldestUnwritten() {
    Trouble trouble = trouble();
    boolean writable = connected && (trouble == Trouble.NONE || trouble == Trouble.SILENT);
    return writable ? backlog.oldestGroup() : Long.MAX_VALUE;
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
    fleet.restless().add(this);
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
    fleet.countConnected(1);
    changed();
    review();
  }

  @Override
  public void waitingForDriver(boolean waiting) {
    attempts.waitingForDriver(waiting);
  }

  @Override
  public void disconnected(String reason) {
    fleet.countConnected(connected ? -1 : 0);
    connected = false;
    disconnection = reason;
    versionKnown = false;
    version = null;
    floor.forget();
    attempts.abandon();
    setServing(false);
    fleet.toReport(this);
  }

  @Override
  public void advanced(Job.Advance job) {
    attempts.advanced(job.to(), job.rules(), fleet.now());
    holds(job.to());
  }

  @Override
  public void done(Job.Outcome outcome) {
    attempts.finish(outcome.refusal(), fleet.now());
    if (outcome.repair() != null) {
      LOG.warn("an audit repaired switch {}: {}", record.name(), outcome.repair().summary());
    }
    holds(outcome.held());
  }

  private void holds(@Nullable Version held) {
    versionKnown = true;
    version = held;
    if (ours() != null) {
      floor.forget();
    }
    fleet.toDecide(this);
  }

  private void changed() {
    fleet.toDecide(this);
    fleet.toReport(this);
  }

  /** Whether the switch is gone, and nothing more is owed to it. */
  private boolean settled() {
    return dropped || (record.deleted() && backlog.isEmpty());
  }

  /** The version, if it is known and this cluster wrote it. */
  private @Nullable Version ours() {
    return version != null && version.cluster() == fleet.cluster() ? version : null;
  }

  void tick() {
    attempts.tick();
    if (!backlog.isEmpty()) {
      long head = fleet.head();
      backlog.confirm(Math.min(fleet.twin().confirmedThrough(fleet.cluster(), head, key), head));
      long age = backlog.age(fleet.now());
      // A standby hears of confirmations only as fast as the twin's slowest prompt switch.
      boolean late = age > (duty.driving() ? 1 : 4) * Pace.LAGGING_NANOS;
      if (age > Pace.HISTORY_NANOS) {
        backlog.dropUpdates();
      } else if (!backlog.isEmpty() && (late || trouble() != Trouble.NONE)) {
        backlog.lag();
      }
    }
    review();
    decide();
  }

  void review() {
    boolean able = connected && !attempts.stuck();
    boolean before = duty.driving();
    duty.review(key, able, fleet.twin(), this::mayHandBack);
    if (duty.driving() != before) {
      // The twin has written since, or will.
      versionKnown = false;
      attempts.forgetRefusal();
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
      if (reportedTrouble != Trouble.NONE || backlog.lagging()) {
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
    } else if (connected && duty.driving() && attempts.mayStart(fleet.now())) {
      act(held);
    } else if (duty.driving() && !backlog.lagging()) {
      extend(attempts.heading());
    }
    if (backlog.lacksChanged() || trouble() != reportedTrouble) {
      fleet.toReport(this);
    }
    if (backlog.isEmpty() && (!connected || (duty.standsBy() && !attempts.running()) || level())) {
      fleet.restless().remove(this);
    } else {
      fleet.restless().add(this);
    }
  }

  /** Whether this replica serves the switch, and knows it to hold just what it should. */
  private boolean level() {
    Version held = ours();
    return serving
        && versionKnown
        && !attempts.running()
        && !attempts.refused()
        && backlog.isEmpty()
        && held != null
        && held.group() <= fleet.head()
        && held.digest() == table.digest();
  }

  private void act(@Nullable Version held) {
    if (!versionKnown) {
      if (backlog.hasUpdates() || fleet.allowance().takeChore()) {
        read();
      }
    } else if (held == null) {
      if (foreignCluster() == 0 && floor.reached(fleet.cluster(), fleet.head(), fleet.now())) {
        resync();
      } else if (foreignCluster() != 0 && fleet.now() - attempts.startedAt() > SECONDS.toNanos(1)) {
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
      Job.Advance advance = Objects.requireNonNull(backlog.advance(held, target()));
      start(advance, advance.rules());
    } else if (backlog.isEmpty() && attempts.refused()) {
      audit();
    }
  }

  /** Passes new updates on while a bundle waits or runs, so that the driver need not ask. */
  private void extend(@Nullable Version heading) {
    if (heading != null && backlog.newestGroup() > heading.group()) {
      Job.Advance next = backlog.advance(heading, target());
      if (next != null) {
        attempts.extend(next);
        Objects.requireNonNull(session).extend(next);
      }
    }
  }

  /** Starts an audit if one is due. Returns false to keep the turn, as the switch is only busy. */
  boolean offerAudit() {
    boolean due = fleet.now() - auditedAt >= fleet.pace().auditPeriodNanos();
    if (due && level()) {
      audit();
      return true;
    }
    return !due || !serving || attempts.refused() || backlog.lagging() || ours() == null;
  }

  private void audit() {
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
      auditedAt = fleet.now();
      start(new Job.Resync(version, target(), table.fill(), false), 2 * table.size());
    }
  }

  private void start(Job next, int rules) {
    attempts.start(next, rules, fleet.now());
    fleet.restless().add(this);
    Objects.requireNonNull(session).run(next);
  }

  /** The other cluster whose rules the switch holds and this one may not replace, or 0. */
  private long foreignCluster() {
    boolean foreign = versionKnown && version != null && ours() == null;
    return foreign && version != null && version.cluster() != record.adoptFrom()
        ? version.cluster()
        : 0;
  }

  private Trouble trouble() {
    if (!connected) {
      return settled() ? Trouble.NONE : Trouble.DISCONNECTED;
    } else if (attempts.stuck()) {
      return Trouble.SILENT;
    } else if (!duty.driving()) {
      return Trouble.NONE;
    } else if (attempts.refused()) {
      return Trouble.REFUSING;
    } else if (versionKnown && ours() == null) {
      return foreignCluster() != 0
          ? Trouble.FOREIGN
          : floor.known() ? Trouble.EMPTY : Trouble.EMPTY_WITHOUT_LEADER;
    }
    return Trouble.NONE;
  }

  /** What input controllers and the twin should now hear of this switch, if anything. */
  @Nullable LaggingSwitch report() {
    reportedTrouble = trouble();
    var lacks = backlog.takeLacks();
    return reportedTrouble.report(
        record, lacks, serving, disconnection, attempts.refusal(), foreignCluster());
  }
}
