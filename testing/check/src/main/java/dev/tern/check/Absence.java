package dev.tern.check;

import java.util.List;
import java.util.Set;
import picocli.CommandLine.ITypeConverter;

/**
 * Switches that were away for a time, as with their zone. A change's time ends when it has reached
 * the others. These must get it within the bound of their return, and no answer may call it
 * installed before they have.
 *
 * @param excusesWaits whether a {@code wait=installed} that needs one of them may last until their
 *     return too
 */
public record Absence(Set<String> switches, Period period, boolean excusesWaits) {
  /** Reads names with commas between, an equals sign and a period. */
  public static final class Converter implements ITypeConverter<Absence> {
    @Override
    public Absence convert(String text) {
      String[] parts = text.split("=", 2);
      return new Absence(
          Set.copyOf(List.of(parts[0].split(",", -1))),
          new Period.Converter().convert(parts[parts.length - 1]),
          true);
    }
  }

  boolean excuses(String name, long timeUs, long boundUs) {
    return period.overlaps(timeUs - boundUs, timeUs) && switches.contains(name);
  }
}
