package dev.tern.input.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import dev.tern.node.http.Request;
import dev.tern.node.http.Response;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Bounds each tenant's unanswered requests. Thread-safe. */
public final class OpenRequests {
  private static final Response FULL =
      Response.problem(429, "this tenant has too many unanswered requests");

  private final Map<Integer, Integer> open = new ConcurrentHashMap<>();
  private final RefusalPace refusals;
  private final IntUnaryOperator shares;
  private final long most;
  private final long holdMillis;

  public OpenRequests(Tuning tuning, IntUnaryOperator shares) {
    this.shares = shares;
    most = tuning.get(Tunable.TENANT_OPEN_REQUESTS);
    holdMillis = tuning.get(Tunable.LOG_WAIT_MS);
    refusals = new RefusalPace(tuning, System::nanoTime);
  }

  /** The requests that are refused, but not yet told so. */
  public RefusalPace refusals() {
    return refusals;
  }

  /**
   * Counts a tenant's request until it is answered or its client leaves. Gives null if it may go
   * on. A refusal is held back, since a client that asks again at once goes as fast as they come.
   */
  public @Nullable CompletableFuture<Response> enter(int tenant, Request request) {
    if (open.getOrDefault(tenant, 0) >= most * shares.applyAsInt(tenant)) {
      InputMetrics.RATE_LIMITED.inc();
      return new CompletableFuture<Response>().completeOnTimeout(FULL, holdMillis, MILLISECONDS);
    }
    open.merge(tenant, 1, Integer::sum);
    request.over().thenRun(() -> open.computeIfPresent(tenant, (_, n) -> n == 1 ? null : n - 1));
    return null;
  }
}
