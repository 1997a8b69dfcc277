package dev.tern.chassis;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.chassis.seat.Sighting;
import dev.tern.chassis.seat.WantedSeats;
import dev.tern.chassis.seat.WantedSeats.Knowledge;
import dev.tern.chassis.session.Job;
import dev.tern.chassis.session.Session;
import dev.tern.chassis.session.Stage;
import dev.tern.chassis.session.Version;
import dev.tern.chassis.table.Delta;
import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.Update;
import dev.tern.confirm.Adoption;
import dev.tern.confirm.Adoption.Effect;
import dev.tern.confirm.LaggingSwitch;
import dev.tern.confirm.SeatReport;
import dev.tern.universal.ChassisRecord.SwitchPut;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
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
 * a newer release's               nothing
 * an older release's              resync; if that release is faster, first stop it with a claim
 * none                            ask for the commit point, reach it, resync
 * ahead of this replica           nothing
 * the table has no {@link Trust}  resync
 * digest fits the backlog         send the merged backlog, even if it is only the version
 * digest does not fit             resync
 * </pre>
 *
 * Every write is conditional on that version, so a wrong belief costs only a refused bundle.
 */
final class SwitchControl implements Session.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(SwitchControl.class);
  private static final Job READ = new Job.Read();
  private static final long WATCH_LONGER_NANOS = SECONDS.toNanos(10);

  final int key;
  private final Fleet fleet;
  private final DesiredTable table;
  private final Backlog backlog;
  private final Duty duty;
  private final Attempts attempts;
  private final FillFloor floor;
  private final Trust trust;
  private SwitchPut record;

  private @Nullable Session session;

  /** Null unless a real switch is connected. */
  private @Nullable WantedSeats seating;

  private boolean connected;
  private boolean displaced;
  private boolean silent;
  private boolean watching;
  private long dutyChangedAt;
  private String disconnection = "connecting";

  private Author author = Author.UNKNOWN;
  private @Nullable Version version;
  private boolean contested;
  private boolean justClaimed;

  /** The backlog's last confirmed group when the version was last asked for. */
  private long confirmedAtRead;

  /** A question that waits for its turn, and the one that the running job will answer. */
  private @Nullable Adoption asked;

  private @Nullable Adoption previewed;

  private long auditedAt;
  private boolean serving;
  private boolean dropped;
  private Trouble reportedTrouble = Trouble.NONE;

  /** Whether the fleet has this in its list to decide for, and in its list to report. */
  boolean queuedToDecide;

  boolean queuedToReport;

  /** Its place in {@link SwitchesToTick}, or -1. */
  int tickIndex = -1;

  SwitchControl(Fleet fleet, SwitchPut record, DesiredTable table, boolean first) {
    this.key = record.key();
    this.fleet = fleet;
    this.record = record;
    this.table = table;
    this.backlog = new Backlog(table::size);
    this.floor = new FillFloor(fleet.inputs());
    this.trust = new Trust(key);
    this.duty = new Duty(first);
    this.auditedAt = fleet.now();
    this.attempts = new Attempts(fleet.allowance());
  }

  DesiredTable table() {
    return table;
  }

  /** The group that the switch's table stands for. */
  private long head() {
    return Math.min(fleet.head(), table.frontier());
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
    boolean writable = connected && (trouble.harmless() || trouble == Trouble.SILENT);
    return writable ? backlog.oldestGroup() : Long.MAX_VALUE;
  }

  void startCold(long group) {
    backlog.startCold(group, table.tenants());
    changed();
  }

  void put(SwitchPut next) {
    if (!next.address().equals(record.address())
        || next.datapathId() != record.datapathId()
        || !Objects.equals(next.ovsdb(), record.ovsdb())) {
      displaced = false;
      hangUp();
    }
    record = next;
    if (author != Author.UNKNOWN) {
      author = authorOf(version);
    }
  }

  void add(Update update) {
    backlog.add(update, fleet.inFlight(), fleet.now());
    fleet.toTick().add(this);
    if (backlog.lacksChanged()) {
      fleet.toReport(this);
    }
    boolean reseated = seating != null && seating.add(update);
    if (duty.driving() || session == null || reseated) {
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
    displaced = false;
    fleet.countConnected(1);
    changed();
    review();
  }

  @Override
  public void displaced() {
    displaced = true;
  }

  @Override
  public void silent(boolean now) {
    silent = now;
    changed();
    review();
  }

  @Override
  public void edited() {
    if (watching) {
      if (!trust.wrong()) {
        LOG.warn("something else has written to switch {}", record.name());
      }
      trust.foundWrong();
      changed();
    }
  }

  @Override
  public void missedEdits() {
    trust.blinked(fleet.now());
    changed();
  }

  @Override
  public void sighted(Sighting sighting) {
    if (seating == null) {
      seating = new WantedSeats(table, head(), Objects.requireNonNull(session)::follow);
    }
    seating.sighted(sighting);
    changed();
  }

  @Override
  public void chartWanted() {
    Objects.requireNonNull(seating).chartWanted();
    fleet.toDecide(this);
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
    silent = false;
    watching = false;
    author = Author.UNKNOWN;
    version = null;
    justClaimed = false;
    previewed = null;
    contested = false;
    trust.lostSight();
    floor.forget();
    attempts.abandon();
    setServing(false);
    seating = null;
    reportSeats(null);
    fleet.toReport(this);
  }

  @Override
  public void advanced(Job.Advance job) {
    attempts.advanced(job.to(), job.rules(), fleet.now());
    if (job.from().rules() != job.to().rules()) {
      justClaimed = true;
      fleet.allowance().claimed(job.to().group());
    }
    holds(job.to());
  }

  @Override
  public void done(Job.Outcome outcome) {
    boolean onlyRead = attempts.reading();
    attempts.finish(outcome.refusal(), fleet.now());
    if (previewed != null) {
      Delta delta = Objects.requireNonNull(outcome.difference());
      fleet.inputs().answer(previewed, new Effect(delta.adds().size(), delta.deletes().size()));
      previewed = null;
      holds(outcome.held());
      return;
    }
    Version before = ours();
    boolean wasWrong = trust.wrong();
    contested = onlyRead ? contested : author == Author.OLDER_RELEASE && outcome.refusal() == null;
    holds(outcome.held());
    Version after = ours();
    if (outcome.checked()) {
      trust.endCheck();
      if (outcome.difference() != null) {
        LOG.warn("an audit repaired switch {}: {}", record.name(), outcome.difference().summary());
      }
    } else if (outcome.difference() != null) {
      trust.foundWrong();
    } else if (after != null && after.group() > (before == null ? head() : before.group())) {
      trust.overtaken(fleet.now());
    }
    if (trust.wrong() != wasWrong) {
      fleet.toReport(this);
    }
  }

  private Author authorOf(@Nullable Version held) {
    return Author.of(held, fleet.cluster(), fleet.rulesVersion(), record.adoptFrom());
  }

  private void holds(@Nullable Version held) {
    author = authorOf(held);
    version = held;
    if (author == Author.US) {
      floor.forget();
    } else if (author.anotherRelease()) {
      floor.forget();
      trust.leftToOthers(false);
    } else {
      trust.foundWrong();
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

  /** The version, if it is known and this cluster wrote it with these rules. */
  private @Nullable Version ours() {
    return author == Author.US ? version : null;
  }

  void tick() {
    attempts.tick();
    if (!backlog.isEmpty()) {
      long head = head();
      backlog.confirm(Math.min(fleet.twin().confirmedThrough(fleet.cluster(), head, key), head));
      long age = backlog.age(fleet.now());
      // A standby hears of confirmations only as fast as the twin's slowest prompt switch.
      boolean late = age > (duty.driving() ? 1 : 4) * Pace.LAGGING_NANOS;
      if (age > Pace.HISTORY_NANOS) {
        backlog.dropUpdates();
      } else if (!backlog.isEmpty() && (late || !trouble().harmless())) {
        backlog.lag();
      }
    }
    review();
    decide();
  }

  void review() {
    boolean able = connected && !silent && !attempts.stuck() && !floor.overdue();
    boolean before = duty.driving();
    duty.review(key, able, fleet.twin(), this::mayHandBack);
    if (duty.driving() != before) {
      dutyChangedAt = fleet.now();
      // The twin has written since, or will.
      author = Author.UNKNOWN;
      floor.askAfresh();
      attempts.forgetRefusal();
      fleet.toDecide(this);
    }
    if (!duty.driving() && fleet.twin().serves(key)) {
      trust.leftToOthers(connected);
    }
    setServing(able && duty.driving());
  }

  /**
   * Only the driver watches, since a switch tells any other connection each rule of each bundle. It
   * goes on for a while after, so that twins which trade a switch need not check it each time.
   */
  private void watch() {
    boolean keeps = duty.driving() || fleet.now() - dutyChangedAt < WATCH_LONGER_NANOS;
    boolean starts = duty.driving() && author != Author.UNKNOWN;
    boolean wanted = (watching ? keeps : starts) && !author.anotherRelease();
    if (connected && watching != wanted) {
      watching = wanted;
      trust.blinked(fleet.now());
      Objects.requireNonNull(session).watch(wanted);
    }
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
    watch();
    Version held = ours();
    if (held != null && trust.vouches() && !backlog.isEmpty()) {
      long computedAt = backlog.confirm(Math.min(held.group(), head()));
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
      act();
    } else if (duty.driving() && trust.vouches() && !backlog.lagging()) {
      extend(attempts.heading());
    }
    if (seating != null) {
      reviewSeats(seating);
    }
    if (backlog.lacksChanged() || trouble() != reportedTrouble) {
      fleet.toReport(this);
    }
    if (backlog.isEmpty() && (!connected || (duty.standsBy() && !attempts.running()) || level())) {
      fleet.toTick().remove(this);
    } else {
      fleet.toTick().add(this);
    }
  }

  private void reviewSeats(WantedSeats seats) {
    Version held = ours();
    Knowledge knowledge;
    if (silent || record.deleted() || !trust.vouches()) {
      knowledge = Knowledge.NONE;
    } else if (held != null && held.group() <= head() && duty.driving()) {
      knowledge = Knowledge.FIRST_HAND;
    } else {
      knowledge = held != null || author == Author.UNKNOWN ? Knowledge.FROM_TWIN : Knowledge.NONE;
    }
    seats.review(knowledge, fleet.cluster(), head(), backlog.oldestGroup());
    boolean overrulesTwin = serving && knowledge == Knowledge.NONE && record.ovsdb() != null;
    reportSeats(overrulesTwin ? IntSet.of() : seats.taken());
  }

  private void reportSeats(@Nullable IntSet taken) {
    var report = taken == null ? null : new SeatReport(fleet.cluster(), serving, taken);
    if (fleet.inputs().seats(key, report)) {
      fleet.progressed();
    }
  }

  private @Nullable String bridgeTrouble() {
    return seating == null ? null : seating.trouble();
  }

  /** Whether this replica serves the switch, and knows it to hold just what it should. */
  private boolean level() {
    Version held = ours();
    return serving
        && trust.checked()
        && !attempts.running()
        && !attempts.refused()
        && backlog.isEmpty()
        && held != null
        && held.group() <= head()
        && held.digest() == table.digest();
  }

  private void act() {
    switch (author) {
      case UNKNOWN -> {
        if (backlog.hasUpdates() || fleet.allowance().takeChore()) {
          read();
        }
      }
      case ANOTHER_CLUSTER -> {
        if (asked == null) {
          readNowAndThen();
        } else if (fleet.allowance().takeResync(this)) {
          previewed = asked;
          asked = null;
          start(new Job.Preview(table.fill()), 2 * table.size(), true);
        }
      }
      case NEWER_RELEASE -> readNowAndThen();
      case NOBODY -> {
        if (floor.reached(fleet.cluster(), head(), fleet.now())) {
          resync(false);
        } else {
          readNowAndThen();
        }
      }
      case OLDER_RELEASE -> takeOver(Objects.requireNonNull(version));
      case US -> follow(Objects.requireNonNull(version));
    }
  }

  /** The driver answers, once it has come far enough. Until then the question is asked again. */
  void consider(Adoption question) {
    if (!serving || author == Author.UNKNOWN || head() < question.group()) {
      return;
    }
    if (author != Author.ANOTHER_CLUSTER
        || Objects.requireNonNull(version).cluster() != question.from()) {
      fleet.inputs().answer(question, Effect.NONE);
    } else if (!question.equals(previewed)) {
      asked = question;
      fleet.toDecide(this);
    }
  }

  private void follow(Version held) {
    if (held.group() > head()) {
      return;
    } else if (held.group() < backlog.lastConfirmed()
        && confirmedAtRead != backlog.lastConfirmed()) {
      read();
    } else if (held.digest() != backlog.startDigest(table.digest())) {
      resync(false);
    } else if (!trust.vouches() || (backlog.isEmpty() && attempts.refused())) {
      resync(backlog.isEmpty());
    } else if (backlog.hasUpdates() || (!backlog.isEmpty() && fleet.allowance().takeChore())) {
      Job.Advance advance = Objects.requireNonNull(backlog.advance(held, target()));
      start(advance, advance.rules(), false);
    } else if (backlog.isEmpty() && !trust.checked() && fleet.allowance().takeCheck(this)) {
      compareTable(true);
    }
  }

  /**
   * A resync may take too long to get in between the older release's bundles. A claim is an empty
   * bundle that stops them. It comes second, so a switch that refuses our rules stays in service.
   */
  private void takeOver(Version held) {
    if (!contested && held.group() <= head() && fleet.allowance().takeTakeover(this)) {
      compareTable(false);
    } else if (contested && fleet.allowance().takeClaim(this, head())) {
      start(new Job.Advance(held, held.withRules(fleet.rulesVersion()), List.of(), 0, 0), 0, true);
    } else {
      readNowAndThen(); // If the twin takes it over, the older release stops serving it.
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
      fleet.allowance().takeAudit(table.size());
      compareTable(true);
      return true;
    }
    return !due || !serving || attempts.refused() || backlog.lagging() || ours() == null;
  }

  private Version target() {
    return new Version(
        fleet.cluster(), fleet.rulesVersion(), head(), table.digest(), record.createdGroup());
  }

  private void read() {
    confirmedAtRead = backlog.lastConfirmed();
    start(READ, 0, false);
  }

  private void readNowAndThen() {
    if (fleet.now() - attempts.startedAt() > SECONDS.toNanos(1)) {
      read();
    }
  }

  private void resync(boolean audit) {
    if (justClaimed) {
      justClaimed = false;
      fleet.allowance().takeAfterClaim();
      compareTable(audit);
    } else if (fleet.allowance().takeResync(this)) {
      compareTable(audit);
    }
  }

  /** Room has been taken for it. */
  private void compareTable(boolean audit) {
    auditedAt = fleet.now();
    trust.beginCheck();
    start(new Job.Resync(version, target(), table.fill(), audit), 2 * table.size(), true);
  }

  private void start(Job next, int rules, boolean tookRoom) {
    attempts.start(next, rules, tookRoom, fleet.now());
    fleet.toTick().add(this);
    Objects.requireNonNull(session).run(next);
  }

  private Trouble trouble() {
    if (!connected) {
      return settled()
          ? Trouble.NONE
          : displaced && record.deleted() ? Trouble.GONE : Trouble.DISCONNECTED;
    } else if (silent || attempts.stuck()) {
      return Trouble.SILENT;
    } else if (!duty.driving()) {
      return Trouble.NONE;
    } else if (attempts.refused()) {
      return Trouble.REFUSING;
    }
    return switch (author) {
      case ANOTHER_CLUSTER -> Trouble.FOREIGN;
      case NOBODY -> floor.known() ? Trouble.EMPTY : Trouble.EMPTY_WITHOUT_LEADER;
      case OLDER_RELEASE -> Trouble.OLDER_RULES;
      case NEWER_RELEASE -> Trouble.NEWER_RULES;
      case UNKNOWN -> trust.vouches() ? Trouble.NONE : Trouble.UNCHECKED;
      case US ->
          trust.wrong()
              ? Trouble.EDITED
              : trust.overdue(fleet.now())
                  ? Trouble.UNCHECKED
                  : bridgeTrouble() != null ? Trouble.BRIDGE : Trouble.NONE;
    };
  }

  /** What input controllers and the twin should now hear of this switch, if anything. */
  @Nullable LaggingSwitch report() {
    reportedTrouble = trouble();
    boolean foreign = author == Author.ANOTHER_CLUSTER;
    return reportedTrouble.report(
        record,
        backlog.takeLacks(),
        serving && trust.wrong() ? List.copyOf(table.tenants()) : List.of(),
        serving,
        disconnection,
        attempts.refused() ? attempts.refusal() : Objects.toString(bridgeTrouble()),
        foreign ? Objects.requireNonNull(version).cluster() : 0);
  }
}
