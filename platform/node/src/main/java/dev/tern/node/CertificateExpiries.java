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
public final class CertificateExpiries {
  public static final String AUTHORITY = "the authority";

  private static final Duration NOTICE = Duration.ofDays(90);
  private static final Logger LOG = LoggerFactory.getLogger(CertificateExpiries.class);
  private static final Map<String, Instant> BY_HOLDER = new ConcurrentHashMap<>();

  private static final Map<String, Integer> SWITCH_KEYS = new ConcurrentHashMap<>();

  /** The end of a switch's certificate. It has no name, since anyone may read a node's status. */
  public record OfSwitch(int key, String ends) {}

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

  private CertificateExpiries() {}

  /** Notes a certificate that is in use. */
  public static void watch(String holder, Instant end) {
    if (!end.equals(BY_HOLDER.put(holder, end))) {
      warning(holder, end).ifPresent(LOG::warn);
    }
  }

  /** The same for a switch's. */
  public static void watch(String holder, Instant end, int switchKey) {
    SWITCH_KEYS.put(holder, switchKey);
    watch(holder, end);
  }

  /** The connected switch whose certificate ends first, if that is soon. */
  public static Optional<OfSwitch> firstOfSwitches() {
    return BY_HOLDER.entrySet().stream()
        .filter(each -> SWITCH_KEYS.containsKey(each.getKey()))
        .min(Map.Entry.comparingByValue())
        .filter(first -> warning(first.getKey(), first.getValue()).isPresent())
        .map(
            first ->
                new OfSwitch(
                    SWITCH_KEYS.getOrDefault(first.getKey(), 0), first.getValue().toString()));
  }

  public static void forget(String holder) {
    SWITCH_KEYS.remove(holder);
    BY_HOLDER.remove(holder);
  }

  /** Logs the one that ends first, if that is soon. */
  public static void remind() {
    BY_HOLDER.entrySet().stream()
        .min(Map.Entry.comparingByValue())
        .flatMap(first -> warning(first.getKey(), first.getValue()))
        .ifPresent(LOG::warn);
  }

  /** The end of one that is in use here. */
  public static Optional<Instant> end(String holder) {
    return Optional.ofNullable(BY_HOLDER.get(holder));
  }

  /** The warning about one that is in use here, if it ends soon. */
  public static Optional<String> warning(String holder) {
    return end(holder).flatMap(end -> warning(holder, end));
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
