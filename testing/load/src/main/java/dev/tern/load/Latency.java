package dev.tern.load;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** A distribution of times. */
public record Latency(
    long count, double p50Ms, double p90Ms, double p99Ms, double p999Ms, double worstMs) {
  /** Heads the columns of {@link #row}. */
  public static final String HEADING =
      String.format("%-24s %9s %9s %9s %9s %9s", "ms", "count", "p50", "p99", "p99.9", "worst");

  public static Latency of(Histogram micros) {
    return new Latency(
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(90) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getValueAtPercentile(99.9) / 1e3,
        micros.getMaxValue() / 1e3);
  }

  public String row(String label) {
    return String.format(
        Locale.ROOT,
        "%-24s %,9d %9.2f %9.2f %9.2f %9.2f",
        label,
        count,
        p50Ms,
        p99Ms,
        p999Ms,
        worstMs);
  }
}
