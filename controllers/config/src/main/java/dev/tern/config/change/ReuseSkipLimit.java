package dev.tern.config.change;

import dev.tern.config.command.Levels;
import dev.tern.config.numbers.ReleasedOfports;
import dev.tern.node.Feature;

/**
 * How many resting numbers one change may still pass over. Resting only spares a change the wait
 * for a switch, so it must not make a switch run out. Below feature level 4 it could.
 */
final class ReuseSkipLimit {
  private static final int NUMBERS = 16;

  private final boolean renews;
  private int left;

  ReuseSkipLimit(Levels levels) {
    renews = levels.has(Feature.RENEWED_SKIP_LIMIT);
    left = levels.has(Feature.SKIP_LIMIT) ? NUMBERS : Integer.MAX_VALUE;
  }

  /**
   * From feature level 6 each choice of an ofport has the whole allowance. A change that moved many
   * ports used it up, and was then refused for as long as others kept releasing numbers.
   */
  void renew() {
    left = renews ? NUMBERS : left;
  }

  boolean passesOver(ReleasedOfports released, long slot, int taker) {
    boolean passes = left > 0 && released.resting(slot, taker);
    left -= passes ? 1 : 0;
    return passes;
  }
}
