package dev.tern.chassis;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.chassis.session.Job;
import dev.tern.chassis.session.Version;
import dev.tern.chassis.table.Delta;
import dev.tern.confirm.Adoption;
import dev.tern.confirm.Adoption.Effect;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what to do next with one switch. By the version that the switch holds:
 *
 * <pre>
 * not known, or not watched       watch the table, and read the version
 * another cluster's               nothing, unless adopted; then as for none
 * a newer release's               nothing
 * an older release's              resync; if that release is faster, first stop it with a claim
 * none                            ask for the commit point, reach it, resync
 * ahead of this replica           nothing
 * the table has no {@link Trust}  resync
 * the switch is deleted           resync
 * digest fits the backlog         send the merged backlog, even if it is only the version
 * digest does not fit             resync
 * </pre>
 *
 * Every write is conditional on that version, so a wrong belief costs only a refused bundle.
 */
final class JobChooser {
  private static final Job READ = new Job.Read();

  private final Fleet fleet;
  private final SwitchControl control;
  private final SwitchState known;
  private boolean contested;
  private boolean justClaimed;

  /** The backlog's last confirmed group when the version was last asked for. */
  private long confirmedAtRead;

  /** A question that waits for its turn, and the one that the running job will answer. */
  private @Nullable Adoption asked;

  private @Nullable Adoption previewed;

  private long auditedAt;

  JobChooser(Fleet fleet, SwitchControl control, SwitchState known) {
    this.fleet = fleet;
    this.control = control;
    this.known = known;
    this.auditedAt = fleet.now();
  }

  /** Starts or extends a job, if one is due and there is room for it. */
  void choose() {
    if (known.connected && known.duty.driving() && known.attempts.mayStart(fleet.now())) {
      act();
    } else if (known.duty.driving() && known.trust.vouches() && !known.backlog.lagging()) {
      extend(known.attempts.heading());
    }
  }

  private void act() {
    switch (known.watching || known.author.anotherRelease() ? known.author : Author.UNKNOWN) {
      case UNKNOWN -> {
        if (known.backlog.hasUpdates() || fleet.allowance().takeChore()) {
          read();
        }
      }
      case ANOTHER_CLUSTER -> {
        if (asked == null) {
          readNowAndThen();
        } else if (fleet.allowance().takeResync(control)) {
          previewed = asked;
          asked = null;
          start(new Job.Preview(known.table.fill()), 2 * known.table.size(), true);
        }
      }
      case NEWER_RELEASE -> readNowAndThen();
      case NOBODY -> {
        if (known.floor.reached(fleet.cluster(), known.head(), fleet.now())) {
          resync(false);
        } else {
          readNowAndThen();
        }
      }
      case OLDER_RELEASE -> takeOver(Objects.requireNonNull(known.version));
      case US -> follow(Objects.requireNonNull(known.version));
    }
  }

  /** The driver answers, once it has come far enough. Until then the question is asked again. */
  void consider(Adoption question) {
    if (!known.serving || known.author == Author.UNKNOWN || known.head() < question.group()) {
      return;
    }
    if (known.author != Author.ANOTHER_CLUSTER
        || Objects.requireNonNull(known.version).cluster() != question.from()) {
      fleet.inputs().answer(question, Effect.NONE);
    } else if (!question.equals(previewed)) {
      asked = question;
      fleet.toDecide(control);
    }
  }

  private void follow(Version held) {
    if (held.group() > known.head()) {
      return;
    } else if (held.group() < known.backlog.lastConfirmed()
        && confirmedAtRead != known.backlog.lastConfirmed()) {
      read();
    } else if (held.digest() != known.backlog.startDigest(known.table.digest())) {
      resync(false);
    } else if (!known.trust.vouches() || (known.backlog.isEmpty() && known.attempts.refused())) {
      resync(known.backlog.isEmpty());
    } else if (known.record.deleted()) {
      resync(false); // It will have no further audit.
    } else if (known.attempts.refusedOnce()) {
      resync(false); // The cause may be a rule beside the version that no monitor saw.
    } else if (known.backlog.hasUpdates()
        || (!known.backlog.isEmpty() && fleet.allowance().takeChore())) {
      Job.Advance advance = Objects.requireNonNull(known.backlog.advance(held, target()));
      start(advance, advance.rules(), false);
    }
  }

