package dev.tern.chassis;

/**
 * When a node stops taking groups, to get a moment at which no part is held and its feeds stand
 * together. That holds up all its switches, and as a rule the moment comes by itself, so it waits
 * first.
 */
final class IntakePauses {
  private static final int PATIENT_TICKS = 500;
  private static final int URGENT_TICKS = 20;
  private static final int MOST_TICKS = 300;

  private int ticksWaited;
  private int ticksLeft;
  private long headAtStart;

  boolean now() {
    return ticksLeft > 0;
  }

  /** The moment has come, or is no longer needed. */
  void forget() {
    ticksWaited = 0;
    ticksLeft = 0;
  }

  /**
   * Counts a tick without such a moment. No lull is held for a feed that is far behind.
   *
   * @param urgent whether some switches have no driver until then
   */
  void tick(boolean urgent, long servingHead, long slowestHead) {
    if (now()) {
      ticksLeft--;
    } else if (ticksWaited++ == 0) {
      headAtStart = servingHead;
    } else if (ticksWaited >= (urgent ? URGENT_TICKS : PATIENT_TICKS)) {
      ticksWaited = 0;
      ticksLeft = slowestHead < headAtStart ? 0 : MOST_TICKS;
    }
  }
}
