package dev.tern.client;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * How long one call keeps trying, waits at the server included.
 *
 * @param obedient whether {@code time} starts afresh with each {@code Retry-After}. A cluster that
 *     is busy (429) is then awaited without end, and one that is unavailable (503) for a minute
 * @param watcher told of each answer that says to come back, and at least once a second in between
 */
public record Patience(Duration time, boolean obedient, Consumer<Wait> watcher) {
  /** Why a call has not ended. {@code status} is that of an answer just received, or 0. */
  public record Wait(int status, String reason, Duration soFar) {}

  /** A call ends within this time, whatever it is told. */
  public static Patience atMost(Duration time) {
    return new Patience(time, false, _ -> {});
  }
}
