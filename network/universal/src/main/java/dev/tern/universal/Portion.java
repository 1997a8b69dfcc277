package dev.tern.universal;

import dev.tern.openflow.EncodedRule;

/**
 * The rules whose cookies leave this remainder, by a power of two. Every rule is in one portion,
 * whoever wrote it, and a tenant's {@link PortDirectory} is spread evenly.
 */
public record Portion(int index, int count) {
  public static final Portion WHOLE = new Portion(0, 1);

  /** A portion has between this many rules and twice as many. */
  private static final int RULES = 8192;

  /** Open vSwitch walks its whole table for each, which costs as much as listing 1/14 of it. */
  private static final int MOST = 32;

  /** The first portion of a table of so many rules. */
  public static Portion first(int rules) {
    return new Portion(0, Integer.highestOneBit(Math.clamp(rules / RULES, 1, MOST)));
  }

  public boolean last() {
    return index == count - 1;
  }

  public Portion next() {
    return new Portion(index + 1, count);
  }

  public int mask() {
    return count - 1;
  }

  public boolean has(EncodedRule rule) {
    return (PortDirectory.page(rule) & mask()) == index;
  }
}
