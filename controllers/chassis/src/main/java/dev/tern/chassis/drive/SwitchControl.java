package dev.tern.chassis.drive;

import dev.tern.chassis.seat.Sighting;
import dev.tern.chassis.session.Job;
import dev.tern.chassis.session.Session;
import dev.tern.chassis.session.Version;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.NamedTunnels;
import dev.tern.universal.ChassisRecord.SwitchPut;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner of one switch on this replica. It takes the switch's events, and between groups decides
 * what follows from them. It is always in one {@link Mode}; {@link DrivingDuty} says who drives,
 * {@link TableVerification} what is known of the table, and {@link Jobs} what to send.
 */
final class SwitchControl implements Session.Listener {
  /**
   * In the first two, an update and its confirmation need no decision, and nearly all come there.
   *
   * <pre>
   * any          -> UNSETTLED    any other event, a late answer, or an old update
   * UNSETTLED    -> WRITING      it drives and watches a trusted table, whose version fits
   * UNSETTLED    -> STANDING_BY  the twin leads and serves the switch
   * UNSETTLED    -> IDLE         it is not connected, or deleted and emptied
   * any          -> DROPPED
   * </pre>
   */
  private enum Mode {
    WRITING,
    STANDING_BY,
    IDLE,
    /** It is decided for after each event, and on each tick. */
    UNSETTLED,
    DROPPED
  }

  private static final Logger LOG = LoggerFactory.getLogger(SwitchControl.class);

  /** A switch with so many rules to write is slow by its own tenants' doing. */
  private static final int HEAVY_RULES = 1000;

  private static final int TICKS_PER_REST = 10;

  final int key;
  final SwitchPartition partition;
  final Driver driver;
  final SwitchTable table;
  final SwitchBacklog backlog = new SwitchBacklog();
  final Jobs jobs;
  final Dialer dialer;
  final DrivingDuty duty = new DrivingDuty();
  final TableVerification trust = new TableVerification();
  final FlowMonitor monitor = new FlowMonitor();
  final FillFloor floor = new FillFloor();
  final HistoryCheck historyCheck = new HistoryCheck();
  final SeatKeeper seats;
  final Diagnosis diagnosis;
  final Silence silence;
  private final TwinReview twinReview;

  SwitchPut record;

  /** The last group that is known to have given it another address or datapath. */
  long addressedAt;

  /** Null unless the switch is connected. */
  @Nullable Session session;

  VersionAuthor author = VersionAuthor.UNKNOWN;
  @Nullable Version version;

  /** The group of the last version that was seen, which an old table that is put back lowers. */
  long lastRead = TwinSwitchState.UNKNOWN;

  /** Its place in the {@link SwitchRotation}. */
  int place;

  private Mode mode = Mode.UNSETTLED;
  private boolean toDecide;
  private boolean toTick;
  private boolean toReport;
  private int ticksRested;

  /** The running job will end with the version that it read or wrote, which is no longer there. */
  private boolean rewrittenInResync;

  /** For how many ticks in a row it has had updates to write, and no job at the switch. */
  private int ticksInLine;

  SwitchControl(SwitchPartition partition, SwitchPut record, SwitchTable table) {
    this.key = record.key();
    this.partition = partition;
    this.driver = partition.driver;
    this.record = record;
    this.addressedAt = record.createdGroup();
    this.table = table;
    jobs = new Jobs(this);
    dialer = new Dialer(this);
    seats = new SeatKeeper(this);
    diagnosis = new Diagnosis(this);
    silence = new Silence(this);
    twinReview = new TwinReview(this);
  }

  /** The group that the switch's table stands for. */
  long head() {
    return Math.min(partition.head, table.frontier);
  }

  /** The version, if it is known and this cluster wrote it with these rules. */
  @Nullable Version ours() {
    return author == VersionAuthor.US ? version : null;
  }

  /** Whether another release is to have the switch, and this one is not known to hold it still. */
  boolean leftToAnotherRelease() {
    return author != VersionAuthor.US && driver.assignment.elsewhere(key);
  }

  /** Whether the switch is gone, and nothing more is owed to it. */
  boolean settled() {
    return mode == Mode.DROPPED || (record.deleted() && backlog.allConfirmed());
  }

  /** Whether this replica drives the switch, and can move it forward. */
  boolean serving() {
    return speaks() && !waitsForLeader();
  }

  /** Whether this replica's word on the switch counts, even if it cannot move it forward. */
  boolean speaks() {
    return duty.driving() && session != null && !silence.silent();
  }

