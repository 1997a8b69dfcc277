package dev.tern.daemon;

import io.prometheus.metrics.core.metrics.Gauge;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/**
 * Tells when a controller that runs with {@code few-switches.options} has more work than those
 * suit. Its busiest thread is full at one core, so half a core leaves time to act.
 */
final class Outgrowth {
  private static final int SECONDS = 30;
  private static final Duration MOST_CPU = Duration.ofSeconds(SECONDS / 2);

  private static final Gauge OUTGROWN =
      Gauge.builder()
          .name("tern_settings_outgrown")
          .help("1 while the controller has more work than its settings for few switches suit")
          .register();

  private final boolean forFewSwitches;
  private Duration cpuBefore = Duration.ZERO;

  Outgrowth(boolean forFewSwitches) {
    this.forFewSwitches = forFewSwitches;
  }

  /** Takes the seconds since the start, each in turn, and the process's CPU time by then. */
  void observe(long second, Duration cpu) {
    if (second % SECONDS != 0) {
      return;
    }
    boolean outgrown = forFewSwitches && second > 0 && cpu.minus(cpuBefore).compareTo(MOST_CPU) > 0;
    if (outgrown && !isOutgrown()) {
      LoggerFactory.getLogger(Outgrowth.class)
          .warn(
              "this controller has outgrown its settings for few switches; restart it with"
                  + " 'tern down' and 'tern up --no-small', or without few-switches.options");
    }
    OUTGROWN.set(outgrown ? 1 : 0);
    cpuBefore = cpu;
  }

  boolean isOutgrown() {
    return OUTGROWN.get() > 0;
  }
}
