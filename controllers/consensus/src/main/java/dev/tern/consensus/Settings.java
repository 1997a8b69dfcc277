package dev.tern.consensus;

import dev.tern.consensus.jraft.RaftNodes;
import dev.tern.node.Tunable;
import dev.tern.node.Tuning;

/** The log's numbers from the cluster file. */
record Settings(
    int electionTimeoutMillis,
    int maxPendingCommands,
    int maxBatchCommands,
    int batchesInFlight,
    int slowBatchesInFlight,
    long snapshotAfterBytes,
    int segmentBytes) {
  /** How long a proposal or a read barrier may take. */
  static final long DEADLINE_NANOS = 8_000_000_000L;

  private static final int SLOW_BATCHES = 5;

  static Settings of(Tuning tuning) {
    return new Settings(
        tuning.getInt(Tunable.ELECTION_TIMEOUT_MS),
        tuning.getInt(Tunable.MAX_PENDING_CHANGES),
        tuning.getInt(Tunable.MAX_GROUP_CHANGES),
        tuning.getInt(Tunable.GROUPS_IN_FLIGHT),
        (int) tuning.getAtLeastByDefault(Tunable.GROUPS_IN_FLIGHT, SLOW_BATCHES),
        tuning.getInt(Tunable.SNAPSHOT_AFTER_BYTES),
        tuning.getInt(Tunable.LOG_SEGMENT_BYTES));
  }

  /** The period of heartbeats and of every check for lateness. */
  long tickNanos() {
    return electionTimeoutMillis * 1_000_000L / RaftNodes.TICKS_PER_ELECTION_TIMEOUT;
  }
}
