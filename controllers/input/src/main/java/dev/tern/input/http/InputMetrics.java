package dev.tern.input.http;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import java.util.function.BooleanSupplier;

/** An input controller's metrics. They are public, so no label names a tenant or a resource. */
public final class InputMetrics {
  private static final Histogram STAGES =
      Histogram.builder()
          .name("tern_input_stage_seconds")
          .help("Time spent in each stage of a change, as this input controller sees it.")
          .labelNames("stage")
          .classicOnly()
          .classicUpperBounds(
              0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25,
              0.5, 1, 2.5, 5, 10)
          .withoutExemplars()
          .register();
  private static final Counter REFUSED =
      Counter.builder()
          .name("tern_input_throttled_total")
          .help("Requests refused with a 429, by cause.")
          .labelNames("cause")
          .withoutExemplars()
          .register();

  public static final DistributionDataPoint PARSE = STAGES.labelValues("parse");
  public static final DistributionDataPoint COMMIT = STAGES.labelValues("commit");
  public static final DistributionDataPoint APPLY = STAGES.labelValues("apply");
  public static final DistributionDataPoint INSTALL = STAGES.labelValues("install");
  static final CounterDataPoint RATE_LIMITED = REFUSED.labelValues("tenant_rate");
  public static final CounterDataPoint BACKLOGGED = REFUSED.labelValues("backlog");
  public static final CounterDataPoint TURN = REFUSED.labelValues("turn");
  public static final CounterDataPoint STALE = REFUSED.labelValues("unread");
  public static final CounterDataPoint KEPT_ANSWERS = REFUSED.labelValues("kept_answers");
  public static final Counter DEFERRED =
      Counter.builder()
          .name("tern_input_deferred_total")
          .help("Large changes that had to wait for a turn, through any input controller.")
          .withoutExemplars()
          .register();

  public static final Counter CHANGES =
      Counter.builder()
          .name("tern_input_changes_total")
          .help("Accepted changes that this input controller has applied.")
          .withoutExemplars()
          .register();
  public static final Gauge COMMITTED = gauge("committed_group", "The newest group applied here.");
  public static final Gauge INSTALLED =
      gauge("installed_group", "The newest group on every switch.");
  public static final Gauge BACKLOG = gauge("backlog", "Saved work that some chassis shard lacks.");
  public static final Gauge BACKLOG_AGE =
      gauge("backlog_age_seconds", "Age of the oldest such work.");
  public static final Gauge LIMIT =
      gauge("admission_limit", "Changes that may be in the limiting stage at once.");
  public static final Gauge LIMITED_BY =
      Gauge.builder()
          .name("tern_input_admission_stage")
          .help("1 for the stage that has the least room for changes.")
          .labelNames("stage")
          .withoutExemplars()
          .register();
  public static final Gauge LAGGING =
      gauge("lagging_switches", "Switches that are late or in trouble.");
  public static final Gauge TROUBLED_AGENTS =
      gauge("troubled_agents", "Switches whose agent is missing, or reports trouble.");
  public static final Gauge ZONES = gauge("zones", "Zones that have controllers.");
  public static final Gauge FATAL_LOSSES =
      Gauge.builder()
          .name("tern_input_fatal_losses")
          .help("Controllers, hosts or zones without one of which changes would stop now.")
          .labelNames("kind")
          .withoutExemplars()
          .register();
  public static final Gauge SWITCHES = gauge("switches", "Registered switches.");
  public static final Gauge UNSERVED =
      gauge("unserved_chassis_shards", "Chassis shards of which no loaded replica is heard.");
  public static final Gauge UNSERVED_LOGICAL =
      gauge(
          "unserved_logical_shards", "Logical shards of which no replica is heard; 1 if none is.");

  /** Asked at each scrape: a gauge that a loop sets would keep its 1 when that loop hangs. */
  public static volatile BooleanSupplier ready = () -> false;

  static {
    GaugeWithCallback.builder()
        .name("tern_input_ready")
        .help("1 if /readyz answers 200.")
        .callback(gauge -> gauge.call(ready.getAsBoolean() ? 1 : 0))
        .register();
  }

  private InputMetrics() {}

  public static void observe(DistributionDataPoint stage, long nanos) {
    stage.observe(nanos / 1e9);
  }

  private static Gauge gauge(String name, String help) {
    return Gauge.builder().name("tern_input_" + name).help(help).withoutExemplars().register();
  }
}
