package dev.tern.chassis.drive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.chassis.session.Version;
import dev.tern.confirm.log.Chains;
import dev.tern.confirm.report.HistoryStamp;
import org.jspecify.annotations.Nullable;

/**
 * Whether a switch's table comes from the history that this replica follows. If the log has gone
 * back and grown again, a table of the lost history looks merely old, and writing to it would wipe
 * out both the lost changes and the evidence. So the input controllers must first clear a version
 * that this replica did not compute.
 */
final class HistoryCheck {
  private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(1000);

  private boolean cleared;
  private @Nullable HistoryStamp asked;
  private long askedAt;

  /** Whether this version may be replaced. The first call that cannot tell asks. */
  boolean clears(Version held, SwitchControl control) {
    cleared =
        cleared
            || (control.trust.writable() && control.fits())
            || (held.mark() != Chains.NO_MARK
                && held.mark() == control.driver.writer.chains().mark(held.group()));
    if (cleared || held.mark() == Chains.NO_MARK) {
      asked = null;
      return true;
    }
    var stamp = new HistoryStamp(held.cluster(), held.group(), held.mark());
    if (!stamp.equals(asked)) {
      asked = stamp;
      askedAt = control.driver.now;
      control.driver.askToClear(
          stamp,
          () -> {
            cleared |= stamp.equals(asked);
            control.stir();
          });
    }
    return false;
  }

  /** Whether the answer is so late that the twin should read the switch, and ask too. */
  boolean overdue(long now) {
    return asked != null && !cleared && now - askedAt >= OVERDUE_NANOS;
  }

  /** The switch's version is unknown, or no longer this cluster's and release's. */
  void forget() {
    asked = null;
  }
}