  /**
   * A resync may take too long to get in between the older release's bundles. A claim is an empty
   * bundle that stops them. It comes second, so a switch that refuses our rules stays in service.
   */
  private void takeOver(Version held) {
    if (!contested && held.group() <= known.head() && fleet.allowance().takeTakeover(control)) {
      compareTable(false);
    } else if (contested && fleet.allowance().takeClaim(control, known.head())) {
      start(new Job.Advance(held, held.withRules(fleet.rulesVersion()), List.of(), 0, 0), 0, true);
    } else {
      readNowAndThen(); // If the twin takes it over, the older release stops serving it.
    }
  }

  /** Passes new updates on while a bundle waits or runs, so that the driver need not ask. */
  private void extend(@Nullable Version heading) {
    if (heading != null
        && !known.record.deleted()
        && known.backlog.newestGroup() > heading.group()) {
      Job.Advance next = known.backlog.advance(heading, target());
      if (next != null) {
        known.attempts.extend(next);
        Objects.requireNonNull(known.session).extend(next);
      }
    }
  }

  /** Starts an audit if one is due. Returns false to keep the turn, as the switch is only busy. */
  boolean offerAudit() {
    boolean due = fleet.now() - auditedAt >= fleet.pace().auditPeriodNanos();
    if (due && known.level()) {
      fleet.allowance().takeAudit(known.table.size());
      compareTable(true);
      return true;
    }
    return !due
        || !known.serving
        || known.attempts.refused()
        || known.backlog.lagging()
        || known.ours() == null;
  }

  void advanced(Job.Advance job) {
    if (job.from().rules() != job.to().rules()) {
      justClaimed = true;
      fleet.allowance().claimed(job.to().group());
    }
  }

  /** Answers the question that the job was for. Returns false if it was no preview. */
  boolean answerPreview(Job.Outcome outcome) {
    if (previewed == null) {
      return false;
    }
    Delta delta = Objects.requireNonNull(outcome.difference());
    fleet.inputs().answer(previewed, new Effect(delta.adds().size(), delta.deletes().size()));
    previewed = null;
    return true;
  }

  /** Called before the outcome is known to the state. */
  void ended(Job.Outcome outcome, boolean onlyRead) {
    contested =
        onlyRead ? contested : known.author == Author.OLDER_RELEASE && outcome.refusal() == null;
  }

  void disconnected() {
    justClaimed = false;
    previewed = null;
    contested = false;
  }

  private Version target() {
    return new Version(
        fleet.cluster(),
        fleet.rulesVersion(),
        known.head(),
        known.table.digest(),
        known.record.createdGroup());
  }

  private void read() {
    control.watch(!known.author.anotherRelease());
    confirmedAtRead = known.backlog.lastConfirmed();
    start(READ, 0, false);
  }

  private void readNowAndThen() {
    if (fleet.now() - known.attempts.startedAt() > SECONDS.toNanos(1)) {
      read();
    }
  }

  private void resync(boolean audit) {
    if (justClaimed) {
      justClaimed = false;
      fleet.allowance().takeAfterClaim();
      compareTable(audit);
    } else if (fleet.allowance().takeResync(control)) {
      compareTable(audit);
    }
  }

  /** Room has been taken for it. */
  private void compareTable(boolean audit) {
    auditedAt = fleet.now();
    known.trust.beginCheck();
    start(
        new Job.Resync(known.version, target(), known.table.fill(), audit),
        2 * known.table.size(),
        true);
  }

  private void start(Job next, int rules, boolean tookRoom) {
    known.attempts.start(next, rules, tookRoom, fleet.now());
    fleet.toTick().add(control);
    Objects.requireNonNull(known.session).run(next);
  }
}
