package dev.tern.consensus.gate;

/**
 * Raft's terms, in runs of a million. A member that votes although saved entries may be lost first
 * moves to a later run. So the next leader's entries say that the history was broken, whoever that
 * leader is, and whoever crashes meanwhile.
 */
public final class Eras {
  private static final long TERMS = 1_000_000;

  private Eras() {}

  public static long of(long term) {
    return term / TERMS;
  }

  /** The first term of the era that follows this one. */
  public static long termAfter(long era) {
    return (era + 1) * TERMS;
  }
}
