package dev.tern.chassis.drive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.node.Tunable;
import dev.tern.node.Tuning;

/**
 * The times and rates of a chassis replica. They decide who writes and how soon, never what is safe
 * to write.
 *
 * @param takeoverTicks how long a twin or a switch may be silent before the other replica steps in
 * @param bundles how many small bundles to near switches may be on their way at once
 * @param resyncs how many whole tables may be on their way at once
 * @param rulesPerPlace tables that are only summed count as one of those, up to so many rules
 * @param resyncBytes how much memory those may hold, and the slow ones that no longer count
 * @param auditPeriodNanos the least time between two audits of one switch
 * @param gatherNanos how long a driver may hold an outcome, to pass it on with others
 * @param reportNanos the least time between two reports to the input controllers
 */
public record ChassisTimings(
    int takeoverTicks,
    int drivers,
    int bundles,
    int resyncs,
    int rulesPerPlace,
    long resyncBytes,
    long auditPeriodNanos,
    long auditRulesPerSecond,
    long gatherNanos,
    long reportNanos) {
  public static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  /** An update this old makes its switch lagging. */
  static final long LAGGING_NANOS = MILLISECONDS.toNanos(250);

  /** How long updates are kept for a switch that does not take them. */
  static final long HISTORY_NANOS = SECONDS.toNanos(15);

  /** How long a switch may owe an answer before the twin tries it. The rest is the twin's. */
  public int stallTicks() {
    return Math.max(2, takeoverTicks - 2);
  }

  public static ChassisTimings of(Tuning tuning, int nodes) {
    long takeoverNanos = MILLISECONDS.toNanos(tuning.get(Tunable.CHASSIS_TAKEOVER_MS));
    return new ChassisTimings(
        (int) (takeoverNanos / TICK_NANOS),
        tuning.getInt(Tunable.CHASSIS_DRIVERS),
        tuning.getInt(Tunable.CHASSIS_BUNDLES),
        tuning.getInt(Tunable.CHASSIS_RESYNCS),
        tuning.getInt(Tunable.CHASSIS_SUMMED_RULES),
        tuning.getAtLeastByDefault(
            Tunable.CHASSIS_RESYNC_BYTES, Runtime.getRuntime().maxMemory() / 4),
        MILLISECONDS.toNanos(tuning.get(Tunable.CHASSIS_AUDIT_PERIOD_MS)),
        tuning.get(Tunable.CHASSIS_AUDIT_RULES_PER_SECOND),
        1000 * tuning.get(Tunable.CHASSIS_GATHER_US),
        // Each input controller then hears at most 8,000 reports a second, however many nodes.
        1000 * tuning.getAtLeastByDefault(Tunable.CHASSIS_REPORT_US, 125L * nodes));
  }
}
