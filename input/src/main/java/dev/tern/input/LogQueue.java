package dev.tern.input;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Under a flood, limits this node's changes that wait for the log to what the log has lately saved
 * in the target time. So the wait is short at any speed.
 *
 * <p>A burst, a cold start or an election makes a long queue too, but one that drains, and refusing
 * it would only start retries. So there is no limit here until a change has waited three times the
 * target, or something else has refused one. It then holds until refusals have ended. One thread
 * calls {@link #update}, and any calls the rest.
 */
final class LogQueue {
  /** How often to call {@link #update}. */
  static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  /** So few may be waiting for a slow disk, or behind one large change. */
  private static final int LEAST = 256;

  private static final long QUIET_NANOS = SECONDS.toNanos(2);

  private final double targetSeconds;
  private final long most;
  private final AtomicLong entered = new AtomicLong();
  private final AtomicLong failed = new AtomicLong();
  private final AtomicLong saved = new AtomicLong();
  private final LastSecond lastSecond = new LastSecond();
  private volatile long limit = Long.MAX_VALUE;
  private long floodedUntilNanos;

  LogQueue(Tuning tuning, long nowNanos) {
    targetSeconds = tuning.get(Tunable.LOG_WAIT_MS) / 1e3;
    // The log refuses whoever asks past its own bound, so half is kept for modest callers.
    most = Math.ceilDiv(tuning.get(Tunable.MAX_PENDING_CHANGES), 2);
    floodedUntilNanos = nowNanos;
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
    return (entered.get() - saved.get() - failed.get()) / times >= limit;
  }

  /** Whether a change that waited this long is a sign of a flood. */
  boolean slow(long waitedNanos) {
    return waitedNanos / 1e9 > 3 * targetSeconds;
  }

  /** {@code flooding} says whether a change was refused or slow since the last call. */
  void update(long nowNanos, boolean flooding) {
    if (flooding) {
      floodedUntilNanos = nowNanos + QUIET_NANOS;
    }
    long fits = (long) (lastSecond.growth(saved.get(), nowNanos) * targetSeconds);
    boolean flooded = nowNanos - floodedUntilNanos < 0;
    limit = flooded ? Math.min(Math.max(LEAST, fits), most) : Long.MAX_VALUE;
  }
}
