package dev.tern.launcher;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;

/** What a node is. */
public enum Role {
  INPUT,
  LOGICAL,
  CHASSIS,
  SWITCH;

  public static final List<Role> CONTROLLERS = List.of(INPUT, LOGICAL, CHASSIS);

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
