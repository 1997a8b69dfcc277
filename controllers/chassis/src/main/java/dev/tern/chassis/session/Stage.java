package dev.tern.chassis.session;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;

/** A timed part of a group's way through a chassis controller. */
public final class Stage {
  /** How seldom the frequent stages are timed. */
  public static final int TIMED_ONE_IN = 16;

  private static final Histogram SECONDS =
      Histogram.builder()
          .name("tern_chassis_stage_seconds")
          .help("Time in each stage; all but compute are sampled")
          .labelNames("stage")
          .classicOnly()
          .classicExponentialUpperBounds(25e-6, 2, 18)
          .withoutExemplars()
          .register();

  /** Applying one group's records. */
  public static final Stage COMPUTE = new Stage("compute");

  /** From handing updates to a driver loop until it has sent what there is room for. */
  public static final Stage DISPATCH = new Stage("dispatch");

  /** From a bundle's first byte to the barrier's reply. */
  static final Stage BARRIER = new Stage("barrier");

  /** From the commit, or from the first byte of a bundle with no barrier, to the reply. */
  static final Stage COMMIT = new Stage("commit");

  /** From computing a tenant's part of a group until a driver's last switch confirms it. */
  public static final Stage INSTALL = new Stage("install");

  private final DistributionDataPoint seconds;

  private Stage(String name) {
    seconds = SECONDS.labelValues(name);
  }

  public void observe(long nanos) {
    seconds.observe(nanos / 1e9);
  }
}
