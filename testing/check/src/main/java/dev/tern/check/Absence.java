package dev.tern.check;

import java.util.Set;

/**
 * Switches that were away for a time, as with their zone. A change's time ends when it has reached
 * the others. These must still get it, and no answer may call it installed before they have.
 */
public record Absence(Set<String> switches, long fromUs, long toUs) {
  static final Absence NONE = new Absence(Set.of(), 0, 0);

  /** After this, they are judged as any other switch again. */
  private static final long CATCH_UP_US = 30_000_000;

  boolean excuses(String name, long timeUs) {
    return timeUs >= fromUs && timeUs <= toUs + CATCH_UP_US && switches.contains(name);
  }
}