  /** The twin may have more luck with the question. */
  boolean waitsForLeader() {
    return ((floor.open() || !driver.mayWrite) && driver.leaderless)
        || historyCheck.overdue(driver.now);
  }

  /** Whether it holds just what it should, and nothing is going on. */
  boolean level() {
    return mode == Mode.WRITING && backlog.isEmpty() && jobs.idle();
  }

  /** Whether it needs no tick for now. It may just have been probed. */
  boolean quiet() {
    return mode != Mode.UNSETTLED
        && backlog.isEmpty()
        && (session == null || session.quietTicks() <= 1);
  }

  /** Whether it is working through its updates, as far as either replica knows. */
  boolean answers() {
    LaggingSwitch twins = duty.twinsEntry();
    return !silence.stalled() && diagnosis.trouble().harmless() && (twins == null || twins.busy());
  }

  /**
   * Whether only a controller's own load keeps its updates waiting: the switch answers, takes its
   * bundles, has little to write, and has no bundle out.
   */
  boolean waitsForItsTurn() {
    LaggingSwitch twins = duty.twinsEntry();
    boolean well =
        duty.driving()
            ? duty.cover().drives() && trust.writable() && !silence.stalled() && ticksInLine > 1
            : duty.standsBy(partition.twin)
                && duty.twinsCover(partition.twin).vouches()
                && (twins == null || twins.condition() == LaggingSwitch.Condition.SOUND);
    return well && backlog.complete() && backlog.rules() < HEAVY_RULES;
  }

  // From the compute loop.

  void put(SwitchPut next, long group) {
    boolean moved =
        !next.address().equals(record.address()) || next.datapathId() != record.datapathId();
    record = next;
    if (moved) {
      addressedAt = group;
      hangUp();
    } else if (author != VersionAuthor.UNKNOWN) {
      author = VersionAuthor.of(version, driver.writer, record.adoptFrom());
    }
    stir();
  }

  void startCold(long group) {
    backlog.startCold(group, table.tenants);
  }

  void add(Delivery delivery) {
    table.add(delivery.update, backlog.lastConfirmed());
    backlog.add(delivery, table.rules);
    jobs.added(delivery.update);
    needTicks();
    if (seats.add(delivery.update) || backlog.lagging() || mode == Mode.IDLE) {
      stir();
    } else if (mode != Mode.STANDING_BY) {
      queue();
    }
  }

  void frontier(long group) {
    table.frontier = group;
  }

  void twinSays(TwinSwitchState cover, @Nullable LaggingSwitch entry) {
    duty.twinSays(cover, entry);
    if (cover.kind() == TwinSwitchState.Kind.HANDED_OVER
        && monitor.inPlace()
        && cover.monitor() == monitor.run()) {
      trust.handedOver();
    }
    stir();
  }

  /** Stops for good. */
  void drop() {
    mode = Mode.DROPPED;
    hangUp();
    backlog.confirm(Long.MAX_VALUE);
    driver.allowance.forget(this);
    tell(TwinSwitchState.NONE);
    needReport();
  }

  private void hangUp() {
    dialer.hangUp();
    lostConnection();
  }

  // From the session.

  @Override
  public void connected() {
    session = dialer.connected();
    partition.connected++;
    stir();
  }

  @Override
  public void displaced() {
    dialer.displaced();
  }

  @Override
  public void disconnected(String reason) {
    dialer.redial(reason, session == null || silence.outOfReach(session));
    lostConnection();
  }

  private void lostConnection() {
    partition.connected -= session == null ? 0 : 1;
    session = null;
    author = VersionAuthor.UNKNOWN;
    version = null;
    monitor.disconnected();
    trust.lostSight();
    floor.forget();
    historyCheck.forget();
    jobs.abandon();
    seats.disconnected();
    stir();
  }

  @Override
  public void edited() {
    monitor.heardEdit();
    if (!monitor.wanted()) {
      return;
    } else if (author == VersionAuthor.UNKNOWN && !trust.vouches()) {
      trust.lostSight(); // Until the version is read, the writer may be another release.
      trust.foundStranger();
    } else {
      if (!trust.wrong()) {
        LOG.warn("something else has written to switch {}", record.name());
      }
      trust.foundEdited();
    }
    stir();
  }

  @Override
  public void advancedByAnother() {
    monitor.heardAdvance(lastRead, trust.checked());
  }

  @Override
  public void rewrittenByAnother() {
    rewrittenInResync |= !jobs.endsByReading();
    if (author == VersionAuthor.US || leftToAnotherRelease()) {
      author = VersionAuthor.UNKNOWN; // The writer may be another release.
      stir();
    }
  }

