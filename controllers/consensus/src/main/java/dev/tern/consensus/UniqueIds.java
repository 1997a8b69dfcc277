package dev.tern.consensus;

import java.security.SecureRandom;

/** Ids for clusters and processes, which must never repeat. */
public final class UniqueIds {
  private static final SecureRandom RANDOM = new SecureRandom();

  private UniqueIds() {}

  /** Returns a positive number. */
  public static long next() {
    return RANDOM.nextLong(1, Long.MAX_VALUE);
  }
}
