package dev.tern.chassis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.chassis.session.Job;
import dev.tern.chassis.session.Version;
import org.jspecify.annotations.Nullable;

/**
 * One switch's running job: whether it is stuck, and after a refusal when the next may start. An
 * advance that has been extended runs until the switch has reached its last target.
 */
final class Attempts {
  private static final long FIRST_BACKOFF_NANOS = MILLISECONDS.toNanos(50);
  private static final long LAST_BACKOFF_NANOS = SECONDS.toNanos(5);

  /** A job may take one more tick for this many rules before it counts as stuck. */
  private static final int RULES_PER_TICK = 400;

  /** Bounds how long a slow switch that is then cut off waits for the twin. */
  private static final int MOST_EXTRA_TICKS = 600;

  private static final int SMALL_BUNDLE = 100;

  private final Allowance allowance;
  private @Nullable Job job;
  private long startedAt;
  private int rules;
  private int ticks;
  private boolean stuck;

  /** A switch that answered late is slow for the twin too, so its next job gets more time. */
  private int extraTicks;

  private boolean holdsResyncRoom;
  private String refusal = "";
  private long backoffNanos;
  private long refusedAt;

  Attempts(Allowance allowance) {
    this.allowance = allowance;
  }

  boolean running() {
    return job != null;
  }

  boolean reading() {
    return job instanceof Job.Read;
  }

  /** The rules that the running job writes or compares. */
  int rules() {
    return job == null ? 0 : rules;
  }

  boolean stuck() {
    return stuck;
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

  /** Whether it took the one before. */
  boolean refusedOnce() {
    return backoffNanos == FIRST_BACKOFF_NANOS;
  }

  String refusal() {
    return refusal;
  }

  /** A resync or a claim has taken room from the allowance, which this gives back. */
  void start(Job next, int ruleCount, boolean tookRoom, long now) {
    job = next;
    restart(ruleCount, now);
    holdsResyncRoom = tookRoom;
  }

  private void restart(int ruleCount, long now) {
    rules = ruleCount;
    startedAt = now;
    ticks = 0;
    stuck = false;
  }

  /** Where the running job will leave the switch, if it is an advance that may be extended. */
  @Nullable Version heading() {
    return job instanceof Job.Advance advance && !stuck && !refused() && !holdsResyncRoom
        ? advance.to()
        : null;
  }

  void extend(Job.Advance next) {
    job = next;
    rules += next.rules();
  }

  /** Counts a tick in which the job waited for the switch, and not for its turn here. */
  void tick() {
    int usual = allowance.pulse().switchTicks() + rules / RULES_PER_TICK;
    if (job != null && ++ticks >= usual) {
      stuck |= ticks >= usual + extraTicks;
      releaseResyncRoom();
    }
  }

  /** A bundle of so many rules has taken the switch to the version. */
  void advanced(Version reached, int ruleCount, long now) {
    if (rules <= SMALL_BUNDLE) {
      allowance.liveBundleTook(now - startedAt);
    }
    answered();
    forgetRefusal();
    if (job instanceof Job.Advance last && !last.to().equals(reached)) {
      restart(rules - ruleCount, now);
    } else {
      end();
    }
  }

  void finish(@Nullable String refusedBecause, long now) {
    if (job instanceof Job.Advance && rules <= SMALL_BUNDLE) {
      allowance.liveBundleTook(now - startedAt);
    }
    answered();
    if (refusedBecause != null) {
      refusal = refusedBecause;
      refusedAt = now;
      backoffNanos = Math.clamp(2 * backoffNanos, FIRST_BACKOFF_NANOS, LAST_BACKOFF_NANOS);
    } else if (!(job instanceof Job.Read)) {
      forgetRefusal();
    }
    end();
  }

  private void answered() {
    extraTicks =
        stuck || extraTicks > 0
            ? Math.min(Math.max(3 * ticks, extraTicks / 2), MOST_EXTRA_TICKS)
            : 0;
  }

  /** The connection is gone, and the job with it. */
  void abandon() {
    end();
    forgetRefusal();
  }

  private void end() {
    job = null;
    releaseResyncRoom();
    stuck = false;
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
