package dev.tern.input.clock;

import dev.tern.node.Loop;

/**
 * An input controller's periodic work, which all runs on one loop. Each job adds its own, as it
 * adds its routes. Any thread may call the methods.
 */
public record Duties(Loop loop) {
  /** Runs the duty again and again, with this period. It must not block. */
  public void every(long periodNanos, Runnable duty) {
    loop.execute(() -> loop.everyInStep(periodNanos, duty));
  }
}
