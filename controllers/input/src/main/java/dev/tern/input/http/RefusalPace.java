package dev.tern.input.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;

/**
 * Spaces refusals out. A client that is refused sends its next request on the same connection, so a
 * backlog comes as fast as it is refused, and cheaper refusals would only bring more of them. One
 * that is held costs nothing. Thread-safe.
 */
public final class RefusalPace {
  /** For each thread. They take about a tenth of its time. */
  private static final long A_SECOND = 2000;

  /** Half of the promised second. The rest is for reading the request, and for the answer's way. */
  private static final long LONGEST_HOLD_NANOS = 500_000_000;

  /** The turns of so long may be saved up, or owed. */
  private static final long BURST_NANOS = 700_000_000;

  private final LongSupplier nanoTime;
  private final long gapNanos;
  private final long mostHeld;
  private long nextNanos;
  private int held;

  public RefusalPace(Tuning tuning, LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    gapNanos = 1_000_000_000 / (A_SECOND * tuning.get(Tunable.HTTP_THREADS));
    mostHeld = tuning.get(Tunable.HTTP_CONNECTIONS) / 2;
    nextNanos = nanoTime.getAsLong() - BURST_NANOS;
  }

  /** Refuses in the request's turn, and at the latest when it is half a second old. */
  public void send(long ageNanos, ScheduledExecutorService thread, Runnable refuse) {
    long wait = hold(ageNanos);
    if (wait == 0) {
      refuse.run();
    } else {
      thread.schedule(() -> release(refuse), wait, NANOSECONDS);
    }
  }

  private synchronized long hold(long ageNanos) {
    long now = nanoTime.getAsLong();
    long turn = Math.clamp(nextNanos - now, -BURST_NANOS, BURST_NANOS);
    nextNanos = now + turn + gapNanos;
    long wait = held < mostHeld ? Math.max(0, Math.min(turn, LONGEST_HOLD_NANOS - ageNanos)) : 0;
    held += wait > 0 ? 1 : 0;
    return wait;
  }

  private void release(Runnable refuse) {
    synchronized (this) {
      held--;
    }
    refuse.run();
  }
}
