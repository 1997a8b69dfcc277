package dev.tern.agent.count;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The rules that count. Each outlasts what it is for, so that no packet goes unreported. */
final class Accounts {
  static final long KEPT_MILLIS = 3_600_000;

  private final BiConsumer<FlowCommand, EncodedRule> edit;

  /** Those that the switch has, with when they were last needed. */
  private Map<EncodedRule, Long> rules = new HashMap<>();

  Accounts(BiConsumer<FlowCommand, EncodedRule> edit) {
    this.edit = edit;
  }

  void tableHas(List<EncodedRule> table, long now) {
    Map<EncodedRule, Long> before = rules;
    rules = new HashMap<>();
    table.stream()
        .filter(rule -> rule.priority() == Account.PRIORITY)
        .forEach(rule -> rules.put(rule, before.getOrDefault(rule, now)));
  }

  void keep(Stream<Account> needed, long now) {
    for (EncodedRule rule : needed.map(Account::rule).toList()) {
      if (rules.put(rule, now) == null) {
        edit.accept(FlowCommand.ADD, rule);
      }
    }
    closeUnusedSince(now - KEPT_MILLIS);
  }

  void closeUnusedSince(long time) {
    for (var each : Map.copyOf(rules).entrySet()) {
      if (each.getValue() < time) {
        edit.accept(FlowCommand.DELETE_STRICT, each.getKey());
        rules.remove(each.getKey());
      }
    }
  }
}
