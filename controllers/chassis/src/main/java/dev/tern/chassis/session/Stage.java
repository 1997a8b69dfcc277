package dev.tern.chassis.session;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;

/** A timed part of a group's way through a chassis controller. */
public final class Stage {
  private static final Histogram SECONDS =
      Histogram.builder()
          .name("tern_chassis_stage_seconds")
          .help("Time in each stage; those of single bundles are sampled")
          .labelNames("stage")
          .classicOnly()
          .classicExponentialUpperBounds(25e-6, 2, 18)
          .withoutExemplars()
          .register();

  /** Applying one group's records. */
  public static final Stage COMPUTE = new Stage("compute");

  /** From handing jobs to a driver loop until it has sent the last of them. */
  static final Stage DISPATCH = new Stage("dispatch");

  /** From a bundle's first byte to the barrier's reply. */
  static final Stage BARRIER = new Stage("barrier");

  /** From the commit, or from the first byte of a bundle with no barrier, to the reply. */
  static final Stage COMMIT = new Stage("commit");

  /** From computing a tenant's part of a group until this replica's last switch confirms it. */
  public static final Stage INSTALL = new Stage("install");

  private final DistributionDataPoint seconds;

  private Stage(String name) {
    seconds = SECONDS.labelValues(name);
  }

  public void observe(long nanos) {
    seconds.observe(nanos / 1e9);
  }
}
