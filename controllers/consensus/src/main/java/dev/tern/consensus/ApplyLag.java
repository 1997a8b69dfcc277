package dev.tern.consensus;

import java.util.ArrayDeque;

/**
 * By how long this member's applying trails the leader's. For that long its own commands look
 * unsaved after they have been committed, which says nothing of the log's speed. Used on the loop.
 */
final class ApplyLag {
  private record Announcement(long index, long nanos) {}

  private final ArrayDeque<Announcement> unapplied = new ArrayDeque<>();
  private volatile long nanos;

  /** The leader announces an entry as it turns to it, so it has applied all those before. */
  void announced(long index, long nowNanos) {
    unapplied.add(new Announcement(index - 1, nowNanos));
  }

  void tick(long appliedIndex, long nowNanos) {
    unapplied.removeIf(
        each -> each.index <= appliedIndex || nowNanos - each.nanos > CatchUp.LONGEST_LAG_NANOS);
    nanos = unapplied.isEmpty() ? 0 : nowNanos - unapplied.element().nanos;
  }

  /** At most the lag at which the member stops taking requests. For any thread. */
  long nanos() {
    return nanos;
  }
}
