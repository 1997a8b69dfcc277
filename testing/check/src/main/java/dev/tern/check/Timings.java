package dev.tern.check;

import dev.tern.load.ChangeKind;
import dev.tern.load.Latency;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Named histograms of microseconds, and install time second by second. */
final class Timings {
  static final String INSTALL = "install";
  static final String ACKNOWLEDGE = "acknowledge";
  static final String CONFIRM = "confirm";
  static final String OTHER_TENANTS = "other-tenants";
  static final String AFTER_RETURN = "after-return";
  static final String AFTER_OUTAGE = "after-outage";
  static final String LOGGED_AFTER_OUTAGE = "logged-after-outage";
  static final String FIRST = "from-first-sending";
  static final String ACCEPTED = "from-accepted-sending";

  private final Map<String, Histogram> histograms = new TreeMap<>();
  private final List<Histogram> seconds = new ArrayList<>();
  private final List<Latency> mergedSeconds = new ArrayList<>();

  void record(String name, long micros) {
    histogram(name).recordValue(Math.max(0, micros));
  }

  void recordInSecond(int second, long micros) {
    while (seconds.size() <= second) {
      seconds.add(new Histogram(2));
    }
    seconds.get(second).recordValue(Math.max(0, micros));
  }

  /**
   * Adds another report's times. Each second keeps the worse figures, which bound the true ones.
   */
  void add(Map<String, String> encoded, List<Latency> perSecond) {
    encoded.forEach((name, text) -> histogram(name).add(decode(text)));
    for (int i = 0; i < perSecond.size(); i++) {
      if (i == mergedSeconds.size()) {
        mergedSeconds.add(perSecond.get(i));
      } else {
        mergedSeconds.set(i, worse(mergedSeconds.get(i), perSecond.get(i)));
      }
    }
  }

  Latency latency(String name) {
    return Latency.of(histogram(name));
  }

  double leastMs(String name) {
    return histogram(name).getMinValue() / 1e3;
  }

  Map<String, Latency> byKind() {
    var byKind = new LinkedHashMap<String, Latency>();
    Arrays.stream(ChangeKind.values())
        .map(ChangeKind::label)
        .filter(histograms::containsKey)
        .forEach(kind -> byKind.put(kind, latency(kind)));
    return byKind;
  }

  List<Latency> perSecond() {
    return seconds.isEmpty() ? mergedSeconds : seconds.stream().map(Latency::of).toList();
  }

  Map<String, String> encode() {
    var encoded = new TreeMap<String, String>();
    histograms.forEach(
        (name, histogram) -> {
          byte[] bytes = new byte[histogram.getNeededByteBufferCapacity()];
          int length = histogram.encodeIntoCompressedByteBuffer(ByteBuffer.wrap(bytes));
          encoded.put(name, Base64.getEncoder().encodeToString(Arrays.copyOf(bytes, length)));
        });
    return encoded;
  }

  private Histogram histogram(String name) {
    return histograms.computeIfAbsent(name, _ -> new Histogram(3));
  }

  private static Histogram decode(String text) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(
          ByteBuffer.wrap(Base64.getDecoder().decode(text)), 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a report has a damaged histogram", e);
    }
  }

  private static Latency worse(Latency a, Latency b) {
    return new Latency(
        a.count() + b.count(),
        Math.max(a.p50Ms(), b.p50Ms()),
        Math.max(a.p90Ms(), b.p90Ms()),
        Math.max(a.p99Ms(), b.p99Ms()),
        Math.max(a.p999Ms(), b.p999Ms()),
        Math.max(a.worstMs(), b.worstMs()));
  }
}
