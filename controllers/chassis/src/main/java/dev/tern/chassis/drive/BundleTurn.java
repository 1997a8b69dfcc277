package dev.tern.chassis.drive;

import dev.tern.chassis.session.Job;
import dev.tern.chassis.table.Update;
import org.jspecify.annotations.Nullable;

/** One switch's wait for a place in a {@link BundleWindow}, while its updates go on merging. */
final class BundleTurn implements BundleWindow.Holder {
  private static final long SLACK_NANOS_PER_SWITCH = 40_000;
  private static final long MOST_SLACK_NANOS = 12_000_000;
  private static final int RULES_PER_SLACK = 100;

  private final Driver driver;
  private final Runnable start;

  private boolean owing;
  private long dueAt;
  private BundleWindow.@Nullable Ticket ticket;
  private BundleWindow.@Nullable Place place;
  private boolean bulky;
  private long joinedAt;
  private long admittedAt;
  private long fastestNanos;
  private long usualNanos;

  /** Runs {@code start} when the bundle may go. */
  BundleTurn(Driver driver, Runnable start) {
    this.driver = driver;
    this.start = start;
  }

  /** The switch has one more update for its next bundle, behind the first that it lacks. */
  void owe(Update update, Update first) {
    // A tenant's later change is no reason to hurry its own large one.
    long slack = Math.max(slack(update), update.tenant() == first.tenant() ? slack(first) : 0);
    if (!owing || driver.now + slack - dueAt < 0) {
      dueAt = driver.now + slack;
    }
    owing = true;
  }

  /**
   * For how long later updates may pass this one. It grows with the work, so a narrow change passes
   * a wide one, which is only done with its last switch anyway.
   */
  private static long slack(Update update) {
    return Math.min(update.width() * SLACK_NANOS_PER_SWITCH, MOST_SLACK_NANOS)
        * (1 + update.size() / RULES_PER_SLACK);
  }

  /** Stands in line, or moves up in it, for a bundle of so many rules. */
  void join(int rules) {
    boolean large = rules > Job.Advance.BULKY_RULES;
    dueAt = owing ? dueAt : driver.now;
    owing = true;
    if (place != null || (ticket != null && ticket.dueAt() == dueAt && large == bulky)) {
      return;
    } else if (ticket == null) {
      joinedAt = driver.now;
    } else {
      ticket.cancel();
    }
    bulky = large;
    ticket = driver.window(large).join(this, dueAt);
  }

  @Override
  public long distanceNanos() {
    return straggles() ? usualNanos : fastestNanos;
  }

  /** Whether its small bundles have lately taken far longer than other switches'. */
  boolean straggles() {
    return driver.window(false).straggles(usualNanos);
  }

  @Override
  public void admitted(BundleWindow.Place taken) {
    ticket = null;
    place = taken;
    admittedAt = driver.loop.nanoTime();
    if (bulky) {
      driver.sessions.inBulk(() -> startIfHolding(taken));
    } else {
      startIfHolding(taken);
    }
  }

  private void startIfHolding(BundleWindow.Place taken) {
    if (taken.equals(place)) {
      owing = false;
      start.run();
    }
  }

  /** The bundle has been committed. Returns how long that took, with the wait in line. */
  long committed() {
    long now = driver.loop.nanoTime();
    fastestNanos = fastestNanos == 0 ? now - admittedAt : Math.min(fastestNanos, now - admittedAt);
    if (!bulky) {
      usualNanos += (now - admittedAt - usualNanos) / 4;
      driver.window(false).took(now - admittedAt);
    }
    leave();
    return now - joinedAt;
  }

  /** Leaves the line, or gives the place back. */
  void leave() {
    if (ticket != null) {
      ticket.cancel();
      ticket = null;
    }
    if (place != null) {
      place.giveBack();
      place = null;
    }
  }

  /** Another connection may have another path. */
  void forgetDistance() {
    fastestNanos = 0;
  }
}
