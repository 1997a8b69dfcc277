package dev.tern.input;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.config.Usage;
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
 * Bounds the {@link Work} that is under way by how fast it drains: what waits for the log by what
 * the log saved in the last second, and what waits for the switches by what reached them. So the
 * wait is short at any speed, whichever layer is the slowest.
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

  /**
   * Layers that are slow to answer but keep up hold as many seconds of work as they take, and
   * refusing it would make them no quicker. So the floor is not cut below what drained in this
   * time.
   */
  private static final int DRAIN_SECONDS = 3;

  /** Times the limit. An operator that floods every tenant still leaves room for their tokens. */
  private static final double MODEST_TOKEN = 5 / 3.0;

  private static final double MODEST_OPERATOR = 4 / 3.0;

  /**
   * An operator's change must be parsed to see whose it is. Once this many have been refused after
   * that in a tick, operators count as one caller until the next, so their flood is not parsed.
   */
  private static final int PARSED_IN_VAIN = 10;

  private record Saved(long group, Work work, long sinceNanos) {}

  private record Reported(long group, long unwritten) {}

  private final LongSupplier nanoTime;
  private final long floor;
  private final double logWaitSeconds;
  private final Object2LongOpenHashMap<String> byTenant = new Object2LongOpenHashMap<>();
  private final ArrayDeque<Saved> saved = new ArrayDeque<>();
  private final Map<String, Reported> reports = new HashMap<>();
  private final LastSeconds logSpeed = new LastSeconds(1);
  private final LastSeconds switchSpeed = new LastSeconds(1);
  private final LastSeconds slowSpeed = new LastSeconds(DRAIN_SECONDS);
  private volatile long unsaved;
  private volatile long unwritten;
  private volatile long elsewhere;
  private long applied;
  private volatile long appliedLately;
  private long drained;
  private volatile long drainedLately;
  private volatile long drainedSlowly;

  /** The newest group that any controller knows to be written. */
  private long written;

  /** The least that a waiting controller has said it knows, since it was last told more. */
  private long leastKnown = Long.MAX_VALUE;

  private volatile long strainedUntilNanos;
  private long excusedUntilNanos;
  private volatile int parsedInVain;

  ClusterBudget(Tuning tuning, LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    floor = tuning.get(Tunable.BACKLOG_FLOOR) * Work.UNIT;
    logWaitSeconds = tuning.get(Tunable.LOG_WAIT_MS) / 1e3;
    strainedUntilNanos = nanoTime.getAsLong();
    excusedUntilNanos = strainedUntilNanos;
  }

  /**
   * Says whether there is room. When there will be cannot be told from a drain that may resume. A
   * flood is refused without the lock, where threads that are short of CPU would queue.
   *
   * @param tenant null if it is not known yet, and then usually taken to be modest
   * @param work at least a unit
   */
  boolean hasRoom(@Nullable String tenant, long work, boolean operator) {
    boolean strained = strained();
    double fullness = Math.max(logFullness(strained), switchFullness(strained));
    if (fullness <= 1
        || (fullness <= (operator ? MODEST_OPERATOR : MODEST_TOKEN)
            && (tenant == null
                ? parsedInVain < PARSED_IN_VAIN
                : isModest(tenant, work, operator)))) {
      return true;
    }
    if (strained) {
      strain();
    }
    return false;
  }

  private double logFullness(boolean strained) {
    return strained ? unsaved / logWaitSeconds / Math.max(appliedLately, cutFloor()) : 0;
  }

  /** Each controller is held to its own part of what drains, but the floor is for all together. */
  private double switchFullness(boolean strained) {
    double all = (double) backlog();
    double ofCutFloor =
        strained ? Math.min(all / cutFloor(), unwritten / (drainedSlowly + 1.0)) : 0;
    return Math.min(unwritten / (drainedLately + 1.0), Math.max(all / floor, ofCutFloor));
  }

  private long cutFloor() {
    return Math.ceilDiv(floor, FLOOR_CUT * Work.UNIT) * Work.UNIT;
  }

  private boolean strained() {
    return nanoTime.getAsLong() - strainedUntilNanos < 0;
  }

  private synchronized boolean isModest(String tenant, long work, boolean operator) {
    boolean modest =
        (byTenant.getLong(tenant) + work - Work.UNIT) * Math.max(2L, byTenant.size())
            <= unsaved + unwritten;
    parsedInVain += operator && !modest ? 1 : 0;
    return modest;
  }

  /** Whether the log has less room than the switches. */
  boolean waitsForLog() {
    boolean strained = strained();
    return logFullness(strained) > switchFullness(strained);
  }

  /** A change goes to the log. It must then be {@link #saved} or {@link #dropped}. */
  synchronized void enter(Work work) {
    unsaved += work.total();
    byTenant.addTo(work.tenant(), work.total());
  }

  /** It is then done {@link #whenWritten}, or else when the caller says so. */
  synchronized void saved(Work work, long waitedNanos) {
    unsaved -= work.total();
    applied += work.total();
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

  /** {@code judged} says whether the state machine refused it, which is work done too. */
  synchronized void dropped(Work work, boolean judged) {
    unsaved -= work.total();
    applied += judged ? work.total() : 0;
    release(work.tenant(), work.total());
  }

  /** Work has waited too long, or is still being refused for that. */
  void strain() {
    strainedUntilNanos = nanoTime.getAsLong() + QUIET_NANOS;
  }

  /** Takes another controller's report, from when the log stood at this group. */
  synchronized void heard(Usage usage, long group) {
    reports.put(usage.node(), new Reported(group, usage.unwritten()));
    written = Math.max(written, usage.written());
    if (usage.unwritten() > 0) {
      leastKnown = Math.min(leastKnown, usage.written());
    }
  }

  /**
   * Takes the switches' progress, as this controller hears it. Another may have heard of more.
   *
   * @param excused whether waiting is no sign of a flood just now
   */
  synchronized void update(long heardWritten, boolean excused) {
    long now = nanoTime.getAsLong();
    if (heardWritten != ChassisProgress.NOBODY) {
      written = Math.max(written, heardWritten);
    }
    long through = Math.max(written, heardWritten);
    while (!saved.isEmpty() && saved.element().group <= through) {
      done(saved.remove().work);
    }
    reports.values().removeIf(report -> report.group <= through);
    elsewhere = reports.values().stream().mapToLong(Reported::unwritten).sum();
    parsedInVain = 0;
    appliedLately = logSpeed.growth(applied, now);
    drainedLately = switchSpeed.growth(drained, now);
    drainedSlowly = slowSpeed.growth(drained, now);
    if (excused) {
      excusedUntilNanos = now + LONG_WAIT_NANOS;
    }
    if (!saved.isEmpty() && now - saved.element().sinceNanos > LONG_WAIT_NANOS) {
      strainUnlessExcused(now);
    }
  }

  /**
   * This controller's saved work that is not written, or 0 if it is too little and new to matter.
   */
  synchronized long report() {
    boolean late =
        !saved.isEmpty() && nanoTime.getAsLong() - saved.element().sinceNanos > LONG_WAIT_NANOS / 3;
    return late || unwritten > floor / FLOOR_CUT / FLOOR_CUT ? unwritten : 0;
  }

  synchronized long written() {
    return written;
  }

  /** Whether a controller waits for work that this one knows to be written. True only once. */
  synchronized boolean takeNews() {
    boolean news = written > leastKnown;
    leastKnown = news ? Long.MAX_VALUE : leastKnown;
    return news;
  }

  /** The saved work that is not written, at all controllers. */
  long backlog() {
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
