package dev.tern.logical;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Digests;
import dev.tern.node.Shard;
import dev.tern.openflow.EncodedRule;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.UniversalRule;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** A chassis shard that fails on any record that is repeated, misdirected or about nothing. */
final class StrictChassis {
  private final Shard self;
  private final Map<Integer, Map<Long, UniversalRule>> rules = new HashMap<>();
  private final Map<Integer, Set<Integer>> spans = new HashMap<>();
  private final Map<Integer, ChassisRecord.SwitchPut> switches = new HashMap<>();

  StrictChassis(Shard self) {
    this.self = self;
  }

  void apply(byte[] record) {
    switch (ChassisRecord.decode(record)) {
      case ChassisRecord.RuleAdd(UniversalRule rule) -> {
        assertThat(rule instanceof UniversalRule.Local local && !self.owns(local.switchKey()))
            .isFalse();
        assertThat(rulesOf(rule.tenant()).put(Digests.of(record), rule)).isNull();
      }
      case ChassisRecord.RuleRemove(int tenant, int _, long id) ->
          assertThat(rulesOf(tenant).remove(id)).isNotNull();
      case ChassisRecord.SpanJoin(int tenant, int switchKey) -> {
        assertThat(self.owns(switchKey)).isTrue();
        assertThat(spans.computeIfAbsent(tenant, _ -> new HashSet<>()).add(switchKey)).isTrue();
      }
      case ChassisRecord.SpanLeave(int tenant, int switchKey) -> leave(tenant, switchKey);
      case ChassisRecord.SwitchPut put -> switches.put(put.key(), put);
      case ChassisRecord.SwitchDrop(int key) -> switches.remove(key);
    }
  }

  private void leave(int tenant, int switchKey) {
    assertThat(spans.get(tenant).remove(switchKey)).isTrue();
    rulesOf(tenant)
        .values()
        .removeIf(rule -> rule instanceof UniversalRule.Local own && own.switchKey() == switchKey);
    if (spans.get(tenant).isEmpty()) {
      spans.remove(tenant);
      rules.remove(tenant);
    }
  }

  private Map<Long, UniversalRule> rulesOf(int tenant) {
    return rules.computeIfAbsent(tenant, _ -> new HashMap<>());
  }

  /** Each live switch's table. Fails if two rules would take the same place in one. */
  Map<Integer, Set<EncodedRule>> tables() {
    assertThat(rules.keySet()).allMatch(tenant -> tenant == 0 || spans.containsKey(tenant));
    return switches.values().stream()
        .filter(put -> !put.deleted())
        .collect(Collectors.toMap(ChassisRecord.SwitchPut::key, put -> table(put.key())));
  }

  private Set<EncodedRule> table(int switchKey) {
    return new HashSet<>(
        rules.entrySet().stream()
            .filter(own -> own.getKey() == 0 || spans.get(own.getKey()).contains(switchKey))
            .flatMap(own -> own.getValue().values().stream())
            .map(rule -> rule.on(switchKey))
            .filter(Objects::nonNull)
            .collect(Collectors.toMap(EncodedRule::key, rule -> rule))
            .values());
  }
}
