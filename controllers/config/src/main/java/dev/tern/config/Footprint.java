package dev.tern.config;

import it.unimi.dsi.fastutil.ints.Int2LongMap;

/**
 * What a large change took of the {@link Budget}, or what it needs if it was deferred.
 *
 * @param number rises by one with each footprint. It is a deferred change's ticket
 * @param resources how many it reached, or 0 if those were few
 * @param bySwitch the rules for each switch that gets more than a few. A change that was stopped
 *     before they were counted has 0 for each switch of its tenants. Nobody changes it
 */
public record Footprint(long number, int resources, Int2LongMap bySwitch) {
  /** On all its switches together. */
  public long rules() {
    return bySwitch.values().longStream().sum();
  }
}
