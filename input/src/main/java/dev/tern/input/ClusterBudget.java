package dev.tern.input;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.config.Work;
import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the {@link Work} that is under way, from its admission until the switches have it, to what
 * drained in the last second. So the wait is short at any speed, whichever layer is the slowest.
 *
 * <p>A burst, a cold start or a failover makes a long queue too, but one that drains, and refusing
 * it would only start retries. So there is a floor, and work that waits for the log is not counted,
 * until the cluster is <i>strained</i>: work has waited longer than a failover takes, and until
 * refusals have ended. A tenant with less under way than an equal share may go past the limit, so
 * those that cause the load are refused first. Large changes take {@link Turns} instead.
 * Thread-safe.
 */
final class ClusterBudget {
  private static final long LONG_WAIT_NANOS = MILLISECONDS.toNanos(1500);
  private static final long QUIET_NANOS = SECONDS.toNanos(2);
  private static final int FLOOR_CUT = 8;

  /** Times the limit. An operator that floods every tenant still leaves room for their tokens. */
  private static final double MODEST_TOKEN = 2;

  private static final double MODEST_OPERATOR = 1.5;

  private record Saved(long group, Work work, long sinceNanos) {}

  private record Reported(long group, long unwritten) {}

  private final LongSupplier nanoTime;
  private final long floor;
  private final double logWaitSeconds;
  private final Object2LongOpenHashMap<String> byTenant = new Object2LongOpenHashMap<>();
  private final ArrayDeque<Saved> saved = new ArrayDeque<>();
  private final Map<String, Reported> reports = new HashMap<>();
  private final LastSecond lastSecond = new LastSecond();
  private long unsaved;
  private long unwritten;
  private long elsewhere;
  private long drained;
  private long drainedLately;
  private long strainedUntilNanos;
  private long excusedUntilNanos;

  ClusterBudget(Tuning tuning, LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    floor = tuning.get(Tunable.BACKLOG_FLOOR) * Work.UNIT;
    logWaitSeconds = tuning.get(Tunable.LOG_WAIT_MS) / 1e3;
    strainedUntilNanos = nanoTime.getAsLong();
    excusedUntilNanos = strainedUntilNanos;
  }

  /**
   * Returns 0 if there is room, and otherwise the nanoseconds that the excess takes to drain.
   *
   * @param tenant null if it is not known yet, and then taken to be modest
   * @param work at least a unit
   */
  synchronized long waitFor(@Nullable String tenant, long work, boolean operator) {
    boolean strained = nanoTime.getAsLong() - strainedUntilNanos < 0;
    double here = unwritten + (strained ? unsaved / logWaitSeconds : 0);
    double least = strained ? Math.ceilDiv(floor, FLOOR_CUT * Work.UNIT) * Work.UNIT : floor;
    // Each controller is held to its own part of what drains, but the floor is for all together.
    double fullness = Math.min(here / (drainedLately + 1), (here + elsewhere) / least);
    if (fullness <= 1
        || (isModest(tenant, work) && fullness <= (operator ? MODEST_OPERATOR : MODEST_TOKEN))) {
      return 0;
    }
    if (strained) {
      strain();
    }
    double seconds = drainedLately == 0 ? 1 : (here - here / fullness) / drainedLately;
    return 1 + (long) (Math.min(seconds, 10) * 1e9);
  }

  private boolean isModest(@Nullable String tenant, long work) {
    return tenant == null
        || (byTenant.getLong(tenant) + work - Work.UNIT) * Math.max(2L, byTenant.size())
            <= unsaved + unwritten;
  }

  /** Whether most of what is under way here is still waiting for the log. */
  synchronized boolean waitsForLog() {
    return unsaved > unwritten;
  }

  /** A change goes to the log. It must then be {@link #saved} or {@link #dropped}. */
  synchronized void enter(Work work) {
    unsaved += work.total();
    byTenant.addTo(work.tenant(), work.total());
  }

  /** It is then done {@link #whenWritten}, or else when the caller says so. */
  synchronized void saved(Work work, long waitedNanos) {
    unsaved -= work.total();
    unwritten += work.total();
    if (waitedNanos / 1e9 > 3 * logWaitSeconds) {
      strainUnlessExcused(nanoTime.getAsLong());
    }
  }

  synchronized void whenWritten(Work work, long group) {
    saved.add(new Saved(group, work, nanoTime.getAsLong()));
  }

  synchronized void done(Work work) {
    unwritten -= work.total();
    drained += work.total();
    release(work.tenant(), work.total());
  }

  /** {@code applied} says whether the state machine refused it, which is work done too. */
  synchronized void dropped(Work work, boolean applied) {
    unsaved -= work.total();
    drained += applied ? work.total() : 0;
    release(work.tenant(), work.total());
  }

  /** Work has waited too long, or is still being refused for that. */
  synchronized void strain() {
    strainedUntilNanos = nanoTime.getAsLong() + QUIET_NANOS;
  }

  /** Another controller had this much unwritten when the log stood at this group. */
  synchronized void heard(String node, long group, long work) {
    reports.put(node, new Reported(group, work));
  }

  /**
   * Takes the switches' progress.
   *
   * @param behindLarge whether a large change is under way. Waiting for it is no sign of a flood
   */
  synchronized void update(long written, boolean behindLarge) {
    long now = nanoTime.getAsLong();
    while (!saved.isEmpty() && saved.element().group <= written) {
      done(saved.remove().work);
    }
    reports.values().removeIf(report -> report.group <= written);
    elsewhere = reports.values().stream().mapToLong(Reported::unwritten).sum();
    drainedLately = lastSecond.growth(drained, now);
    if (behindLarge) {
      excusedUntilNanos = now + LONG_WAIT_NANOS;
    }
    if (!saved.isEmpty() && now - saved.element().sinceNanos > LONG_WAIT_NANOS) {
      strainUnlessExcused(now);
    }
  }

  /** This controller's saved work that is not written, or 0 if it is too little to matter. */
  synchronized long report() {
    return unwritten > floor / FLOOR_CUT / FLOOR_CUT ? unwritten : 0;
  }

  /** The saved work that is not written, at all controllers. */
  synchronized long backlog() {
    return unwritten + elsewhere;
  }

  private void strainUnlessExcused(long now) {
    if (now - excusedUntilNanos >= 0) {
      strain();
    }
  }

  private void release(String tenant, long work) {
    if (byTenant.addTo(tenant, -work) == work) {
      byTenant.removeLong(tenant);
    }
  }
}