  @Override
  public void missedEdits() {
    monitor.missedEdits();
    trust.missedEdits();
    author = VersionAuthor.UNKNOWN;
    stir();
  }

  @Override
  public void sighted(Sighting sighting) {
    seats.sighted(sighting);
    stir();
  }

  @Override
  public void echoed(int stamp) {
    if (stamp == FlowMonitor.END_STAMP) {
      TwinSwitchState handedOver = monitor.ended();
      if (handedOver != null && !duty.driving()) {
        tell(handedOver);
      }
    } else if (stamp == DrivingDuty.PROBE_STAMP) {
      duty.probeAnswered();
    } else {
      driver.pingAnswered(1000L * Math.max(0, stamp(driver.loop.nanoTime()) - stamp));
    }
  }

  @Override
  public void aboutToLose(NamedTunnels named) {
    partition.tell(named);
  }

  @Override
  public void advanced(Job.Advance job) {
    jobs.advanced(job);
    monitor.listed(job.from().group());
    if (mode == Mode.WRITING) {
      version = job.to();
      lastRead = job.to().group();
      backlog.confirm(job.to().group());
      if (backlog.hasUpdates()) {
        queue();
      }
      driver.settleSoon();
    } else {
      holds(job.to());
    }
  }

  @Override
  public void done(Job.Outcome outcome) {
    dialer.worked();
    monitor.answered();
    Version held = outcome.held();
    if (held != null && jobs.endsByReading()) {
      monitor.listed(held.group());
    }
    boolean previewed = jobs.done(outcome);
    floor.read(outcome.versionTable());
    holds(held);
    author = rewrittenInResync && author == VersionAuthor.US ? VersionAuthor.UNKNOWN : author;
    rewrittenInResync = false;
    if (previewed) {
      return;
    } else if (outcome.sealed()) {
      floor.foundSealed();
      trust.foundWrong();
    } else if (outcome.checked()) {
      floor.forgetSeal();
      trust.endCheck();
      if (outcome.difference() != null) {
        LOG.warn("an audit repaired switch {}: {}", record.name(), outcome.difference().summary());
      }
    } else if (outcome.difference() != null) {
      trust.foundWrong();
    }
  }

  private void holds(@Nullable Version held) {
    author = VersionAuthor.of(held, driver.writer, record.adoptFrom());
    if (author.anotherRelease()
        && version != null
        && version.rules() == driver.writer.rulesVersion()) {
      jobs.lostToAnotherRelease();
    }
    version = held;
    lastRead = held != null && author == VersionAuthor.US ? held.group() : TwinSwitchState.UNKNOWN;
    if (held != null
        && held.cluster() == driver.writer.cluster()
        && held.group() > partition.head) {
      partition.foundAhead(held.group());
    }
    if (author != VersionAuthor.NOBODY && !floor.sealed()) {
      floor.forget();
    }
    if (author != VersionAuthor.US) {
      historyCheck.forget();
    }
    if (author.anotherRelease()) {
      trust.leftToOthers(false);
    } else if (author != VersionAuthor.US) {
      trust.foundWrong();
    }
    stir();
  }

  // From the driver.

  /** Returns false if the switch does not answer, or its answer would say nothing of the path. */
  boolean ping() {
    if (session == null || silence.stalled() || session.streaming()) {
      return false;
    }
    session.echo(stamp(driver.loop.nanoTime()));
    needTicks();
    return true;
  }

  private static int stamp(long now) {
    return (int) (now / 1000) | 1;
  }

  /** Asks for an echo, unless the switch owes an answer. */
  void probe() {
    if (session != null && !session.awaiting()) {
      session.echo(0);
      needTicks();
    }
  }

  /** Twice a second. */
  void sweep() {
    dialer.sweep();
    if (session != null && speaks() && author == VersionAuthor.US) {
      session.standInForAgent();
    }
    if (session != null && session.awaiting()) {
      needTicks();
    }
    if (mode == Mode.WRITING && !trust.checked()) {
      stir();
    }
  }

