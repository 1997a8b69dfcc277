package dev.tern.input;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits this node's changes that wait for the log, so that the wait is short at any speed.
 *
 * <p>The tight limit is what the log has lately saved in the target time. A burst, a cold start or
 * an election passes that too, but drains by itself. So, as in CoDel, the limit is loose until a
 * change is refused or a long queue has stood for a second while the log was saving. It is then
 * tight until refusals have ended. One thread calls {@link #update}, and any calls the rest.
 */
final class LogQueue {
  /** How often to call {@link #update}. */
  static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  /** So few may be waiting for a slow disk, or behind one large change. */
  private static final int LEAST_TIGHT = 256;

  /** The loose limit is at least this many times the tight one. */
  private static final int BURST = 4;

  /**
   * While the log stalls, room is made at this many times the usual rate: clients try each node.
   */
  private static final int COPIES = 6;

  private static final long STANDING_NANOS = SECONDS.toNanos(1);
  private static final long QUIET_NANOS = SECONDS.toNanos(2);

  private final double targetSeconds;
  private final long most;
  private final AtomicLong entered = new AtomicLong();
  private final AtomicLong failed = new AtomicLong();
  private final AtomicLong saved = new AtomicLong();
  private final LastSecond lastSecond = new LastSecond();
  private volatile long limit = BURST * LEAST_TIGHT;

  private long updatedNanos;
  private long savedBefore;
  private long usualRate;
  private long stalledNanos;
  private long longestStallNanos;
  private long stoodNanos;
  private long tightUntilNanos;

  LogQueue(Tuning tuning, long nowNanos) {
    targetSeconds = tuning.get(Tunable.LOG_WAIT_MS) / 1e3;
    most = tuning.get(Tunable.MAX_PENDING_CHANGES);
    updatedNanos = nowNanos;
    tightUntilNanos = nowNanos;
  }

  /** A change goes to the log. It must {@link #leave}. */
  void enter() {
    entered.incrementAndGet();
  }

  void leave(boolean applied) {
    (applied ? saved : failed).incrementAndGet();
  }

  /** Whether the queue has reached this many times its limit. */
  boolean holds(int times) {
    return waiting() / times >= limit;
  }

  private long waiting() {
    return entered.get() - saved.get() - failed.get();
  }

  /** {@code refusing} says whether a change was refused since the last call. */
  void update(long nowNanos, boolean refusing) {
    long elapsedNanos = nowNanos - updatedNanos;
    long savedNow = saved.get();
    boolean saving = savedNow > savedBefore;
    updatedNanos = nowNanos;
    savedBefore = savedNow;

    long rate = lastSecond.growth(savedNow, nowNanos);
    long tight = Math.max(LEAST_TIGHT, (long) (rate * targetSeconds));
    long waiting = waiting();
    stalledNanos = saving || waiting <= tight ? 0 : stalledNanos + elapsedNanos;
    if (waiting <= tight) {
      usualRate = rate;
      longestStallNanos = 0;
    }
    longestStallNanos = Math.max(longestStallNanos, stalledNanos);
    if (waiting < Math.max(BURST * LEAST_TIGHT, 2 * tight)) {
      stoodNanos = 0;
    } else if (saving || stoodNanos > 0) {
      stoodNanos += elapsedNanos;
    }
    boolean wasTight = nowNanos - tightUntilNanos < 0;
    // Refusals while nothing is saved are no sign of a flood.
    if ((refusing && (rate > 0 || wasTight)) || stoodNanos >= STANDING_NANOS) {
      tightUntilNanos = nowNanos + QUIET_NANOS;
    }
    long loose = BURST * tight + (long) (usualRate * COPIES * (longestStallNanos / 1e9));
    // The log itself refuses past its most, whoever asks. Under a flood, half is for modest
    // callers.
    limit =
        nowNanos - tightUntilNanos < 0 ? Math.min(tight, (most + 1) / 2) : Math.min(loose, most);
  }
}
