package dev.tern.chassis;

import java.util.function.BooleanSupplier;

/**
 * Whether this replica drives one switch. Either replica drives any switch that its twin does not
 * serve. When both serve it the second yields, so to get a switch back the first just starts again.
 * Two drivers at once cost refused bundles and nothing else.
 */
final class Duty {
  /** The second replica gives a fit first one this long to connect and claim a switch. */
  private static final int HEAD_START_TICKS = 4;

  /** The first replica must be well for this long before it takes a switch back. */
  private static final int HAND_BACK_TICKS = 100;

  private final boolean first;
  private boolean driving;
  private boolean twinServes;
  private int wellTicks;

  Duty(boolean first) {
    this.first = first;
  }

  boolean driving() {
    return driving;
  }

  /** Whether nothing here will change until the twin does. */
  boolean standsBy() {
    return !first && twinServes;
  }

  /**
   * Decides again, about once a tick.
   *
   * @param able whether this replica has all that it needs to move the switch forward
   * @param handBack asked last, whether the switch may change hands now
   */
  void review(int switchKey, boolean able, Twin twin, BooleanSupplier handBack) {
    boolean well = able && (!first || twin.findsUsFit());
    wellTicks = well ? Math.min(wellTicks + 1, HAND_BACK_TICKS) : 0;
    twinServes = twin.serves(switchKey);
    if (!twinServes) {
      driving = first || !twin.fit() || driving || wellTicks >= HEAD_START_TICKS;
    } else if (!first || !well) {
      driving = false;
    } else if (!driving && wellTicks == HAND_BACK_TICKS) {
      driving = handBack.getAsBoolean();
    }
  }
}
