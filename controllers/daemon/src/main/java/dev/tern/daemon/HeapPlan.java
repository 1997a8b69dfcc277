package dev.tern.daemon;

import java.time.Duration;

/**
 * How large a heap should be, and when to collect its old generation. The heap has room for the
 * state to grow by half, and for the garbage of a few seconds. Sizes are in bytes.
 */
final class HeapPlan {
  /**
   * The operator's choices.
   *
   * @param leastAim the heap may stay this large, however little it holds
   * @param mostAim the heap is larger only while its contents need that
   * @param mostYoung the largest young generation
   * @param limit the heap is never larger
   */
  record Bounds(long leastAim, long mostAim, long mostYoung, long limit) {}

  private static final long LEAST_YOUNG = 6 << 20;

  /** Each young collection stops the process, so they should be too rare to set the p99. */
  private static final double SECONDS_BETWEEN_PAUSES = 3;

  private static final double SECONDS_OF_AVERAGE = 10;

  /** A start loads everything at once. */
  private static final double FIRST_BYTES_PER_SECOND = 100e6;

  /** After a collection of the old generation, the collector rests so many times as long. */
  private static final int REST_PER_COLLECTION = 4;

  private static final Duration BEFORE_SHRINKING = Duration.ofSeconds(15);

  /** Nothing else shows that a large tenant has been deleted from an idle cluster. */
  private static final Duration BEFORE_LOOKING_AGAIN = Duration.ofMinutes(5);

  private final Bounds bounds;

  /** The old generation's least size since it was last collected. */
  private long live;

  private long old;
  private long allocated;
  private double allocatedPerSecond = FIRST_BYTES_PER_SECOND;
  private Duration now = Duration.ZERO;
  private Duration collectedAt = Duration.ZERO;
  private Duration rest = Duration.ZERO;

  HeapPlan(Bounds bounds) {
    this.bounds = bounds;
  }

  /** Takes the old generation's size, and all that was allocated since the process began. */
  void observe(Duration uptime, long oldNow, long allocatedNow) {
    double kept = Math.exp(now.minus(uptime).toMillis() / 1e3 / SECONDS_OF_AVERAGE);
    allocatedPerSecond =
        kept * allocatedPerSecond + (allocatedNow - allocated) / SECONDS_OF_AVERAGE;
    allocated = allocatedNow;
    old = oldNow;
    live = Math.min(live, old);
    now = uptime;
  }

  /** A collection has run since the last observation. G1 frees most of its garbage only later. */
  void collected(Duration uptime, long oldNow) {
    rest = uptime.minus(now).multipliedBy(REST_PER_COLLECTION);
    collectedAt = uptime;
    live = oldNow;
  }

  long target() {
    return Math.clamp(Math.max(old, oldRoom()) + youngRoom(), bounds.leastAim, bounds.mostAim);
  }

  boolean isCollectionDue(long heap) {
    Duration since = now.minus(collectedAt);
    boolean nearLimit = old > (live + bounds.limit) / 2;
    boolean grown = old > Math.max(oldRoom(), bounds.leastAim - youngRoom());
    boolean cramped = heap < target() && heap - old < youngRoom() / 2;
    boolean roomy = heap > target() * 3 / 2 && since.compareTo(BEFORE_SHRINKING) > 0;
    boolean stale = since.compareTo(BEFORE_LOOKING_AGAIN) > 0;
    return nearLimit || (since.compareTo(rest) > 0 && (grown || cramped || roomy || stale));
  }

  private long oldRoom() {
    return live + Math.max(live, youngRoom()) / 2;
  }

  private long youngRoom() {
    long wanted = Math.round(SECONDS_BETWEEN_PAUSES * allocatedPerSecond);
    return Math.min(Math.max(wanted, LEAST_YOUNG), bounds.mostYoung);
  }
}
