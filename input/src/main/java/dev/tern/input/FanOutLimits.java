package dev.tern.input;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.FanOut;
import dev.tern.config.Operation;
import dev.tern.node.Tuning;
import dev.tern.node.http.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Charges a tenant for the resources that its changes rewrite without naming them. One short
 * request can move 20,000 ports, on the thread that every tenant's changes wait for. The budget is
 * apart from that for requests, so a tenant that has spent it can still make ordinary changes.
 */
final class FanOutLimits {
  private static final int RESOURCES_PER_UNIT = 10;

  /** The estimate cannot see ports that are still being saved, so few may be under way at once. */
  private static final int MOST_OPEN = 16;

  private final Configuration configuration;
  private final Executor later;
  private final TenantLimits limits;

  FanOutLimits(Configuration configuration, Tuning tuning, Executor later) {
    this.configuration = configuration;
    this.later = later;
    this.limits = new TenantLimits(tuning, MOST_OPEN, System::nanoTime);
  }

  /** Makes the change or the dry run, unless its tenant is over this limit. */
  CompletableFuture<Response> admit(
      Call call, List<Operation> ops, Supplier<CompletableFuture<Response>> change) {
    if (call.access().isOperator() || !FanOut.possible(ops)) {
      return change.get();
    }
    return configuration
        .peek(machine -> machine.fanOut(call.access(), ops))
        .thenComposeAsync(resources -> charge(call, resources / RESOURCES_PER_UNIT, change), later);
  }

  private CompletableFuture<Response> charge(
      Call call, int cost, Supplier<CompletableFuture<Response>> change) {
    int tenant = call.access().key();
    long retrySeconds = limits.enter(tenant, cost);
    if (retrySeconds > 0) {
      return completedFuture(Api.overLimit(call.access(), retrySeconds));
    }
    return completedFuture(change)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) -> limits.leave(tenant));
  }

  void forgetIdle() {
    limits.forgetIdle();
  }
}
