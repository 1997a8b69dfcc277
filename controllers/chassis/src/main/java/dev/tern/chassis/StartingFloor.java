package dev.tern.chassis;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The group that a node must reach after a load, before it writes: the leader's commit point then.
 * The layers above may still be replaying, and a table that was put back by hand does not show what
 * its switch has held.
 */
final class StartingFloor {
  /** Longer than an election after a restart. Without a leader, tables must still be repaired. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(5);

  private static final long UNKNOWN = -1;

  private final long loadedAt;
  private long floor = UNKNOWN;

  StartingFloor(CommitPoints commitPoints, long now) {
    loadedAt = now;
    commitPoints.ask(group -> floor = group);
  }

  boolean reached(long group, long now) {
    return floor == UNKNOWN ? now - loadedAt > PATIENCE_NANOS : group >= floor;
  }
}
