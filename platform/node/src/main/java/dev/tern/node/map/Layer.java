package dev.tern.node.map;

import java.util.Locale;

/** A layer whose shards can move. */
public enum Layer {
  LOGICAL,
  CHASSIS;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
