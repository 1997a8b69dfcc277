package dev.tern.consensus;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * When to take the next snapshot: often enough that a restart has little to replay, and seldom
 * enough that it takes a small share of one core. Any thread may call it.
 */
final class SnapshotSchedule {
  /** About what an entry takes on disk beyond its content. */
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  /** An entry that is slower to apply than this counts as longer: a restart pays in time. */
  private static final long NANOS_PER_BYTE = 500;

  /** The pause after a snapshot, in multiples of the processor time that it took. */
  private static final int REST_PER_WORK = 10;

  /** A member that has just started is busy catching up and compiling. */
  private static final long REST_AFTER_LOAD_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** How many snapshots' worth of log may pile up for the sake of one follower. */
  private static final int MOST_POSTPONED = 64;

  private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final long leastBytes;
  private final RandomGenerator random;
  private long dueBytes;
  private long logBytes;
  private long restUntilNanos;
  private long beganNanos;
  private boolean underWay;
  private boolean hurried;

  SnapshotSchedule(long leastBytes, RandomGenerator random, long nowNanos) {
    this.leastBytes = leastBytes;
    this.random = random;
    plan(0, nowNanos);
  }

  synchronized void applied(int entryBytes, long nanos) {
    logBytes += Math.max(entryBytes + ENTRY_OVERHEAD_BYTES, nanos / NANOS_PER_BYTE);
    if (hurried) {
      hurried = false;
      logBytes += dueBytes * MOST_POSTPONED;
    }
  }

  /** The next entry makes a snapshot due. JRaft takes none without a new entry. */
  synchronized void hurry() {
    hurried = true;
  }

  /**
   * Whether to begin a snapshot now. If so, {@link #ended} must follow.
   *
   * @param logNeeded whether a follower needs entries that the snapshot would drop
   */
  synchronized boolean begin(long nowNanos, boolean logNeeded) {
    return begin(nowNanos, dueBytes * (logNeeded ? MOST_POSTPONED : 1));
  }

  /** The same, when a member is about to be sent a snapshot, and would replay all that is newer. */
  synchronized boolean beginForOffer(long nowNanos) {
    return begin(nowNanos, dueBytes / 4);
  }

  /** Whether an offer should wait for the snapshot that is being written. */
  synchronized boolean nearlyWritten(long nowNanos) {
    return underWay && nowNanos - beganNanos < LONGEST_WAIT_NANOS;
  }

  private boolean begin(long nowNanos, long leastLogBytes) {
    if (underWay || nowNanos - restUntilNanos < 0 || logBytes < leastLogBytes) {
      return false;
    }
    beganNanos = nowNanos;
    logBytes = 0;
    underWay = true;
    return true;
  }

  /** The size leaves out the parts, which are written only once. */
  synchronized void written(long bytes, long workNanos, long nowNanos) {
    plan(bytes, nowNanos + workNanos * REST_PER_WORK);
  }

  synchronized void ended() {
    underWay = false;
  }

  synchronized void loaded(long bytes, long nowNanos) {
    logBytes = 0;
    plan(bytes, nowNanos + REST_AFTER_LOAD_NANOS);
  }

  /** A large state waits for more log, and members drift apart so that they take turns. */
  private void plan(long snapshotBytes, long restUntilNanos) {
    long bytes = Math.max(leastBytes, snapshotBytes / 20);
    dueBytes = random.nextLong(bytes * 3 / 4, bytes * 5 / 4);
    this.restUntilNanos = restUntilNanos;
  }
}
