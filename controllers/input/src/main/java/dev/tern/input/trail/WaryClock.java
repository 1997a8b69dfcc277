package dev.tern.input.trail;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.function.LongSupplier;

/**
 * The wall clock, for what cannot be undone. It believes a leap ahead only once that has lasted a
 * day, and its first reading is such a leap from 0. It learns only by being read.
 */
final class WaryClock {
  private static final long PROOF_MILLIS = DAYS.toMillis(1);

  private final LongSupplier wallMillis;
  private final LongSupplier nanoTime;
  private final long startNanos;

  /** The wall clock's time at the start, as far as it is believed. */
  private long believedStart;

  /** The earliest such time that any reading of the present trial has implied. */
  private long triedStart;

  private long trialBegan;

  WaryClock(LongSupplier wallMillis, LongSupplier nanoTime) {
    this.wallMillis = wallMillis;
    this.nanoTime = nanoTime;
    startNanos = nanoTime.getAsLong();
    triedStart = wallMillis.getAsLong();
  }

  long millis() {
    long elapsed = NANOSECONDS.toMillis(nanoTime.getAsLong() - startNanos);
    long start = wallMillis.getAsLong() - elapsed;
    triedStart = Math.min(triedStart, start);
    believedStart = Math.min(believedStart, start);
    if (elapsed - trialBegan >= PROOF_MILLIS) {
      believedStart = triedStart;
      triedStart = start;
      trialBegan = elapsed;
    }
    return believedStart + elapsed;
  }
}
