package dev.tern.chassis;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.ChassisRecord.SwitchPut;
import dev.tern.universal.NameNotes;
import dev.tern.universal.Question;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** A toy configuration that tests edit, with every kind of universal rule in its {@link Plan}. */
final class Cloud {
  /** A port number on a switch. Tenants take turns at it, so their local rules share keys. */
  record Slot(int switchKey, int ofport) implements Comparable<Slot> {
    @Override
    public int compareTo(Slot other) {
      return Integer.compare(switchKey * 1000 + ofport, other.switchKey * 1000 + other.ofport);
    }
  }

  /** Which tenant has each slot. */
  final Map<Slot, Integer> ports = new TreeMap<>();

  /** How many span-wide rules each tenant has. */
  final Map<Integer, Integer> policies = new TreeMap<>(Map.of(0, 2));

  /** Each tenant's entries in the directory, by number. The value is also an odd one's home. */
  final Map<Integer, Map<Integer, Integer>> entries = new TreeMap<>();

  private final Map<List<Integer>, UniversalRule> compiledEntries = new HashMap<>();

  final Map<Integer, SwitchPut> switches = new TreeMap<>();
  int novelty;
  private int lastKey;

  /** Registers the machine under a new key, in place of any record that has its datapath. */
  int register(ModelSwitch machine, long group, long adoptFrom) {
    switches.values().removeIf(old -> old.datapathId() == machine.datapathId());
    ports.keySet().removeIf(slot -> !switches.containsKey(slot.switchKey));
    int key = ++lastKey;
    switches.put(
        key,
        new SwitchPut(
            key, "hv-" + key, machine.address(), machine.datapathId(), group, adoptFrom, false));
    return key;
  }

  void adopt(int key, long from) {
    switches.put(key, edited(switches.get(key), from, false));
  }

  void delete(int key) {
    ports.keySet().removeIf(slot -> slot.switchKey == key);
    switches.put(key, edited(switches.get(key), 0, true));
  }

  private static SwitchPut edited(SwitchPut old, long adoptFrom, boolean deleted) {
    return new SwitchPut(
        old.key(),
        old.name(),
        old.address(),
        old.datapathId(),
        old.createdGroup(),
        adoptFrom,
        deleted);
  }

  List<Integer> liveSwitches() {
    return switches.values().stream().filter(put -> !put.deleted()).map(SwitchPut::key).toList();
  }

  Plan plan() {
    var tenants = new TreeMap<Integer, Plan.Tenant>();
    ports.forEach(
        (slot, key) -> {
          Plan.Tenant tenant = tenant(tenants, key);
          tenant.span().add(slot.switchKey);
          Match in = Match.ANY.with(MatchField.IN_PORT, slot.ofport);
          tenant
              .rules()
              .add(
                  UniversalRule.local(
                      key,
                      slot.switchKey,
                      Rule.of(1, 5, in, Action.set(MatchField.METADATA, key))));
          Match to =
              of(key).with(MatchField.REG0, slot.switchKey).with(MatchField.REG1, slot.ofport);
          tenant
              .rules()
              .add(
                  UniversalRule.located(
                      key,
                      slot.switchKey,
                      Rule.of(2, 5, to, Action.output(slot.ofport)),
                      Rule.of(2, 5, to, Action.set(MatchField.TUN_DST, slot.switchKey))));
        });
    policies.forEach(
        (key, count) -> {
          for (int i = 0; i < count; i++) {
            Rule rule =
                Rule.of(
                    3, 5, of(key).with(MatchField.REG0, i), Action.set(MatchField.REG2, count % 2));
            tenant(tenants, key).rules().add(UniversalRule.shared(key, rule));
          }
        });
    entries.forEach(
        (key, values) ->
            values.forEach(
                (number, value) ->
                    tenant(tenants, key)
                        .rules()
                        .add(
                            compiledEntries.computeIfAbsent(
                                List.of(key, value, number), _ -> entry(key, number, value)))));
    return new Plan(new TreeMap<>(switches), tenants, novelty);
  }

  /** Gives a run of the tenant's entries a value, or with 0 takes them away. */
  void setEntries(int tenant, int first, int count, int value) {
    Map<Integer, Integer> values = entries.computeIfAbsent(tenant, _ -> new TreeMap<>());
    for (int number = first; number < first + count; number++) {
      values.compute(number, (_, _) -> value == 0 ? null : value);
    }
  }

  private static UniversalRule entry(int tenant, int number, int value) {
    Match match = of(tenant).with(MatchField.REG0, number);
    Action away = Action.set(MatchField.TUN_DST, value);
    return number % 2 == 0
        ? UniversalRule.shared(tenant, Rule.of(NameNotes.HOSTS, 5, match, away))
        : UniversalRule.located(
            tenant,
            value,
            Rule.of(Question.LOCATE, 5, match, Action.output(1)),
            Rule.of(Question.LOCATE, 5, match, away));
  }

  private static Match of(int tenant) {
    return Match.ANY.with(MatchField.METADATA, tenant);
  }

  private static Plan.Tenant tenant(Map<Integer, Plan.Tenant> tenants, int key) {
    return tenants.computeIfAbsent(key, _ -> new Plan.Tenant(new TreeSet<>(), new ArrayList<>()));
  }
}
