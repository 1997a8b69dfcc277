package dev.tern.node;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Map;

/** Numbers from the cluster file that change speed or bounds, never safety. */
public record Tuning(@JsonValue Map<String, Long> values) {
  public static final Tuning DEFAULTS = new Tuning(Map.of());

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Tuning {}

  public long get(String name, long byDefault) {
    return values.getOrDefault(name, byDefault);
  }
}
