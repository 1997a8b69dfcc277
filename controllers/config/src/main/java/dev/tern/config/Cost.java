package dev.tern.config;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a change turned out to cost the layers below. Every input controller applies every change,
 * so each knows all costs. No replica's state depends on them.
 *
 * @param rules weighted as for {@link Limits#RULES_PER_CHANGE}
 * @param bySwitch the rules for each switch that gets more than a few
 * @param answer null if the change was refused
 */
public record Cost(
    String payer, long rules, Int2LongMap bySwitch, Result.@Nullable Accepted answer) {
  /** What operators do to a tenant is counted apart from what it does itself. */
  public static String payer(Access caller, List<Operation> ops) {
    return caller.isOperator()
        ? "/" + (ops.isEmpty() ? "" : ops.getFirst().target().owner())
        : caller.tenant();
  }

  static Cost ofRefusal(String payer) {
    return new Cost(payer, 0, Int2LongMaps.EMPTY_MAP, null);
  }
}
