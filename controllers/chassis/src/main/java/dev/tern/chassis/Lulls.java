package dev.tern.chassis;

/**
 * When a node stops taking groups, to get a moment at which no part is held and its feeds stand
 * together. As a rule one comes by itself, so it waits first. Each lull that was too short doubles
 * the next.
 */
final class Lulls {
  private static final int WAITING_TICKS = 50;
  private static final int LEAST_TICKS = 2;
  private static final int MOST_TICKS = 256;

  private int ticks;
  private int length = LEAST_TICKS;
  private long headAtStart;

  boolean now() {
    return ticks >= WAITING_TICKS;
  }

  /** The moment has come, or is no longer needed. */
  void forget() {
    ticks = 0;
    length = LEAST_TICKS;
  }

  /** Counts a tick without such a moment. No lull is held for a feed that is far behind. */
  void tick(long servingHead, long slowestHead) {
    if (ticks++ == 0) {
      headAtStart = servingHead;
    } else if (ticks == WAITING_TICKS && slowestHead < headAtStart) {
      ticks = 0;
    } else if (ticks == WAITING_TICKS + length) {
      ticks = 0;
      length = Math.min(2 * length, MOST_TICKS);
    }
  }
}
