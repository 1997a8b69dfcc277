package dev.tern.node;

import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** Durations as options and parameters spell them: 250ms, 10s, 1.5m, 2h, or a number of seconds. */
public final class Durations {
  private static final Pattern FORM = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?)\\s*(ms|s|m|h|)");

  private Durations() {}

  /** Empty if the text is not one. */
  public static Optional<Duration> parse(String text) {
    var parts = FORM.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!parts.matches()) {
      return Optional.empty();
    }
    long unitMillis =
        switch (parts.group(2)) {
          case "ms" -> 1;
          case "m" -> 60_000;
          case "h" -> 3_600_000;
          default -> 1000;
        };
    return Optional.of(
        Duration.ofMillis(Math.round(Double.parseDouble(parts.group(1)) * unitMillis)));
  }
}
