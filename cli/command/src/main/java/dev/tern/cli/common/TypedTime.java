package dev.tern.cli.common;

import dev.tern.node.Suggestions;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/** Times in the past, as people type them. */
public final class TypedTime {
  public static final String MOMENT =
      "A group, a time ago such as 90m, or a date and time such as 2027-01-31T09:00.";

  private TypedTime() {}

  /** A group or a time, as the API takes it. */
  public static String moment(String option, String typed) {
    return typed.strip().matches("[0-9]+")
        ? typed.strip()
        : parse(option, typed).truncatedTo(ChronoUnit.MILLIS).toString();
  }

  /** Without a zone, a time is this machine's. */
  public static Instant parse(String option, String typed) {
    String text = typed.strip().toUpperCase(Locale.ROOT).replace(' ', 'T');
    try {
      if (text.matches("[0-9]{1,6}[DHMS]")) {
        return Instant.now().minus(Duration.parse((text.endsWith("D") ? "P" : "PT") + text));
      }
      if (!text.contains("T")) {
        return LocalDate.parse(text).atStartOfDay(ZoneId.systemDefault()).toInstant();
      }
      return text.matches(".*T.*[-+Z].*")
          ? OffsetDateTime.parse(text).toInstant()
          : LocalDateTime.parse(text).atZone(ZoneId.systemDefault()).toInstant();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          option
              + " "
              + Suggestions.quote(typed)
              + " is not a time such as 90m, 2d, 2027-01-31 or 2027-01-31T09:00",
          e);
    }
  }
}
