package dev.tern.chassis;

import dev.tern.confirm.uplink.InputLinks;
import dev.tern.node.Loop;
import java.util.concurrent.TimeUnit;

/**
 * Times a node's reports to the input controllers: at once after a quiet spell, and then no faster
 * than the pace. A report that described many lagging switches earns a longer pause, so that
 * reporting an overload does not deepen it. The usual pause holds back no report that ends a named
 * wait, since those are few.
 */
final class ReportPacer {
  private static final long NANOS_PER_LAGGING_SWITCH = 100_000;
  private static final long LONGEST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A standby only repeats its twin, so it is heard this seldom. */
  private static final int TICKS_PER_STANDBY_REPORT = 5;

  /** A node with nothing going on only shows that it is alive. */
  private static final int TICKS_PER_QUIET_REPORT = 10;

  private static final int REPEATING_TICKS = 2;

  private final Loop loop;
  private final InputLinks inputs;
  private final long pauseNanos;
  private long nextAt;
  private boolean earnedPause;
  private int laggingChanges;
  private boolean scheduled;
  private boolean standbysDue;
  private long ticks;
  private long stirredAt;

  ReportPacer(Loop loop, InputLinks inputs, long pauseNanos) {
    this.loop = loop;
    this.inputs = inputs;
    this.pauseNanos = pauseNanos;
    this.nextAt = loop.nanoTime();
  }

  void laggingChanged(int switchKey) {
    laggingChanges++;
    inputs.changed(switchKey);
  }

  /**
   * Repeats the last news for a moment, as TCP notices a lost packet quickly only if another
   * follows.
   */
  void tick(boolean quiet) {
    ticks++;
    stirredAt = quiet && laggingChanges == 0 ? stirredAt : ticks;
    if (ticks - stirredAt <= REPEATING_TICKS || ticks % TICKS_PER_QUIET_REPORT == 0) {
      standbysDue |= ticks % TICKS_PER_STANDBY_REPORT == 0;
      sendSoon();
    }
  }

  void sendAllSoon() {
    standbysDue = true;
    sendSoon();
  }

  void sendSoon() {
    long wait = nextAt - loop.nanoTime();
    if (!scheduled && wait <= 0) {
      send();
      return;
    }
    if (!earnedPause && laggingChanges == 0) {
      inputs.reportNamed();
    }
    if (!scheduled) {
      scheduled = true;
      loop.schedule(wait, this::send);
    }
  }

  private void send() {
    scheduled = false;
    boolean sent = inputs.report(standbysDue);
    standbysDue = false;
    if (!sent) {
      return;
    }
    long earned = Math.min(laggingChanges * NANOS_PER_LAGGING_SWITCH, LONGEST_PAUSE_NANOS);
    nextAt = loop.nanoTime() + pauseNanos + earned;
    earnedPause = earned > pauseNanos;
    laggingChanges = 0;
  }
}
