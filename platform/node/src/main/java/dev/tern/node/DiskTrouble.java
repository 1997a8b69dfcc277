package dev.tern.node;

import io.prometheus.metrics.core.metrics.Gauge;
import org.jspecify.annotations.Nullable;

/**
 * What is wrong with a controller's disk. Its {@code /status} has this under {@link #MEMBER}.
 *
 * @param unfit whether no majority of input controllers should count on this one
 */
public record DiskTrouble(String detail, boolean unfit) {
  public static final String MEMBER = "disk";

  private static final Gauge GAUGE =
      Gauge.builder()
          .name("tern_disk_trouble")
          .help("1 while this controller's disk is nearly full, slow or failing")
          .register();

  public static void setGauge(@Nullable DiskTrouble now) {
    GAUGE.set(now == null ? 0 : 1);
  }
}
