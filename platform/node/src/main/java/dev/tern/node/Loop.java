package dev.tern.node;

import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * One thread that runs tasks, timers and link callbacks in turn. {@link #execute} and {@link
 * #nanoTime} may be called from any thread, the rest only from the loop. An exception that escapes
 * a task or timer is a broken invariant and stops the process.
 */
public interface Loop extends Executor {
  /** A timer or listener that can be ended. */
  interface Handle {
    void cancel();
  }

  /** A monotonic clock. */
  long nanoTime();

  /** Runs the task once, after the delay. */
  Handle schedule(long delayNanos, Runnable task);

  /** Dials once. The handler gets {@code closed} exactly once, also when the dial fails. */
  void connect(Endpoint remote, Framing framing, LinkHandler handler);

  /** Accepts links, each with a handler of its own. */
  Handle listen(Endpoint local, Framing framing, Supplier<LinkHandler> handlers);

  /** Runs the task again and again, with this pause between runs. */
  default Handle every(long periodNanos, Runnable task) {
    return new RepeatingTimer(this, () -> periodNanos, task);
  }

  /** The same at each multiple of the period, so that a loop wakes once for several such timers. */
  default Handle everyInStep(long periodNanos, Runnable task) {
    return new RepeatingTimer(
        this, () -> periodNanos - Math.floorMod(nanoTime(), periodNanos), task);
  }
}
