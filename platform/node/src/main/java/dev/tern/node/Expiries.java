package dev.tern.node;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** When the certificates that this process relies on end: for its log and for one metric. */
public final class Expiries {
  private static final Duration NOTICE = Duration.ofDays(90);
  private static final Logger LOG = LoggerFactory.getLogger(Expiries.class);
  private static final Map<String, Instant> BY_HOLDER = new ConcurrentHashMap<>();

  static {
    GaugeWithCallback.builder()
        .name("tern_certificate_expiry_timestamp_seconds")
        .help("The first end of this node's, the authority's or a connected switch's certificate")
        .callback(
            out ->
                out.call(
                    BY_HOLDER.values().stream()
                        .mapToDouble(Instant::getEpochSecond)
                        .min()
                        .orElse(Double.POSITIVE_INFINITY)))
        .register();
  }

  private Expiries() {}

  /** Notes a certificate that is in use. */
  public static void watch(String holder, Instant end) {
    if (!end.equals(BY_HOLDER.put(holder, end))) {
      warning(holder, end).ifPresent(LOG::warn);
    }
  }

  public static void forget(String holder) {
    BY_HOLDER.remove(holder);
  }

  /** Logs the one that ends first, if that is soon. */
  public static void remind() {
    BY_HOLDER.entrySet().stream()
        .min(Map.Entry.comparingByValue())
        .flatMap(first -> warning(first.getKey(), first.getValue()))
        .ifPresent(LOG::warn);
  }

  /** What to tell an operator, if the certificate has ended or soon will. */
  public static Optional<String> warning(String holder, Instant end) {
    Instant now = Instant.now();
    return end.isAfter(now.plus(NOTICE))
        ? Optional.empty()
        : Optional.of(
            "the certificate of %s %s on %s; see 'tern certs --renew'"
                .formatted(
                    holder,
                    end.isBefore(now) ? "expired" : "expires",
                    end.atOffset(ZoneOffset.UTC).toLocalDate()));
  }
}
