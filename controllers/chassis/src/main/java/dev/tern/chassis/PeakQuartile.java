package dev.tern.chassis;

import java.util.Arrays;

/**
 * How high a measure often goes: the upper quartile of its peaks, by the quarter second, over the
 * last five seconds. So jitter raises it, and one stall does not.
 */
final class PeakQuartile {
  private static final int TICKS_PER_PERIOD = 25;
  private static final int PERIODS = 20;

  private final long[] peaks = new long[PERIODS];
  private int ticks;
  private long often;
  private long repeatedly;

  void add(long value) {
    int period = ticks / TICKS_PER_PERIOD;
    peaks[period] = Math.max(peaks[period], value);
  }

  void tick() {
    ticks = (ticks + 1) % (PERIODS * TICKS_PER_PERIOD);
    if (ticks % TICKS_PER_PERIOD == 0) {
      long[] sorted = peaks.clone();
      Arrays.sort(sorted);
      often = sorted[PERIODS - PERIODS / 4];
      repeatedly = sorted[PERIODS - 2];
      peaks[ticks / TICKS_PER_PERIOD] = 0;
    }
  }

  /** The second highest peak. It shows the tail sooner, and one stall still does not raise it. */
  long repeatedly() {
    return repeatedly;
  }

  long often() {
    return often;
  }
}
