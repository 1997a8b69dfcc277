package dev.tern.chassis.drive;

import dev.tern.chassis.session.Job;
import dev.tern.chassis.session.Session;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.LaggingSwitch.Contact;

/** What it means that one switch has not answered this replica for a while. */
record Silence(SwitchControl control) {
  /** A chunk of a bundle or dump may take this long on a slow line, with no answer in between. */
  private static final int STREAMING_TICKS = 25;

  static final int SUSPECT_TICKS = 15;

  private static final int MOST_SILENT_TICKS = 80;

  private static final int HUNG_TICKS = 120;

  /** Whether an answer is so late that the twin should see if it does better. */
  boolean stalled() {
    Session session = control.session;
    return session != null && session.quietTicks() >= stallTicks(session);
  }

  private int stallTicks(Session open) {
    return Math.max(control.driver.pace.stallTicks(), open.streaming() ? STREAMING_TICKS : 0);
  }

  /** Whether it is so late, for this switch and this load, that operators should hear of it. */
  boolean silent() {
    Session session = control.session;
    if (session == null || !stalled()) {
      return false;
    }
    long usual =
        3L * session.lateTicks()
            + 8 * control.driver.allowance.usualNanos() / ChassisTimings.TICK_NANOS;
    return session.quietTicks() >= stallTicks(session) + 3 + Math.min(usual, MOST_SILENT_TICKS);
  }

  /** Whether it has been silent for longer than any load explains. */
  boolean hung() {
    Session session = control.session;
    return session != null && session.quietTicks() >= HUNG_TICKS;
  }

  /** Whether this replica can reach it. */
  Contact contact() {
    Session session = control.session;
    if (session != null && !silent()) {
      return Contact.REACHED;
    }
    if (session != null && !outOfReach(session)) {
      return Contact.LATE;
    }
    if (session == null && !control.dialer.failed()) {
      return Contact.UNSURE;
    }
    TwinWord twin = control.partition.twin;
    if (twin.absent() || twin.head() < control.addressedAt) {
      return Contact.LOST;
    }
    LaggingSwitch twins = control.duty.twinsEntry();
    if (twins == null
        || twins.contact() == Contact.REACHED
        || control.duty.twinsCover(twin).serves()) {
      return Contact.BY_TWIN;
    }
    return switch (twins.contact()) {
      case LATE -> Contact.BY_TWIN;
      case LOST, LOST_BY_BOTH -> Contact.LOST_BY_BOTH;
      default -> Contact.LOST;
    };
  }

  /** A switch is also silent while it gathers a dump, or commits a large bundle. */
  boolean outOfReach(Session open) {
    int rules = open.streaming() ? Math.max(control.table.rules, control.backlog.rules()) : 0;
    long ticks = Math.max(open.quietTicks(), open.quietNanos() / ChassisTimings.TICK_NANOS);
    return ticks >= HUNG_TICKS + rules / Job.RULES_PER_TICK;
  }
}
