package dev.tern.stream;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Whether a sender would load again from further back, for a receiver that stands before the group
 * at which it began. That holds up its other receivers for a moment. So it is offered only to those
 * that were waiting when it started, and only once for each.
 */
final class RewindPolicy {
  /** A receiver that first asks later than this has been away, and its twins do its work. */
  private static final long OFFERED_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The groups at which receivers stood when the load that is under way was begun for them. */
  private long[] askedFor = {};

  /** The oldest group that the sources had for that load, if they said so. */
  private long reach;

  private long began;
  private long outOfReach;
  private long offeredUntilNanos;

  void rewinding(LongStream awaited) {
    askedFor = awaited.toArray();
  }

  void sourcesReach(long group) {
    reach = group == Message.ANY_GROUP ? 0 : group;
  }

  void started(long group, long nowNanos) {
    if (askedFor.length == 0) {
      offeredUntilNanos = nowNanos + OFFERED_NANOS;
      outOfReach = -1;
    }
    began = group;
    outOfReach = LongStream.of(askedFor).filter(at -> at < group).reduce(outOfReach, Math::max);
    outOfReach = Math.max(outOfReach, reach - 1);
    askedFor = new long[0];
  }

  boolean offeredTo(long group, long nowNanos) {
    return group < began && group > outOfReach && nowNanos - offeredUntilNanos < 0;
  }
}
