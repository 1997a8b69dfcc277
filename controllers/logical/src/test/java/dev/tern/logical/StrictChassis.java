package dev.tern.logical;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Digests;
import dev.tern.openflow.EncodedRule;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.SwitchFeature;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A chassis node that fails on any record that is repeated, misdirected or about nothing, and on a
 * held part that writes a switch which it did not hold.
 */
final class StrictChassis {
  private record GroupId(int tenant, int group) {}

  private final IntPredicate self;
  private final Map<Integer, Map<Long, UniversalRule>> rules = new HashMap<>();
  private final Map<Integer, Set<Integer>> spans = new HashMap<>();
  private final Map<GroupId, Map<Long, EncodedRule>> groups = new HashMap<>();
  private final Map<GroupId, Set<Integer>> hosts = new HashMap<>();
  private final Map<Integer, ChassisRecord.SwitchPut> switches = new HashMap<>();
  private final Map<Integer, Set<Integer>> holds = new HashMap<>();

  private final List<ChassisRecord.BaseRule> base = new ArrayList<>();

  StrictChassis(IntPredicate self) {
    this.self = self;
  }

  /** Applies a snapshot, or a group from both lanes. */
  void apply(List<byte[]> prompt, List<byte[]> bulk) {
    prompt.forEach(this::apply);
    for (int from = 0; from < bulk.size(); ) {
      var part = (ChassisRecord.HeldPart) ChassisRecord.decode(bulk.get(from++));
      applyHeld(part.tenant(), bulk.subList(from, from + part.records()));
      from += part.records();
    }
    assertThat(holds).as("holds with no part").isEmpty();
    hosts.values().removeIf(Set::isEmpty);
    groups.keySet().retainAll(hosts.keySet());
  }

  private void applyHeld(int tenant, List<byte[]> records) {
    Set<Integer> held = Objects.requireNonNull(holds.remove(tenant), "a part with no hold");
    if (held.contains(ChassisRecord.WHOLE_SPAN)) {
      held.addAll(spans.get(tenant));
    }
    Map<Integer, Set<EncodedRule>> before = tenantTables(tenant);
    records.forEach(this::apply);
    Map<Integer, Set<EncodedRule>> after = tenantTables(tenant);
    before.keySet().removeAll(held);
    after.keySet().removeAll(held);
    assertThat(after).as("switches that were not held").isEqualTo(before);
  }

  private void apply(byte[] record) {
    ChassisRecord decoded = ChassisRecord.decode(record);
    assertThat(decoded.switchKey()).matches(key -> key == 0 || self.test(key));
    switch (decoded) {
      case ChassisRecord.RuleAdd(UniversalRule rule) ->
          assertThat(rulesOf(rule.tenant()).put(Digests.of(record), rule)).isNull();
      case ChassisRecord.BaseRule rule -> base.add(rule);
      case ChassisRecord.RuleRemove(int tenant, int _, long id) ->
          assertThat(rulesOf(tenant).remove(id)).isNotNull();
      case ChassisRecord.GroupRuleAdd(int tenant, int group, EncodedRule rule) ->
          assertThat(rulesOf(new GroupId(tenant, group)).put(Digests.of(record), rule)).isNull();
      case ChassisRecord.GroupRuleRemove(int tenant, int group, long id) ->
          assertThat(rulesOf(new GroupId(tenant, group)).remove(id)).isNotNull();
      case ChassisRecord.Enforce(int tenant, int switchKey, int group) -> {
        assertThat(spans.get(tenant)).contains(switchKey);
        var id = new GroupId(tenant, group);
        assertThat(hosts.computeIfAbsent(id, _ -> new HashSet<>()).add(switchKey)).isTrue();
      }
      case ChassisRecord.Lift(int tenant, int switchKey, int group) ->
          assertThat(hosts.get(new GroupId(tenant, group)).remove(switchKey)).isTrue();
      case ChassisRecord.SpanJoin(int tenant, int switchKey) ->
          assertThat(spans.computeIfAbsent(tenant, _ -> new HashSet<>()).add(switchKey)).isTrue();
      case ChassisRecord.SpanLeave(int tenant, int switchKey) -> leave(tenant, switchKey);
      case ChassisRecord.SwitchPut put -> switches.put(put.key(), put);
      case ChassisRecord.SwitchDrop(int key) -> switches.remove(key);
      case ChassisRecord.Hold(int tenant, int switchKey) ->
          assertThat(holds.computeIfAbsent(tenant, _ -> new HashSet<>()).add(switchKey)).isTrue();
      case ChassisRecord.HeldPart _ -> throw new AssertionError("a part's header is out of place");
    }
  }

  private void leave(int tenant, int switchKey) {
    assertThat(spans.get(tenant).remove(switchKey)).isTrue();
    rulesOf(tenant)
        .values()
        .removeIf(rule -> rule instanceof UniversalRule.Local own && own.switchKey() == switchKey);
    hosts.forEach((id, keys) -> keys.removeIf(key -> id.tenant == tenant && key == switchKey));
    if (spans.get(tenant).isEmpty()) {
      spans.remove(tenant);
      rules.remove(tenant);
    }
  }

  private Map<Long, UniversalRule> rulesOf(int tenant) {
    return rules.computeIfAbsent(tenant, _ -> new HashMap<>());
  }

  private Map<Long, EncodedRule> rulesOf(GroupId group) {
    return groups.computeIfAbsent(group, _ -> new HashMap<>());
  }

  /** Each live switch's table. Fails if two rules would take the same place in one. */
  Map<Integer, Set<EncodedRule>> tables() {
    assertThat(rules.keySet()).allMatch(spans::containsKey);
    return switches.values().stream()
        .filter(put -> !put.deleted())
        .collect(Collectors.toMap(ChassisRecord.SwitchPut::key, put -> table(put.key())));
  }

  private Set<EncodedRule> table(int switchKey) {
    List<EncodedRule> ofTenants =
        rules.keySet().stream()
            .filter(tenant -> spans.get(tenant).contains(switchKey))
            .flatMap(tenant -> rulesOn(switchKey, tenant))
            .toList();
    int used = SwitchFeature.inUse(ofTenants.stream().mapToLong(SwitchFeature::uses).sum());
    return new HashSet<>(
        Stream.concat(
                ofTenants.stream(),
                base.stream()
                    .filter(each -> SwitchFeature.includes(used, each.features()))
                    .map(ChassisRecord.BaseRule::rule))
            .collect(Collectors.toMap(EncodedRule::key, rule -> rule))
            .values());
  }

  private Map<Integer, Set<EncodedRule>> tenantTables(int tenant) {
    return spans.getOrDefault(tenant, Set.of()).stream()
        .collect(
            Collectors.toMap(key -> key, key -> rulesOn(key, tenant).collect(Collectors.toSet())));
  }

  private Stream<EncodedRule> rulesOn(int switchKey, int tenant) {
    return Stream.concat(
        rules.getOrDefault(tenant, Map.of()).values().stream()
            .map(rule -> rule.on(switchKey))
            .filter(Objects::nonNull),
        hosts.entrySet().stream()
            .filter(each -> each.getKey().tenant == tenant && each.getValue().contains(switchKey))
            .flatMap(each -> rulesOf(each.getKey()).values().stream()));
  }
}
