package dev.tern.node;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Map;

/**
 * Numbers from the cluster file that change speed or bounds, never safety. Each has the name of a
 * {@link Tunable} and lies in its range.
 */
public record Tuning(@JsonValue Map<String, Long> values) {
  public static final Tuning DEFAULTS = new Tuning(Map.of());

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Tuning {
    values.forEach(
        (name, value) -> {
          Tunable tunable = Tunable.named(name);
          if (value == null || value < tunable.least || value > tunable.most) {
            throw new IllegalArgumentException(
                "tuning.%s must be from %d to %d, not %d"
                    .formatted(name, tunable.least, tunable.most, value));
          }
        });
  }

  public long get(Tunable tunable) {
    return getAtLeastByDefault(tunable, 0);
  }

  public int getInt(Tunable tunable) {
    return Math.toIntExact(get(tunable));
  }

  /** For a default that grows with the cluster. A number in the file is taken as it is. */
  public long getAtLeastByDefault(Tunable tunable, long leastDefault) {
    return values.getOrDefault(tunable.toString(), Math.max(tunable.byDefault, leastDefault));
  }
}
