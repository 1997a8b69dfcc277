package dev.tern.input.trail;

import dev.tern.config.field.Refusal;
import dev.tern.node.Suggestions;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;

/** A state in the past, as a caller names it. */
public sealed interface Moment {
  /** The one that a group left. */
  record AfterGroup(long group) implements Moment {
    @Override
    public String toString() {
      return "group " + group;
    }
  }

  /** The one that the last group up to this time left, by the leaders' clocks. */
  record AtTime(long millis) implements Moment {
    @Override
    public String toString() {
      return Instant.ofEpochMilli(millis).toString();
    }
  }

  /** Reads a query's value, in which an unescaped plus sign has become a space. */
  static Moment parse(String text) {
    try {
      return text.matches("[0-9]{1,18}")
          ? new AfterGroup(Long.parseLong(text))
          : new AtTime(OffsetDateTime.parse(text.replace(' ', '+')).toInstant().toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException _) {
      throw Refusal.invalid(
          Suggestions.quote(text) + " is not a group, or a time such as 2027-01-31T09:00:00Z");
    }
  }
}
