package dev.tern.chassis.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.node.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends an echo request to a switch whose answer is late. TCP finds a lost packet at once if
 * another follows it, and otherwise only after 200 ms. The request follows a lost bundle, and its
 * reply follows a lost answer.
 *
 * <p>Late means three times the switch's usual time, so a busy or distant one gets few echoes.
 */
final class LateAnswerProbes {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(4);
  private static final long TCP_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

  /** The waits of one connection, one at a time. */
  final class Wait {
    private final Session session;
    private long usualNanos;
    private long beganAt;
    private long patienceNanos;
    private boolean waiting;
    private boolean listed;

    Wait(Session session) {
      this.session = session;
    }

    void begin() {
      waiting = true;
      beganAt = loop.nanoTime();
      patienceNanos = firstPatience();
      if (!listed) {
        listed = true;
        if (waits.isEmpty()) {
          loop.schedule(PERIOD_NANOS, LateAnswerProbes.this::look);
        }
        waits.add(this);
      }
    }

    /**
     * One long wait, as for a lost packet or a large bundle, moves the usual time only a little.
     */
    void end() {
      waiting = false;
      usualNanos += (Math.min(loop.nanoTime() - beganAt, firstPatience()) - usualNanos) / 4;
    }

    private long firstPatience() {
      return PERIOD_NANOS + 3 * usualNanos;
    }

    /** Returns whether it needs another look. */
    private boolean nudgeIfLate(long now) {
      if (waiting && now - beganAt >= patienceNanos && session.link.writable()) {
        patienceNanos = 2 * (now - beganAt);
        SessionMetrics.NUDGES.inc();
        session.echo(0);
      }
      listed = waiting && now - beganAt < TCP_TIMEOUT_NANOS;
      return listed;
    }
  }

  private final Loop loop;
  private final List<Wait> waits = new ArrayList<>();

  LateAnswerProbes(Loop loop) {
    this.loop = loop;
  }

  private void look() {
    long now = loop.nanoTime();
    waits.removeIf(wait -> !wait.nudgeIfLate(now));
    if (!waits.isEmpty()) {
      loop.schedule(PERIOD_NANOS, this::look);
    }
  }
}
