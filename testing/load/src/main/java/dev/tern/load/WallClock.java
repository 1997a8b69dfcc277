package dev.tern.load;

import java.time.Instant;

/** The clock that switch logs use. */
public final class WallClock {
  private WallClock() {}

  public static long micros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
  }
}
