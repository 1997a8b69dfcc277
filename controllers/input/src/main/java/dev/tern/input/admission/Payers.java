package dev.tern.input.admission;

import dev.tern.config.command.Cost;
import dev.tern.input.http.Deadlines;
import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** The {@link TenantQueue}s, and the work that each has lately caused. */
final class Payers {
  /** The units that any change costs outside the state machine and the switches. */
  static final double LEAST_WORK = 0.1;

  private final Map<String, TenantQueue> tenants = new ConcurrentHashMap<>();
  private final Map<String, TenantQueue> operators = new HashMap<>();
  private final LongSupplier nanoTime;
  private final long burst;
  private final double fadeNanos;
  private long sweptNanos;

  Payers(Tuning tuning, LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    burst = tuning.get(Tunable.TENANT_BURST);
    fadeNanos = 1e9 * burst / tuning.get(Tunable.TENANT_RATE);
    sweptNanos = nanoTime.getAsLong();
  }

  /** Any thread may ask for a tenant's own. */
  TenantQueue of(String tenant, boolean operator) {
    Map<String, TenantQueue> all = operator ? operators : tenants;
    TenantQueue known = all.get(tenant);
    return known != null
        ? known
        : all.computeIfAbsent(tenant, _ -> new TenantQueue(operator, nanoTime.getAsLong()));
  }

  /** Counts a change that kept the apply thread for so long, and returns its payer. */
  TenantQueue charge(Cost cost, long nanos, long now) {
    TenantQueue payer = of(cost.tenant(), cost.byOperator());
    double units =
        LEAST_WORK
            + (double) cost.rules() / TenantQueue.UNIT_RULES
            + (double) nanos / Deadlines.UNIT;
    payer.share = cost.share();
    payer.used += Math.max(1, units) / cost.share();
    payer.work += units / cost.share();
    payer.usedInTurns += cost.ticket() == 0 ? 0 : units / cost.share();
    fade(payer, now);
    return payer;
  }

  /** Brings a payer's counts up to date. */
  void fade(TenantQueue payer, long now) {
    payer.fade(fadeNanos, now);
    payer.overShare = !payer.operator && payer.used > burst;
  }

  void forgetIdle(long written, long now) {
    if (now - sweptNanos > Deadlines.WAIT) {
      sweptNanos = now;
      tenants.values().removeIf(payer -> idle(payer, written, now));
      operators.values().removeIf(payer -> idle(payer, written, now));
    }
  }

  private boolean idle(TenantQueue payer, long written, long now) {
    fade(payer, now);
    return payer.used < 1 && payer.waiting == 0 && payer.nothingUnderWay(written);
  }
}
