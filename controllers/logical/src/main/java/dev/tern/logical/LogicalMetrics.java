package dev.tern.logical;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;

/** What a logical controller exports. Counters are summed over the replicas that it runs. */
final class LogicalMetrics {
  static final Counter RECORDS_IN = counter("records_in", "Configuration records compiled");
  static final Counter RECORDS_OUT = counter("records_out", "Records made for chassis shards");
  static final Counter CATCH_UPS =
      counter(
          "catch_ups",
          "Times that a whole tenant was built for nodes that its span had just reached");
  static final Counter BULK_BUILDS =
      counter("bulk_builds", "Times that a group's large parts were built for the bulk lane");
  static final Counter SNAPSHOTS =
      counter("snapshots", "Snapshots begun, each for one chassis node or several");

  static final Histogram COMPILE_SECONDS =
      Histogram.builder()
          .name("tern_logical_compile_seconds")
          .help("Time to decode and compile one group, without its large parts")
          .classicOnly()
          .classicExponentialUpperBounds(10e-6, 2, 16)
          .withoutExemplars()
          .register();

  static final Gauge GROUP = gauge("group", "The last group compiled; 0 while loading");
  static final Gauge TENANTS = gauge("tenants", "Tenants held");

  private LogicalMetrics() {}

  private static Counter counter(String name, String help) {
    return Counter.builder().name("tern_logical_" + name).help(help).withoutExemplars().register();
  }

  private static Gauge gauge(String name, String help) {
    return Gauge.builder()
        .name("tern_logical_" + name)
        .help(help)
        .labelNames("shard")
        .withoutExemplars()
        .register();
  }
}
