package dev.tern.input;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import dev.tern.node.http.Request;
import dev.tern.node.http.Response;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Refuses requests that need not be looked at. Thread-safe. */
final class Doorway {
  /** A change that lay unread for this long may not be installed within the promised time. */
  private static final long STALE_NANOS = SECONDS.toNanos(2);

  private static final long BEHIND_NANOS = STALE_NANOS / 20;

  /** More changes than the usual load sends to one controller in a pause of two seconds. */
  private static final int MOST_LATE = 1500;

  private static final Response STALE =
      Response.problem(429, "this input controller reads requests too late");
  private static final Response QUEUE_FULL =
      Response.problem(429, "this tenant has too many unanswered requests");

  private final Map<Integer, Integer> open = new ConcurrentHashMap<>();
  private final long mostOpen;
  private final long holdMillis;
  private final BooleanSupplier operatorsFlood;
  private final AtomicLong lateInARow = new AtomicLong();

  Doorway(Tuning tuning, BooleanSupplier operatorsFlood) {
    this.operatorsFlood = operatorsFlood;
    mostOpen = tuning.get(Tunable.TENANT_OPEN_REQUESTS);
    holdMillis = tuning.get(Tunable.LOG_WAIT_MS);
  }

  /**
   * Counts a tenant's request until it is answered or its client leaves. Gives null if it may go
   * on. A refusal is held back, since a client that asks again at once goes as fast as they come.
   */
  @Nullable CompletableFuture<Response> enter(int tenant, Request request) {
    if (open.getOrDefault(tenant, 0) >= mostOpen) {
      InputMetrics.RATE_LIMITED.inc();
      return new CompletableFuture<Response>()
          .completeOnTimeout(QUEUE_FULL, holdMillis, MILLISECONDS);
    }
    open.merge(tenant, 1, Integer::sum);
    request.over().thenRun(() -> open.computeIfPresent(tenant, (_, n) -> n == 1 ? null : n - 1));
    return null;
  }

  /** The 429 for a change that is not worth parsing, or null. */
  @Nullable Response screen(Call call) {
    boolean operator = call.access().isOperator();
    boolean full = operator && operatorsFlood.getAsBoolean();
    Request request = call.request();
    if (!full
        && request.unreadNanos() <= STALE_NANOS
        && !(operator && staysBehind(request.unreadNanos()))) {
      return null;
    }
    (full ? InputMetrics.BACKLOGGED : InputMetrics.STALE).inc();
    return full ? Admission.BACKLOGGED : STALE;
  }

  /** After a pause the HTTP threads soon catch up. In a flood they can do so only by refusing. */
  boolean staysBehind(long unreadNanos) {
    if (unreadNanos <= BEHIND_NANOS) {
      lateInARow.set(0);
      return false;
    }
    return lateInARow.incrementAndGet() > MOST_LATE;
  }
}
