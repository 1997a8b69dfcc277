package dev.tern.chassis.drive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.chassis.session.Session;
import dev.tern.node.CertificateExpiries;
import dev.tern.node.Loop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps one switch dialed, and knows why it is not connected. */
final class Dialer {
  private static final long FIRST_REDIAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long LAST_REDIAL_NANOS = MILLISECONDS.toNanos(800);
  private static final String CONNECTING = "connecting";

  /**
   * A redial that has taken so many sweeps counts as failed while it goes on, in time for a
   * failover. A first dial is one of thousands on a cold process, and gets all its time.
   */
  private static final int HUNG_SWEEPS = 4;

  private final SwitchControl control;
  private @Nullable Session session;
  private @Nullable Session earlier;
  private Loop.@Nullable Handle redial;
  private long redialNanos = FIRST_REDIAL_NANOS;
  private String disconnection = CONNECTING;
  private boolean displaced;
  private boolean failed;

  /** Counts down while a redial is unanswered. */
  private int sweepsLeft;

  Dialer(SwitchControl control) {
    this.control = control;
  }

  boolean active() {
    return session != null || redial != null;
  }

  /** Does nothing if it is at it already. */
  void dial() {
    if (!active()) {
      session = control.driver.sessions.open(control.record, control);
      if (earlier != null) {
        session.succeed(earlier);
        sweepsLeft = HUNG_SWEEPS;
      }
      earlier = null;
    }
  }

  Session connected() {
    displaced = false;
    failed = false;
    sweepsLeft = 0;
    return Objects.requireNonNull(session);
  }

  void displaced() {
    displaced = true;
  }

  /** The connection has seen a job through. */
  void worked() {
    redialNanos = FIRST_REDIAL_NANOS;
  }

  /**
   * @param unanswered whether the dial was in vain, or the switch had stopped answering
   */
  void redial(String reason, boolean unanswered) {
    failed = unanswered;
    earlier = session;
    session = null;
    sweepsLeft = 0;
    disconnection = reason;
    // The key spreads the dials of switches that failed together.
    redial =
        control.driver.loop.schedule(
            redialNanos + redialNanos * (control.key % 61) / 256,
            () -> {
              redial = null;
              dial();
            });
    redialNanos = Math.min(2 * redialNanos, LAST_REDIAL_NANOS);
  }

  void sweep() {
    if (session != null) {
      session.sweep();
    }
    if (sweepsLeft > 0 && --sweepsLeft == 0 && !failed) {
      failed = true;
      control.stir();
    }
  }

  void hangUp() {
    if (session != null) {
      session.close();
    }
    if (redial != null) {
      redial.cancel();
    }
    session = null;
    redial = null;
    redialNanos = FIRST_REDIAL_NANOS;
    disconnection = CONNECTING;
    displaced = false;
    failed = false;
    sweepsLeft = 0;
    CertificateExpiries.forget("switch " + control.record.name());
  }

  /** Whether the last connection ended for want of an answer, or never came about. */
  boolean failed() {
    return failed;
  }

  String disconnection() {
    return disconnection;
  }

  /** Whether another datapath has answered at the address since the switch last did. */
  boolean foundAnother() {
    return displaced;
  }
}
