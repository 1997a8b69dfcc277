package dev.tern.pipeline;

import static dev.tern.pipeline.core.Register.LEFT;
import static dev.tern.pipeline.core.Register.RIGHT;

import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * Sets {@link Register#DIFFERENT} unless two registers are equal, and uses them up. OpenFlow
 * matches only against constants, so the table shifts both down for as long as their low bits
 * agree. That nests 32 calls, of the 64 that Open vSwitch allows.
 */
final class Comparison {
  private static final int STEP = 2;
  private static final int REST = Long.SIZE - STEP;

  private Comparison() {}

  static List<Rule> base() {
    List<Rule> rules = new ArrayList<>();
    rules.add(Table.COMPARE.rule(2, LEFT.is(0).and(RIGHT.is(0))));
    for (int low = 0; low < 1 << STEP; low++) {
      rules.add(
          Table.COMPARE.rule(
              1,
              Match.ANY.with(LEFT.lowBits(STEP), low).with(RIGHT.lowBits(STEP), low),
              LEFT.copyFrom(LEFT.bits(STEP, REST)),
              Action.set(LEFT.bits(REST, STEP), 0),
              RIGHT.copyFrom(RIGHT.bits(STEP, REST)),
              Action.set(RIGHT.bits(REST, STEP), 0),
              Table.COMPARE.call()));
    }
    rules.add(Table.COMPARE.rule(Match.ANY, Register.DIFFERENT.set(1)));
    return rules;
  }
}
