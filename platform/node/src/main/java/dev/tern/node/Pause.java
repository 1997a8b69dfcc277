package dev.tern.node;

import java.time.Duration;
import java.util.concurrent.CancellationException;

/** Sleeps on a thread for which an interrupt means stop. Never call it on a {@link Loop}. */
public final class Pause {
  private Pause() {}

  public static void sleep(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }
}
