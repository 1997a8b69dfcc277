package dev.tern.input;

import dev.tern.consensus.Refusal;
import dev.tern.consensus.RefusedException;
import dev.tern.node.Tuning;
import dev.tern.node.http.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the cluster has room for a change, before its body is parsed. A refusal is a
 * constant, so it costs little more than reading the request. Modest callers may fill each queue to
 * twice its limit, so a flood is refused and they are not. One thread calls {@link #update}, and
 * any calls the rest.
 */
final class Admission {
  private static final Response LOG_FULL =
      Response.problem(429, "too many changes are waiting to be saved; retry shortly");
  private static final Response BACKLOGGED =
      Response.problem(429, "too many saved changes have yet to reach the switches; retry shortly");
  private static final Response STALE =
      Response.problem(429, "this input controller reads requests too late; retry shortly");

  /** A change that lay unread for this long may not be installed within the promised time. */
  private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LogQueue log;
  private final Backlog backlog;
  private final FairShare shares;
  private final AtomicBoolean flooded = new AtomicBoolean();
  private final LongSupplier nanoTime;

  Admission(Tuning tuning, Backlog backlog, LongSupplier nanoTime) {
    this.log = new LogQueue(tuning, nanoTime.getAsLong());
    this.backlog = backlog;
    this.shares = new FairShare(nanoTime.getAsLong());
    this.nanoTime = nanoTime;
  }

  /** The answer for a change from this tenant, or null if it may go ahead. */
  @Nullable Response refusal(int caller, long unreadNanos) {
    int times = shares.ask(caller) ? 2 : 1;
    if (unreadNanos > STALE_NANOS) {
      InputMetrics.STALE.inc();
      return refuse(STALE);
    }
    if (backlog.holds(times)) {
      InputMetrics.BACKLOGGED.inc();
      return refuse(BACKLOGGED);
    }
    if (log.holds(times)) {
      InputMetrics.LOG_FULL.inc();
      return refuse(LOG_FULL);
    }
    shares.admitted();
    return null;
  }

  private Response refuse(Response refusal) {
    flooded.setRelease(true);
    return refusal;
  }

  /** Counts a change as waiting for the log until it has an outcome. */
  <T> CompletableFuture<T> saving(CompletableFuture<T> outcome) {
    long sinceNanos = nanoTime.getAsLong();
    log.enter();
    return outcome.whenComplete(
        (_, failure) -> {
          log.leave(failure == null);
          if (failure != null && refusedByLog(failure)) {
            InputMetrics.LOG_FULL.inc();
            flooded.setRelease(true);
          } else if (log.slow(nanoTime.getAsLong() - sinceNanos)) {
            flooded.setRelease(true);
          }
        });
  }

  /** The log has bounds of its own, which a sudden flood meets first. */
  private static boolean refusedByLog(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof RefusedException refused
        && refused.refusal().kind() == Refusal.Kind.OVERLOADED;
  }

  void update() {
    long nowNanos = nanoTime.getAsLong();
    log.update(nowNanos, flooded.getAndSet(false));
    shares.update(nowNanos);
  }
}
