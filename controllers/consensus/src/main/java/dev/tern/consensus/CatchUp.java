package dev.tern.consensus;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out when a member has drawn level with the leader, on the loop. One read barrier does not
 * show it: while a long replay reaches that barrier, the log grows, and clients' changes would wait
 * behind the new entries. So barriers follow each other until one passes quickly.
 *
 * <p>A member loses that standing when it was paused, or trails the leader for a second. Clients
 * are then better served by a refusal, which sends them to another.
 */
final class CatchUp {
  /** What counts as quick grows by this fraction of the time spent, so a slow member joins too. */
  private static final int LENIENCE = 32;

  private static final long LONGEST_PAUSE_NANOS = 2_000_000_000L;
  static final long LONGEST_LAG_NANOS = 1_000_000_000L;

  private final Supplier<CompletableFuture<Void>> barriers;
  private final LongSupplier clockNanos;
  private final long quickNanos;

  /** How long the latest barrier took. */
  private @Nullable CompletableFuture<Long> round;

  private long beganNanos;
  private boolean level;
  private long tickedNanos;

  /** An entry that the leader had applied by some time, and this member has not; or 0. */
  private long awaitedIndex;

  private long awaitedSinceNanos;

  CatchUp(Supplier<CompletableFuture<Void>> barriers, LongSupplier clockNanos, long quickNanos) {
    this.barriers = barriers;
    this.clockNanos = clockNanos;
    this.quickNanos = quickNanos;
  }

  /** The leader announces an entry as it turns to it, so it has applied all those before. */
  void announced(long index) {
    // A new history may be shorter.
    if (awaitedIndex == 0 || index <= awaitedIndex) {
      awaitedIndex = index - 1;
      awaitedSinceNanos = clockNanos.getAsLong();
    }
  }

  void tick(long appliedIndex) {
    long now = clockNanos.getAsLong();
    if (appliedIndex >= awaitedIndex) {
      awaitedIndex = 0;
    }
    if (now - tickedNanos > LONGEST_PAUSE_NANOS
        || (awaitedIndex != 0 && now - awaitedSinceNanos > LONGEST_LAG_NANOS)) {
      fellBehind();
    }
    tickedNanos = now;
  }

  void fellBehind() {
    if (level) {
      level = false;
      round = null;
    }
  }

  /** Asks nothing. */
  boolean wasLevel() {
    return level;
  }

  /** Call again and again while there is a leader. */
  boolean level() {
    long now = clockNanos.getAsLong();
    if (round == null) {
      beganNanos = now;
    } else if (level || !round.isDone()) {
      return level;
    } else if (!round.isCompletedExceptionally()) {
      level = round.join() <= quickNanos + (now - beganNanos) / LENIENCE;
    }
    if (!level) {
      round = barriers.get().thenApply(_ -> clockNanos.getAsLong() - now);
    }
    return level;
  }
}
