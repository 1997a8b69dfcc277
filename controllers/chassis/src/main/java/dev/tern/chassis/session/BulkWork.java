package dev.tern.chassis.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.node.Loop;
import java.util.ArrayDeque;

/**
 * A driver's large bundles, done in slices. Replies and small jobs get in between, so a change of
 * millions of rules does not hold up the switches that it leaves out. Yet the slices get at least
 * half of a busy loop, because every later change to those switches waits for them.
 */
final class BulkWork {
  private static final long SHORTEST_SLICE_NANOS = MILLISECONDS.toNanos(1);
  private static final long LONGEST_SLICE_NANOS = MILLISECONDS.toNanos(20);

  private final Loop loop;
  private final ArrayDeque<Runnable> pieces = new ArrayDeque<>();
  private boolean scheduled;
  private long scheduledAt;

  BulkWork(Loop loop) {
    this.loop = loop;
  }

  void addFirst(Runnable piece) {
    pieces.addFirst(piece);
    schedule();
  }

  void addLast(Runnable piece) {
    pieces.addLast(piece);
    schedule();
  }

  /** As a timer, since the loop would run a plain task before it looked at its sockets again. */
  private void schedule() {
    if (!scheduled && !pieces.isEmpty()) {
      scheduled = true;
      scheduledAt = loop.nanoTime();
      loop.schedule(0, this::runSlice);
    }
  }

  private void runSlice() {
    long began = loop.nanoTime();
    long slice = Math.clamp(began - scheduledAt, SHORTEST_SLICE_NANOS, LONGEST_SLICE_NANOS);
    do {
      pieces.remove().run();
    } while (!pieces.isEmpty() && loop.nanoTime() - began < slice);
    scheduled = false;
    schedule();
  }
}
