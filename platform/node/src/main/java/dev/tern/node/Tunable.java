package dev.tern.node;

import java.util.Arrays;
import java.util.Locale;

/**
 * Every name that a cluster file's {@link Tuning} may hold, with its default and range.
 * docs/tuning.md says what each means, and a test keeps that page in step.
 */
public enum Tunable {
  HTTP_THREADS(Math.clamp(cores() / 4, 1, 4), 1, 256),
  HTTP_CONNECTIONS(16_384, 1, 1 << 20),
  HTTP_IDLE_SECONDS(120, 1, 86_400),
  TENANT_RATE(200, 1, 1_000_000_000),
  TENANT_BURST(1000, 1, 1_000_000_000),
  TENANT_OPEN_REQUESTS(512, 1, 1 << 20),
  LOG_WAIT_MS(500, 1, 8000),
  BACKLOG_FLOOR(128, 1, 1_000_000_000),
  GROUP_HISTORY_BYTES((forFewSwitches() ? 16 : 128) << 20, 1024, 1L << 36),
  AUDIT_DAYS(90, 1, 36_500),
  AUDIT_BYTES(16L << 30, 1 << 16, 1L << 50),
  PAST_HOURS(24, 1, 876_000),
  PAST_BYTES(16L << 30, 1 << 16, 1L << 50),
  ROLLOUT_SETTLE_SECONDS(10, 1, 604_800),

  ELECTION_TIMEOUT_MS(100, 50, 3000),
  MAX_PENDING_CHANGES(12_288, 1, 1 << 20),
  MAX_GROUP_CHANGES(4096, 1, 1 << 20),
  GROUPS_IN_FLIGHT(2, 1, 256),
  MIN_GROUP_INTERVAL_US(0, 0, 1_000_000),
  SNAPSHOT_AFTER_BYTES(2 << 20, 1024, Integer.MAX_VALUE),
  LOG_SEGMENT_BYTES(8 << 20, 1024, 256 << 20),

  STREAM_HISTORY_KB((forFewSwitches() ? 4 : 32) << 10, 1, 1 << 26),
  STREAM_HISTORY_MIN_MS(10_000, 0, 3_600_000),
  STREAM_QUEUE_KB(64 << 10, 1, 1 << 26),

  CHASSIS_DRIVERS(Math.min(Math.ceilDiv(cores(), 2), 4), 1, 256),
  CHASSIS_TAKEOVER_MS(70, 20, 10_000),
  CHASSIS_BUNDLES(32, 1, 1 << 20),
  CHASSIS_RESYNCS(16, 1, 1 << 20),
  CHASSIS_SUMMED_RULES(16_384, 1, 1 << 30),
  CHASSIS_RESYNC_BYTES(16 << 20, 1024, 1L << 40),
  CHASSIS_AUDIT_PERIOD_MS(10_000, 1, 86_400_000),
  CHASSIS_AUDIT_RULES_PER_SECOND(5000, 0, 1_000_000_000),
  CHASSIS_GATHER_US(500, 0, 1_000_000),
  CHASSIS_REPORT_US(1000, 0, 1_000_000);

  final long byDefault;
  final long least;
  final long most;

  Tunable(long byDefault, long least, long most) {
    this.byDefault = byDefault;
    this.least = least;
    this.most = most;
  }

  /** Whether this process runs with {@code jvm/few-switches.options}. */
  public static boolean forFewSwitches() {
    return Boolean.getBoolean("tern.few.switches");
  }

  private static int cores() {
    return Runtime.getRuntime().availableProcessors();
  }

  static Tunable named(String name) {
    for (Tunable tunable : values()) {
      if (tunable.toString().equals(name)) {
        return tunable;
      }
    }
    throw new IllegalArgumentException(
        "tuning has no "
            + Suggestions.quote(name)
            + Suggestions.choices(name, Arrays.stream(values()).map(Tunable::toString).toList()));
  }

  /** Its name in the cluster file. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
