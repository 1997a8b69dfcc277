package dev.tern.consensus.gate;

import java.util.Comparator;

/** The last entry of a log. Logs compare as they do in a Raft election. */
public record LogEnd(long term, long index) implements Comparable<LogEnd> {
  public static final LogEnd EMPTY = new LogEnd(0, 0);

  private static final Comparator<LogEnd> ORDER =
      Comparator.comparingLong(LogEnd::term).thenComparingLong(LogEnd::index);

  @Override
  public int compareTo(LogEnd other) {
    return ORDER.compare(this, other);
  }

  public boolean reaches(LogEnd other) {
    return compareTo(other) >= 0;
  }

  public LogEnd max(LogEnd other) {
    return reaches(other) ? this : other;
  }
}
