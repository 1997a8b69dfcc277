package dev.tern.chassis;

import dev.tern.node.Shard;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.ChassisRecord.SwitchPut;
import dev.tern.universal.PortDirectory;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * The universal rules and switches at one group. It is the tests' oracle, and stands in for the
 * logical layer: records are the plain difference between two plans.
 *
 * @param novelty a setting to which only the next release gives an effect
 */
record Plan(Map<Integer, SwitchPut> switches, Map<Integer, Tenant> tenants, int novelty) {
  static final int NEXT_RELEASES_TABLE = 99;
  static final Plan EMPTY = new Plan(Map.of(), Map.of(), 0);

  record Tenant(Set<Integer> span, List<UniversalRule> rules) {
    static final Tenant NONE = new Tenant(Set.of(), List.of());

    private Tenant seenBy(IntPredicate chassis, int key) {
      var here = new TreeSet<>(span.stream().filter(chassis::test).toList());
      return here.isEmpty() && key != 0
          ? NONE
          : new Tenant(
              here,
              rules.stream()
                  .filter(r -> !(r instanceof UniversalRule.Local l) || chassis.test(l.switchKey()))
                  .toList());
    }
  }

  /** What a release with other rules makes of the same group: one more rule for each tenant. */
  Plan under(int rulesVersion) {
    if (rulesVersion == Bed.RULES) {
      return this;
    }
    var changed = new TreeMap<>(tenants);
    changed.replaceAll(
        (key, tenant) -> {
          var rules = new ArrayList<>(tenant.rules);
          Match own = Match.ANY.with(MatchField.METADATA, key);
          rules.add(
              UniversalRule.shared(
                  key, Rule.of(NEXT_RELEASES_TABLE, key == 0 ? 1 : 1 + novelty, own)));
          return new Tenant(tenant.span, rules);
        });
    return new Plan(switches, changed, novelty);
  }

  Tenant tenant(int key) {
    return tenants.getOrDefault(key, Tenant.NONE);
  }

  boolean carries(int switchKey, int tenant) {
    return tenant == 0
        ? switches.containsKey(switchKey) && !switches.get(switchKey).deleted()
        : tenant(tenant).span.contains(switchKey);
  }

  Set<EncodedRule> rulesOn(int switchKey, int tenant) {
    var rules = new HashSet<EncodedRule>();
    if (carries(switchKey, tenant)) {
      tenant(tenant).rules.forEach(rule -> rules.add(rule.on(switchKey)));
      rules.remove(null);
    }
    return rules;
  }

  Set<EncodedRule> rulesOn(int switchKey) {
    var rules = new HashSet<EncodedRule>();
    tenants.keySet().forEach(tenant -> rules.addAll(rulesOn(switchKey, tenant)));
    return rules;
  }

  /** The record, live or deleted, that owns the datapath. */
  SwitchPut owner(long datapathId) {
    return switches.values().stream()
        .filter(record -> record.datapathId() == datapathId)
        .findAny()
        .orElse(null);
  }

  /** What one logical shard tells one chassis node to get it here from the other plan. */
  List<byte[]> recordsSince(Plan before, Shard logical, IntPredicate chassis) {
    var records = new ArrayList<byte[]>();
    Consumer<ChassisRecord> emit = record -> records.add(record.encode());
    if (logical.owns(0)) {
      new TreeSet<>(before.switches.keySet())
          .stream()
              .filter(key -> chassis.test(key) && !switches.containsKey(key))
              .forEach(key -> emit.accept(new ChassisRecord.SwitchDrop(key)));
      new TreeMap<>(switches)
          .values().stream()
              .filter(put -> chassis.test(put.key()) && !put.equals(before.switches.get(put.key())))
              .forEach(emit);
    }
    var keys = new TreeSet<>(tenants.keySet());
    keys.addAll(before.tenants.keySet());
    for (int key : keys) {
      if (logical.owns(key)) {
        Tenant was = before.tenant(key).seenBy(chassis, key);
        Tenant is = tenant(key).seenBy(chassis, key);
        minus(is.span, was.span).forEach(on -> emit.accept(new ChassisRecord.SpanJoin(key, on)));
        minus(is.rules, was.rules).forEach(rule -> emit.accept(new ChassisRecord.RuleAdd(rule)));
        for (UniversalRule rule : minus(was.rules, is.rules)) {
          if (!is.span.isEmpty() || !isEntry(rule)) {
            records.add(ChassisRecord.removalOf(new ChassisRecord.RuleAdd(rule).encode()));
          }
        }
        minus(was.span, is.span).forEach(on -> emit.accept(new ChassisRecord.SpanLeave(key, on)));
      }
    }
    return records;
  }

  /** Those go with the tenant's last leave, and have no record of their own. */
  private static boolean isEntry(UniversalRule rule) {
    EncodedRule spanWide = rule.on(ChassisRecord.WHOLE_SPAN);
    return spanWide != null && PortDirectory.owner(spanWide) != PortDirectory.NOBODY;
  }

  private static <T> List<T> minus(Collection<T> all, Collection<T> without) {
    var gone = new HashSet<>(without);
    return all.stream().filter(each -> !gone.contains(each)).toList();
  }
}