  /** Returns whether it needs the next tick too. */
  boolean tick() {
    if (restsWithAnotherRelease() && ++ticksRested % TICKS_PER_REST != 0) {
      return true;
    }
    if (mode == Mode.WRITING && backlog.hasUpdates() && jobs.idle()) {
      queue(); // Its rest may be over.
    }
    boolean awaiting = false;
    if (session != null) {
      session.tick(driver.tickNanos);
      awaiting = session.awaiting();
      if (session.quietTicks() == Silence.SUSPECT_TICKS) {
        driver.rounds.fellSilent();
      }
    }
    ticksInLine = mode == Mode.STANDING_BY || awaiting || backlog.isEmpty() ? 0 : ticksInLine + 1;
    if (mode != Mode.WRITING && !backlog.allConfirmed()) {
      backlog.confirm(Math.min(duty.confirmedByTwin(partition.twin), head()));
    }
    if (mode == Mode.UNSETTLED
        || (awaiting && silence.stalled())
        || backlog.age(driver.now) > ChassisTimings.LAGGING_NANOS) {
      duty.tick();
      if (session != null && !awaiting && duty.probes(partition.twin)) {
        session.echo(DrivingDuty.PROBE_STAMP);
      }
      age();
      stir();
    }
    toTick = mode == Mode.UNSETTLED || (mode != Mode.DROPPED && (awaiting || !backlog.isEmpty()));
    return toTick;
  }

  /** In a rollout most switches are so for minutes, and nothing waits for this replica. */
  private boolean restsWithAnotherRelease() {
    return mode == Mode.UNSETTLED
        && leftToAnotherRelease()
        && (backlog.isEmpty() || backlog.lagging())
        && (session == null || !session.awaiting());
  }

  private void age() {
    long age = backlog.age(driver.now);
    // Listing every switch would only add to a load. And a standby hears of confirmations only as
    // fast as the twin's slowest prompt switch.
    boolean late =
        duty.driving()
            ? age > Math.max(ChassisTimings.LAGGING_NANOS, 16 * driver.allowance.usualNanos())
            : age > 4 * ChassisTimings.LAGGING_NANOS
                && (!duty.standsBy(partition.twin) || duty.twinsEntry() != null);
    if (age > ChassisTimings.HISTORY_NANOS) {
      backlog.dropUpdates();
    } else if (!backlog.isEmpty() && (late || !diagnosis.trouble().harmless())) {
      backlog.lag();
    }
  }

  /** Has it decided for afresh. */
  void stir() {
    if (mode != Mode.DROPPED) {
      mode = Mode.UNSETTLED;
      queue();
    }
  }

  private void queue() {
    if (!toDecide) {
      toDecide = true;
      driver.toDecide(this);
    }
  }

  void needTicks() {
    if (!toTick) {
      toTick = true;
      partition.toTick(this);
    }
  }

  private void needReport() {
    if (!toReport) {
      toReport = true;
      partition.toReport(this);
    }
  }

  @Nullable LaggingSwitch report() {
    toReport = false;
    return diagnosis.report();
  }

  void decide() {
    toDecide = false;
    if (mode == Mode.WRITING) {
      jobs.advanceIfFree();
    } else if (mode == Mode.UNSETTLED) {
      mode = decideAfresh();
      if (mode == Mode.UNSETTLED) {
        needTicks();
      }
    }
  }

  private Mode decideAfresh() {
    twinReview.review();
    Version held = ours();
    if (held != null && trust.vouches() && !backlog.allConfirmed()) {
      backlog.confirm(Math.min(held.group(), head()));
    } else if (held != null && trust.writable() && !backlog.isEmpty()) {
      backlog.written(Math.min(held.group(), head()));
    }
    if (!settled()) {
      dialer.dial();
      jobs.choose();
    } else if (dialer.active()) {
      hangUp();
    }
    tell(twinReview.cover());
    seats.review();
    if (backlog.lacksChanged() || diagnosis.changed()) {
      needReport();
    }
    return modeNow();
  }

  private void tell(TwinSwitchState cover) {
    if (duty.tell(cover)) {
      partition.cover(key, cover);
    }
  }

  private Mode modeNow() {
    if (toDecide || backlog.lagging() || silence.stalled() || seats.unconfirmed()) {
      return Mode.UNSETTLED;
    } else if (session == null) {
      return backlog.isEmpty() ? Mode.IDLE : Mode.UNSETTLED;
    } else if (record.deleted()) {
      return Mode.UNSETTLED;
    } else if (duty.standsBy(partition.twin)) {
      return jobs.idle() && !jobs.justWroteMuch() ? Mode.STANDING_BY : Mode.UNSETTLED;
    }
    return duty.driving() && monitor.inPlace() && trust.vouches() && fits() && jobs.routine()
        ? Mode.WRITING
        : Mode.UNSETTLED;
  }

  /** Whether the backlog is just what the version that was last seen lacks. */
  boolean fits() {
    Version held = ours();
    return held != null && !mayBeAhead(held) && held.digest() == table.digest - backlog.moved();
  }

  /** Whether the switch may have held a later group than this replica could write. */
  boolean mayBeAhead(Version held) {
    return held.group() > head() || floor.behindTwin(head());
  }
}
