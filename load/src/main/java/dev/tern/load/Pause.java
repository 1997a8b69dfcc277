package dev.tern.load;

import java.util.concurrent.CancellationException;

/** Sleeps in the generator's background threads, where an interrupt means stop. */
final class Pause {
  private Pause() {}

  static void millis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }
}
