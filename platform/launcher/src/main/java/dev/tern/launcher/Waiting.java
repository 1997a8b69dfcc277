package dev.tern.launcher;

import dev.tern.node.Pause;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for other processes. An interrupt ends a wait with an exception. */
public final class Waiting {
  private static final long LONGEST_GAP_MILLIS = 50;

  private Waiting() {}

  /** Polls until the condition holds, and says whether it did within the limit. */
  public static boolean until(Duration limit, BooleanSupplier condition) {
    long deadline = System.nanoTime() + limit.toNanos();
    for (long gap = 1; !condition.getAsBoolean(); gap = Math.min(2 * gap, LONGEST_GAP_MILLIS)) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      Pause.sleep(Duration.ofMillis(gap));
    }
    return true;
  }
}
