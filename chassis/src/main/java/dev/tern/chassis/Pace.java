package dev.tern.chassis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.node.Tuning;

/**
 * The times and rates of a chassis replica. They decide who writes and how soon, never what is safe
 * to write.
 *
 * @param takeoverTicks how long a twin or a switch may be silent before the other replica steps in
 * @param resyncs how many whole tables may be on their way at once
 * @param auditPeriodNanos the least time between two audits of one switch
 * @param gatherNanos how long a driver may hold an outcome, to pass it on with others
 * @param reportNanos the least time between two reports to the input controllers
 */
record Pace(
    int takeoverTicks,
    int resyncs,
    long auditPeriodNanos,
    long auditRulesPerSecond,
    long gatherNanos,
    long reportNanos) {
  static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  /** An update this old makes its switch lagging. */
  static final long LAGGING_NANOS = MILLISECONDS.toNanos(250);

  /** How long updates are kept for a switch that does not take them. */
  static final long HISTORY_NANOS = SECONDS.toNanos(15);

  static Pace of(Tuning tuning, int shards) {
    long takeoverNanos = MILLISECONDS.toNanos(tuning.get("chassis_takeover_ms", 70));
    return new Pace(
        (int) Math.max(2, takeoverNanos / TICK_NANOS),
        (int) Math.max(1, tuning.get("chassis_resyncs", 16)),
        MILLISECONDS.toNanos(tuning.get("chassis_audit_period_ms", 10_000)),
        tuning.get("chassis_audit_rules_per_second", 5_000),
        1000 * tuning.get("chassis_gather_us", 500),
        // Each input controller then hears at most 8,000 reports a second, however many shards.
        1000 * tuning.get("chassis_report_us", Math.max(1000, 125L * shards)));
  }
}
