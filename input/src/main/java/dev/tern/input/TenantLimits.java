package dev.tern.input;

import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Keeps one tenant from starving the rest of an input controller: a token bucket for its requests,
 * and a bound on how many are unanswered. A request may cost more than the bucket holds, which puts
 * the tenant in debt, so even the largest change can be made. Thread-safe.
 */
final class TenantLimits {
  /** The cost of a call that compiles a whole tenant; most calls cost 1. */
  static final int COMPILING_COST = 20;

  private static final long SECOND_NANOS = 1_000_000_000L;

  private static final class Usage {
    /** When the bucket will be full again. */
    long fullAt;

    int open;
  }

  private final Map<Integer, Usage> byTenant = new ConcurrentHashMap<>();
  private final LongSupplier nanoTime;
  private final long unitNanos;
  private final long burstNanos;
  private final long maxOpen;

  TenantLimits(Tuning tuning, LongSupplier nanoTime) {
    this(tuning, tuning.get(Tunable.TENANT_OPEN_REQUESTS), nanoTime);
  }

  TenantLimits(Tuning tuning, long maxOpen, LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    this.unitNanos = SECOND_NANOS / tuning.get(Tunable.TENANT_RATE);
    this.burstNanos = unitNanos * tuning.get(Tunable.TENANT_BURST);
    this.maxOpen = maxOpen;
  }

  /**
   * Charges a request. Returns 0 if it may go ahead, and must then {@link #leave}; otherwise the
   * seconds after which to try again.
   */
  long enter(int tenant, int cost) {
    long now = nanoTime.getAsLong();
    long[] retrySeconds = {0};
    byTenant.compute(
        tenant,
        (_, known) -> {
          Usage usage = known == null ? new Usage() : known;
          long spent = known == null ? 0 : Math.max(0, usage.fullAt - now);
          if ((cost > 0 && spent >= burstNanos) || usage.open >= maxOpen) {
            retrySeconds[0] = 1 + Math.max(0, spent - burstNanos) / SECOND_NANOS;
          } else {
            usage.fullAt = now + spent + cost * unitNanos;
            usage.open++;
          }
          return usage;
        });
    return retrySeconds[0];
  }

  void leave(int tenant) {
    byTenant.computeIfPresent(
        tenant,
        (_, usage) -> {
          usage.open--;
          return usage;
        });
  }

  /** Forgets tenants that owe nothing, which bounds the memory as tenants come and go. */
  void forgetIdle() {
    long now = nanoTime.getAsLong();
    for (Integer tenant : byTenant.keySet()) {
      byTenant.computeIfPresent(
          tenant, (_, usage) -> usage.open == 0 && usage.fullAt - now <= 0 ? null : usage);
    }
  }
}
