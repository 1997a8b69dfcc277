package dev.tern.node;

import java.util.function.LongSupplier;

/** A timer that sets itself again before each run. */
final class RepeatingTimer implements Loop.Handle {
  private final Loop loop;
  private final LongSupplier pauseNanos;
  private final Runnable task;
  private Loop.Handle next;

  RepeatingTimer(Loop loop, LongSupplier pauseNanos, Runnable task) {
    this.loop = loop;
    this.pauseNanos = pauseNanos;
    this.task = task;
    this.next = loop.schedule(pauseNanos.getAsLong(), this::fire);
  }

  private void fire() {
    next = loop.schedule(pauseNanos.getAsLong(), this::fire);
    task.run();
  }

  @Override
  public void cancel() {
    next.cancel();
  }
}
