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
 * matches only against constants. So two rules for each low bit find a difference there, and the
 * table shifts both registers down for as long as none does.
 */
final class Comparison {
  private static final int STEP = 16;
  private static final int REST = Long.SIZE - STEP;

  private Comparison() {}

  static List<Rule> base() {
    List<Rule> rules = new ArrayList<>();
    for (int bit = 0; bit < STEP; bit++) {
      for (int left = 0; left <= 1; left++) {
        rules.add(
            Table.COMPARE.rule(
                2,
                Match.ANY.with(LEFT.bits(bit, 1), left).with(RIGHT.bits(bit, 1), 1 - left),
                Register.DIFFERENT.set(1)));
      }
    }
    rules.add(
        Table.COMPARE.rule(
            1,
            Match.ANY.with(LEFT.bits(STEP, REST), 0).with(RIGHT.bits(STEP, REST), 0),
            LEFT.set(0),
            RIGHT.set(0)));
    rules.add(
        Table.COMPARE.rule(
            Match.ANY,
            LEFT.copyFrom(LEFT.bits(STEP, REST)),
            Action.set(LEFT.bits(REST, STEP), 0),
            RIGHT.copyFrom(RIGHT.bits(STEP, REST)),
            Action.set(RIGHT.bits(REST, STEP), 0),
            Table.COMPARE.call()));
    return rules;
  }
}
