package dev.tern.input.write;

import dev.tern.model.Resource;
import dev.tern.openflow.EncodedRule;
import dev.tern.pipeline.CompiledTenant;
import dev.tern.universal.UniversalRule;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A signed count of each rule on each switch of a span, kept as what all the switches have in
 * common and how each differs. Its cost follows the rules, not the rules times the switches.
 */
final class RuleTally {
  private final Map<EncodedRule, Integer> common = new HashMap<>();
  private final Map<Integer, Map<EncodedRule, Integer>> differences = new HashMap<>();
  private long commonAbove;
  private long commonBelow;

  RuleTally add(CompiledTenant tenant, int sign) {
    for (UniversalRule rule : tenant.rules()) {
      add(common, rule.on(Resource.NO_KEY), sign);
      int home =
          switch (rule) {
            case UniversalRule.Shared _ -> Resource.NO_KEY;
            case UniversalRule.Local local -> local.switchKey();
            case UniversalRule.Located located -> located.homeSwitch();
          };
      if (home != Resource.NO_KEY) {
        var atHome = differences.computeIfAbsent(home, _ -> new HashMap<>());
        add(atHome, rule.on(Resource.NO_KEY), -sign);
        add(atHome, rule.on(home), sign);
      }
    }
    commonAbove = common.values().stream().filter(count -> count > 0).count();
    commonBelow = common.values().stream().filter(count -> count < 0).count();
    return this;
  }

  /** How many rules on the switch have a count with this sign. */
  long total(int switchKey, int sign) {
    long total = sign > 0 ? commonAbove : commonBelow;
    for (var difference : differences.getOrDefault(switchKey, Map.of()).entrySet()) {
      int elsewhere = common.getOrDefault(difference.getKey(), 0);
      total +=
          ((elsewhere + difference.getValue()) * sign > 0 ? 1 : 0) - (elsewhere * sign > 0 ? 1 : 0);
    }
    return total;
  }

  private static void add(
      Map<EncodedRule, Integer> counts, @Nullable EncodedRule rule, int amount) {
    if (rule != null) {
      counts.merge(rule, amount, Integer::sum);
    }
  }
}
