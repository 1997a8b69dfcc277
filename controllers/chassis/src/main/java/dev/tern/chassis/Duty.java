package dev.tern.chassis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.BooleanSupplier;

/**
 * Whether this replica drives one switch. Either replica drives any switch that its twin does not
 * serve. When both serve it, the one with the {@link Lead} keeps it. Two drivers at once cost
 * refused bundles and nothing else.
 */
final class Duty {
  /** The leading replica has this long to connect and claim a switch. */
  private static final long HEAD_START_NANOS = MILLISECONDS.toNanos(40);

  /** It must be able for this long before it takes a switch back from a good twin. */
  private static final long HAND_BACK_NANOS = SECONDS.toNanos(1);

  private boolean driving;
  private boolean standsBy;
  private boolean wasAble;
  private long ableSince;

  boolean driving() {
    return driving;
  }

  /** Whether nothing here will change until the twin does. */
  boolean standsBy() {
    return standsBy;
  }

  /**
   * Decides again, about once a tick.
   *
   * @param able whether this replica has all that it needs to move the switch forward
   * @param handBack asked last, whether the switch may change hands now for no pressing reason
   */
  void review(int switchKey, boolean able, Twin twin, long now, BooleanSupplier handBack) {
    ableSince = able && wasAble ? ableSince : now;
    wasAble = able;
    boolean twinServes = twin.claim(switchKey) != Cover.NONE;
    standsBy = twinServes && !twin.follows();
    if (!twinServes) {
      driving |= twin.follows() || now - ableSince >= HEAD_START_NANOS;
    } else if (standsBy || !able) {
      driving = false;
    } else if (!driving) {
      driving = !twin.fit() || (now - ableSince >= HAND_BACK_NANOS && handBack.getAsBoolean());
    }
  }
}
