package dev.tern.chassis;

import dev.tern.confirm.InputLinks;
import dev.tern.node.Loop;
import java.util.concurrent.TimeUnit;

/**
 * Times a replica's reports to the input controllers: at once after a quiet spell, and then no
 * faster than the pace. A report that described many lagging switches earns a longer pause, so that
 * reporting an overload does not deepen it.
 */
final class Reports {
  private static final long NANOS_PER_LAGGING_SWITCH = 100_000;
  private static final long LONGEST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Loop loop;
  private final InputLinks inputs;
  private final long pauseNanos;
  private long nextAt;
  private int laggingChanges;
  private boolean scheduled;

  Reports(Loop loop, InputLinks inputs, long pauseNanos) {
    this.loop = loop;
    this.inputs = inputs;
    this.pauseNanos = pauseNanos;
    this.nextAt = loop.nanoTime();
  }

  void laggingChanged(int switchKey) {
    laggingChanges++;
    inputs.changed(switchKey);
  }

  void sendSoon() {
    if (scheduled) {
      return;
    }
    long wait = nextAt - loop.nanoTime();
    if (wait <= 0) {
      send();
    } else {
      scheduled = true;
      loop.schedule(wait, this::send);
    }
  }

  private void send() {
    scheduled = false;
    inputs.report();
    long earned = Math.min(laggingChanges * NANOS_PER_LAGGING_SWITCH, LONGEST_PAUSE_NANOS);
    nextAt = loop.nanoTime() + pauseNanos + earned;
    laggingChanges = 0;
  }
}
