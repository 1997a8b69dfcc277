package dev.tern.config;

import dev.tern.node.FeatureLevel;

/**
 * How many resting numbers one change may still pass over. Resting only spares a change the wait
 * for a switch, so it must not make a switch run out. Below feature level 4 it could.
 */
final class Courtesy {
  private static final int NUMBERS = 16;

  private int left;

  Courtesy(Levels levels) {
    left = levels.current() < FeatureLevel.HISTORY ? Integer.MAX_VALUE : NUMBERS;
  }

  boolean passesOver(ReleasedOfports released, long slot, int taker) {
    boolean passes = left > 0 && released.resting(slot, taker);
    left -= passes ? 1 : 0;
    return passes;
  }
}
