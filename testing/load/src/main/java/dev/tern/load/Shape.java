package dev.tern.load;

import java.util.Locale;

/** The cloud that a load stands for, at scale 1. */
public enum Shape {
  SITE(4_000, 3_000, 2_000),
  REGION(15_000, 25_000, 5_000);

  final int switches;

  /** They have 20 ports on average. */
  final int tenants;

  final int changesPerSecond;

  Shape(int switches, int tenants, int changesPerSecond) {
    this.switches = switches;
    this.tenants = tenants;
    this.changesPerSecond = changesPerSecond;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
