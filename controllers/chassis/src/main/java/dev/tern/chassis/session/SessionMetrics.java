package dev.tern.chassis.session;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;

/** Counts of what was done to switches. */
final class SessionMetrics {
  private static final Counter BUNDLES =
      Counter.builder()
          .name("tern_chassis_bundles_total")
          .help("Bundles sent to switches, by how they ended")
          .labelNames("result")
          .withoutExemplars()
          .register();
  private static final CounterDataPoint ADVANCED = BUNDLES.labelValues("advanced");
  private static final CounterDataPoint FILLED = BUNDLES.labelValues("filled");
  private static final CounterDataPoint RESYNCED = BUNDLES.labelValues("resynced");
  private static final CounterDataPoint REPAIRED = BUNDLES.labelValues("repaired");
  static final CounterDataPoint OVERTAKEN = BUNDLES.labelValues("overtaken");
  static final CounterDataPoint REFUSED = BUNDLES.labelValues("refused");

  private static final Counter RULES =
      Counter.builder()
          .name("tern_chassis_rule_writes_total")
          .help("Rules added or deleted by committed bundles, without the version rule")
          .withoutExemplars()
          .register();

  static final Counter BARRIERS =
      Counter.builder()
          .name("tern_chassis_barriers_total")
          .help("Bundles that took two round trips, since the switch might have rejected a rule")
          .withoutExemplars()
          .register();

  static final Counter NUDGES =
      Counter.builder()
          .name("tern_chassis_nudges_total")
          .help("Echo requests sent because a switch's answer was late, as after a lost packet")
          .withoutExemplars()
          .register();

  static final Counter CLEAN_AUDITS =
      Counter.builder()
          .name("tern_chassis_clean_audits_total")
          .help("Audits that found a switch's table as it should be")
          .withoutExemplars()
          .register();

  static final Counter WRONG_SUMS =
      Counter.builder()
          .name("tern_chassis_wrong_sums_total")
          .help("Tables that nobody had watched, whose rules did not add up to their version")
          .withoutExemplars()
          .register();

  private SessionMetrics() {}

  static void committed(Job job, int rules) {
    if (job instanceof Job.Resync resync) {
      (resync.repairs() ? REPAIRED : resync.from() == null ? FILLED : RESYNCED).inc();
    } else {
      ADVANCED.inc();
    }
    RULES.inc(rules);
  }
}
