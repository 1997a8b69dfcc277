package dev.tern.check;

/**
 * From the killing of all controllers until the first was started again. The bound on a change that
 * was unfinished then runs from its end.
 */
public record Outage(long fromUs, long toUs) {
  static final Outage NONE = new Outage(Long.MIN_VALUE, Long.MIN_VALUE);

  /** The part of a wait that counts against the bound. */
  long countedUs(long sinceUs, long doneUs) {
    return sinceUs > toUs || doneUs < fromUs
        ? doneUs - sinceUs
        : Math.max(fromUs - sinceUs, doneUs - toUs);
  }
}
