package dev.tern.consensus;

import dev.tern.node.Tuning;

/** The log's numbers from the cluster file; docs/storage.md describes each. */
record Settings(
    int electionTimeoutMillis,
    int maxPendingCommands,
    int maxBatchCommands,
    int batchesInFlight,
    long batchIntervalNanos,
    long snapshotAfterBytes,
    int segmentBytes) {
  /** How long a proposal or a read barrier may take. */
  static final long DEADLINE_NANOS = 8_000_000_000L;

  static Settings of(Tuning tuning) {
    return new Settings(
        within(tuning, "election_timeout_ms", 150, 50, 3000),
        within(tuning, "max_pending_changes", 4096, 1, 1 << 20),
        within(tuning, "max_group_changes", 1024, 1, 1 << 20),
        within(tuning, "groups_in_flight", 1, 1, 256),
        within(tuning, "min_group_interval_us", 0, 0, 1_000_000) * 1000L,
        within(tuning, "snapshot_after_bytes", 16 << 20, 1024, Integer.MAX_VALUE),
        within(tuning, "log_segment_bytes", 8 << 20, 1024, 256 << 20));
  }

  private static int within(Tuning tuning, String name, int byDefault, int least, int most) {
    long value = tuning.get(name, byDefault);
    if (value < least || value > most) {
      throw new IllegalArgumentException(
          "tuning.%s must be from %d to %d".formatted(name, least, most));
    }
    return (int) value;
  }

  /** The period of heartbeats and of every check for lateness. */
  long tickNanos() {
    return electionTimeoutMillis * 1_000_000L / RaftMember.TICKS_PER_ELECTION_TIMEOUT;
  }
}
