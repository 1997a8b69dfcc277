package dev.tern.chassis;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.chassis.seat.Sighting;
import dev.tern.chassis.session.Job;
import dev.tern.chassis.session.Session;
import dev.tern.chassis.session.Stage;
import dev.tern.chassis.session.Version;
import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.Update;
import dev.tern.universal.ChassisRecord.SwitchPut;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one switch's events into its {@link SwitchState}, on the compute loop, and settles whether
 * this replica drives it. Between groups it has the {@link JobChooser} act on them.
 */
final class SwitchControl implements Session.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(SwitchControl.class);

  /** A switch that is out of reach for this long, with no monitor in place, is read afresh. */
  private static final long BLIND_NANOS = SECONDS.toNanos(1);

  /** A switch with so many rules to write is slow by its own tenants' doing. */
  private static final int HEAVY_RULES = 1000;

  final int key;
  private final Fleet fleet;
  private final SwitchState known;
  private final JobChooser jobs;
  private final SeatKeeper seats;
  private final Diagnosis diagnosis;
  private Cover claim = Cover.NONE;

  /** Whether the switch has answered since it was asked to report edits. */
  private boolean monitored;

  private long inSightAt;

  /** Whether the fleet has this in its list to decide for, and in its list to report. */
  boolean queuedToDecide;

  boolean queuedToReport;

  /** For how many ticks in a row it has had updates to write, and no job at the switch. */
  private int ticksInLine;

  /** Its place in {@link SwitchesToTick}, or -1. */
  int tickIndex = -1;

  SwitchControl(Fleet fleet, SwitchPut record, DesiredTable table) {
    this.key = record.key();
    this.fleet = fleet;
    this.known = new SwitchState(fleet, record, table);
    this.jobs = new JobChooser(fleet, this, known);
    this.seats = new SeatKeeper(fleet, known);
    this.diagnosis = new Diagnosis(known, seats);
  }

  JobChooser jobs() {
    return jobs;
  }

  Diagnosis diagnosis() {
    return diagnosis;
  }

  DesiredTable table() {
    return known.table;
  }

  boolean deleted() {
    return known.record.deleted();
  }

  boolean dropped() {
    return known.dropped;
  }

  /** The first group that is in flight from this replica, or {@link Long#MAX_VALUE}. */
  long firstInFlight() {
    return known.serving ? known.backlog.firstInFlight() : Long.MAX_VALUE;
  }

  /** The oldest group that waits only for writing, or {@link Long#MAX_VALUE}. */
  long oldestUnwritten() {
    Trouble trouble = diagnosis.trouble();
    boolean writable = known.connected && (trouble.harmless() || trouble == Trouble.SILENT);
    return writable ? known.backlog.oldestGroup() : Long.MAX_VALUE;
  }

  /**
   * Whether only a controller's own load keeps its updates waiting: the switch answers, takes its
   * bundles, has little to write, and has no bundle out. The leading replica leaves out what it has
   * left to its twin, so that slow switches, which the two trade, hold back at most one's report.
   */
  boolean waitsForItsTurn() {
    boolean well =
        known.duty.driving()
            ? claim == Cover.VOUCHES && diagnosis.trouble().harmless() && ticksInLine > 1
            : known.duty.standsBy()
                && fleet.twin().claim(key) == Cover.VOUCHES
                && !fleet.twin().findsDoubtful(key);
    return well
        && known.backlog.complete()
        && Math.max(known.backlog.rules(), known.attempts.rules()) < HEAVY_RULES;
  }

  /** Returns false if the switch is known not to answer. */
  boolean ping(int stamp) {
    if (known.answers()) {
      Objects.requireNonNull(known.session).ping(stamp);
    }
    return known.answers();
  }

  @Override
  public void pinged(int stamp) {
    fleet.pinged(stamp);
  }

  void startCold(long group) {
    known.backlog.startCold(group, known.table.tenants());
    changed();
  }

  void put(SwitchPut next) {
    if (!next.address().equals(known.record.address())
        || next.datapathId() != known.record.datapathId()) {
      known.displaced = false;
      hangUp();
    }
    known.record = next;
    if (known.author != Author.UNKNOWN) {
      known.author = known.authorOf(known.version);
    }
  }

  void add(Update update) {
    known.backlog.add(update, fleet.inFlight(), fleet.now());
    fleet.toTick().add(this);
    if (known.backlog.lacksChanged()) {
      fleet.toReport(this);
    }
    boolean reseated = seats.add(update);
    if (known.duty.driving() || known.session == null || reseated) {
      fleet.toDecide(this);
    }
  }

  /** Stops for good. */
  void drop() {
    known.dropped = true;
    hangUp();
    known.backlog.confirm(Long.MAX_VALUE);
  }

  private void hangUp() {
    if (known.session != null) {
      known.session.close();
      known.session = null;
    }
    disconnected("connecting");
  }

  @Override
  public void connected() {
    known.connected = true;
    known.displaced = false;
    fleet.countConnected(1);
    changed();
    review();
  }

  @Override
  public void displaced() {
    known.displaced = true;
  }

  @Override
  public void silent(boolean now) {
    known.silent = now;
    changed();
    review();
  }

  @Override
  public void edited() {
    // Until the version is read, the writer may be another release.
    if (known.watching && (known.author != Author.UNKNOWN || known.trust.vouches())) {
      if (!known.trust.wrong()) {
        LOG.warn("something else has written to switch {}", known.record.name());
      }
      known.trust.foundWrong();
      changed();
    }
  }

  @Override
  public void missedEdits() {
    known.author = Author.UNKNOWN;
    changed();
  }

  @Override
  public void sighted(Sighting sighting) {
    seats.sighted(sighting);
    changed();
  }

  @Override
  public void disconnected(String reason) {
    fleet.countConnected(known.connected ? -1 : 0);
    known.connected = false;
    known.disconnection = reason;
    known.silent = false;
    known.watching = false;
    monitored = false;
    known.author = Author.UNKNOWN;
    known.version = null;
    jobs.disconnected();
    known.trust.lostSight();
    known.floor.forget();
    known.attempts.abandon();
    setServing(false);
    seats.disconnected();
    fleet.toReport(this);
  }

  @Override
  public void advanced(Job.Advance job) {
    known.attempts.advanced(job.to(), job.rules(), fleet.now());
    jobs.advanced(job);
    holds(job.to());
  }

  @Override
  public void done(Job.Outcome outcome) {
    boolean onlyRead = known.attempts.reading();
    monitored = known.watching;
    known.attempts.finish(outcome.refusal(), fleet.now());
    if (jobs.answerPreview(outcome)) {
      holds(outcome.held());
      return;
    }
    Version before = known.ours();
    boolean wasWrong = known.trust.wrong();
    jobs.ended(outcome, onlyRead);
    holds(outcome.held());
    Version after = known.ours();
    if (outcome.checked()) {
      known.trust.endCheck();
      if (outcome.difference() != null) {
        LOG.warn(
            "an audit repaired switch {}: {}", known.record.name(), outcome.difference().summary());
      }
    } else if (outcome.difference() != null) {
      known.trust.foundWrong();
    } else if (before != null && after != null && after.group() > before.group()) {
      known.trust.overtaken();
    }
    if (known.trust.wrong() != wasWrong) {
      fleet.toReport(this);
    }
  }

  private void holds(@Nullable Version held) {
    known.author = known.authorOf(held);
    known.version = held;
    if (known.author == Author.US) {
      known.floor.forget();
    } else if (known.author.anotherRelease()) {
      known.floor.forget();
      known.trust.leftToOthers(false);
    } else {
      known.trust.foundWrong();
    }
    fleet.toDecide(this);
  }

  private void changed() {
    fleet.toDecide(this);
    fleet.toReport(this);
  }

  void tick() {
    if (known.session != null && known.session.awaitsSwitch()) {
      known.attempts.tick();
      ticksInLine = 0;
    } else {
      ticksInLine = known.duty.driving() && !known.backlog.isEmpty() ? ticksInLine + 1 : 0;
    }
    if (!known.backlog.isEmpty()) {
      long head = known.head();
      known.backlog.confirm(
          Math.min(fleet.twin().confirmedThrough(fleet.cluster(), head, key), head));
      long age = known.backlog.age(fleet.now());
      if (age > Pace.HISTORY_NANOS) {
        known.backlog.dropUpdates();
      } else if (!known.backlog.isEmpty() && (late(age) || !diagnosis.trouble().harmless())) {
        known.backlog.lag();
      }
    }
    review();
    decide();
  }

  /** A standby hears of confirmations only as fast as the twin's slowest prompt switch. */
  private boolean late(long age) {
    return known.duty.driving()
        ? age > fleet.allowance().pulse().laggingNanos()
        : age > 4 * Pace.LAGGING_NANOS
            && (!known.duty.standsBy() || fleet.twin().findsLagging(key));
  }

  void review() {
    boolean able = known.answers() && !known.floor.overdue();
    boolean spoke = known.speaks();
    boolean before = known.duty.driving();
    known.duty.review(key, able, fleet.twin(), fleet.now(), this::mayHandBack);
    if (known.duty.driving() != before) {
      // The twin has written since, or will.
      known.author = Author.UNKNOWN;
      known.floor.askAfresh();
      if (before && known.attempts.running()) {
        Objects.requireNonNull(known.session).withdraw();
      }
      if (known.duty.driving() && fleet.twin().findsSpoiled(key)) {
        known.trust.foundWrong();
      }
      known.attempts.forgetRefusal();
      fleet.toDecide(this);
    }
    if (known.speaks() != spoke && diagnosis.reportedTrouble()) {
      fleet.toReport(this);
    }
    if (monitored || known.answers()) {
      inSightAt = fleet.now();
    } else if (fleet.now() - inSightAt > BLIND_NANOS) {
      known.trust.lostSight();
    }
    Cover twins = fleet.twin().claim(key);
    boolean checked = twins == Cover.VOUCHES && known.connected;
    if (known.duty.driving()
        ? checked && !known.trust.vouches() && !known.trust.wrong()
        : twins != Cover.NONE) {
      known.trust.leftToOthers(checked);
    }
    setServing(able && known.duty.driving());
  }

  /**
   * Only the driver watches, since a switch tells any other connection each rule of each bundle.
   */
  void watch(boolean wanted) {
    if (known.watching != wanted) {
      known.watching = wanted;
      monitored = false;
      Objects.requireNonNull(known.session).watch(wanted);
    }
  }

  private boolean mayHandBack() {
    return known.backlog.complete() && fleet.allowance().takeHandBack();
  }

  private void setServing(boolean now) {
    if (known.serving != now) {
      known.serving = now;
      if (diagnosis.reportedTrouble() || known.backlog.lagging()) {
        fleet.toReport(this);
      }
    }
    updateClaim();
  }

  private void updateClaim() {
    Cover next = !known.serving ? Cover.NONE : known.trust.vouches() ? Cover.VOUCHES : Cover.SERVES;
    if (claim != next) {
      claim = next;
      fleet.twin().tell(key, next);
    }
  }

  void decide() {
    boolean mayBeAlone = known.duty.driving() || !known.answers();
    watch(known.watching && mayBeAlone && !known.author.anotherRelease());
    updateClaim();
    Version held = known.ours();
    if (held != null && known.trust.vouches() && !known.backlog.isEmpty()) {
      long computedAt = known.backlog.confirm(Math.min(held.group(), known.head()));
      if (computedAt != Long.MIN_VALUE) {
        Stage.INSTALL.observe(fleet.now() - computedAt);
        fleet.progressed();
      }
    }
    if (known.settled()) {
      if (known.session != null) {
        hangUp();
      }
    } else if (known.session == null) {
      known.session = fleet.open(known.record, this);
    } else {
      jobs.choose();
    }
    seats.review();
    if (known.backlog.lacksChanged() || diagnosis.changed()) {
      fleet.toReport(this);
    }
    if (known.backlog.isEmpty()
        && (!known.connected
            || (known.duty.standsBy() && !known.attempts.running())
            || known.level())) {
      fleet.toTick().remove(this);
    } else {
      fleet.toTick().add(this);
    }
  }
}
