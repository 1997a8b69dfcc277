package dev.tern.config.command;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;

/**
 * What a change took of the {@link Budget}, or what it needs if it was deferred.
 *
 * @param number rises by one with each footprint. It is a deferred change's ticket
 * @param resources how many it reached, or 0 if those were few
 * @param bySwitch the rules for each switch that gets more than a few, and for the accounts of
 *     {@link FewRules}. A change that was stopped before they were counted has 0 for each switch of
 *     its tenants. Nobody changes it
 */
public record Footprint(long number, int resources, Int2LongMap bySwitch) {
  /** On all the switches that get more than a few. */
  public long rules() {
    long rules = 0;
    for (Int2LongMap.Entry at : Int2LongMaps.fastIterable(bySwitch)) {
      rules += FewRules.isAccount(at.getIntKey()) ? 0 : at.getLongValue();
    }
    return rules;
  }

  public boolean large() {
    return resources > 0 || rules() > 0;
  }
}
