package dev.tern.input.admission;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/**
 * The tighter of an input controller's two limits.
 *
 * @param changes how many may be in that stage at once
 */
public record Limit(Stage stage, long changes) {
  /** A part of a change's way. */
  public enum Stage {
    /** From this controller until the change is saved. */
    LOG,

    /** From the log, through any controller, until it is written to the switches. */
    SWITCHES;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
