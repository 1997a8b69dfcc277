package dev.tern.node;

/** A timer that sets itself again before each run. */
final class RepeatingTimer implements Loop.Handle {
  private final Loop loop;
  private final long periodNanos;
  private final Runnable task;
  private Loop.Handle next;

  RepeatingTimer(Loop loop, long periodNanos, Runnable task) {
    this.loop = loop;
    this.periodNanos = periodNanos;
    this.task = task;
    this.next = loop.schedule(periodNanos, this::fire);
  }

  private void fire() {
    next = loop.schedule(periodNanos, this::fire);
    task.run();
  }

  @Override
  public void cancel() {
    next.cancel();
  }
}
