package dev.tern.chassis.session;

import dev.tern.node.Loop;
import java.util.ArrayDeque;

/**
 * A driver's large bundles, done one piece to a turn of its loop. Replies and small jobs get in
 * between the pieces, so a change of millions of rules does not hold up the switches it leaves out.
 */
final class BulkWork {
  private final Loop loop;
  private final ArrayDeque<Runnable> pieces = new ArrayDeque<>();
  private boolean scheduled;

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
      loop.schedule(0, this::runOne);
    }
  }

  private void runOne() {
    pieces.remove().run();
    scheduled = false;
    schedule();
  }
}
