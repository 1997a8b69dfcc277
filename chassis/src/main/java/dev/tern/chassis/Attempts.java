package dev.tern.chassis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.chassis.session.Job;
import org.jspecify.annotations.Nullable;

/** One switch's running job: whether it is stuck, and after a refusal when the next may start. */
final class Attempts {
  private static final long FIRST_BACKOFF_NANOS = MILLISECONDS.toNanos(50);
  private static final long LAST_BACKOFF_NANOS = SECONDS.toNanos(5);

  /** A job may take one more tick for this many rules before it counts as stuck. */
  private static final int RULES_PER_TICK = 400;

  private static final int SMALL_BUNDLE = 100;

  private final Allowance allowance;
  private @Nullable Job job;
  private long startedAt;
  private int rules;
  private int ticksLeft;
  private boolean waitingForDriver;
  private boolean holdsResyncRoom;
  private BundleWindow.@Nullable Cohort place;
  private String refusal = "";
  private long backoffNanos;
  private long refusedAt;

  Attempts(Allowance allowance) {
    this.allowance = allowance;
  }

  boolean running() {
    return job != null;
  }

  boolean stuck() {
    return job != null && ticksLeft <= 0;
  }

  boolean mayStart(long now) {
    return job == null && (backoffNanos == 0 || now - refusedAt >= backoffNanos);
  }

  long startedAt() {
    return startedAt;
  }

  /** Whether the switch refused the last bundle. */
  boolean refused() {
    return backoffNanos != 0;
  }

  String refusal() {
    return refusal;
  }

  /** A resync that is not an audit has taken room from the allowance, which this gives back. */
  void start(Job next, int ruleCount, long now) {
    job = next;
    rules = ruleCount;
    startedAt = now;
    waitingForDriver = next.bulky();
    ticksLeft = allowance.patienceTicks() + ruleCount / RULES_PER_TICK;
    holdsResyncRoom = next instanceof Job.Resync resync && !resync.audit();
  }

  void began() {
    waitingForDriver = false;
  }

  void tick() {
    if (job != null && !waitingForDriver && ticksLeft > 0 && --ticksLeft == 0) {
      releaseResyncRoom();
    }
  }

  void finish(@Nullable String refusedBecause, long now) {
    if (job instanceof Job.Advance && rules <= SMALL_BUNDLE) {
      allowance.liveBundleTook(now - startedAt);
    }
    if (refusedBecause != null) {
      refusal = refusedBecause;
      refusedAt = now;
      backoffNanos = Math.clamp(2 * backoffNanos, FIRST_BACKOFF_NANOS, LAST_BACKOFF_NANOS);
    } else if (!(job instanceof Job.Read)) {
      forgetRefusal();
    }
    end();
  }

  /** The connection is gone, and the job with it. */
  void abandon() {
    end();
    forgetRefusal();
  }

  private void end() {
    job = null;
    releaseResyncRoom();
    if (place != null) {
      place.giveBack();
      place = null;
    }
  }

  /** Takes a place in the window for the job that starts next, or puts the switch in line. */
  boolean takePlace(SwitchControl control) {
    place = allowance.window().take(control);
    return place != null;
  }

  void forgetRefusal() {
    backoffNanos = 0;
  }

  private void releaseResyncRoom() {
    if (holdsResyncRoom) {
      holdsResyncRoom = false;
      allowance.resyncEnded();
    }
  }
}
