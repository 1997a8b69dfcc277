package dev.tern.input.write;

import dev.tern.config.change.DryRun;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.pipeline.BaseRules;
import dev.tern.pipeline.Facts;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.PlainCompiler;
import dev.tern.pipeline.Recipe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What a change would do to the switches' tables, found by compiling what it affects, before and
 * after. A rule counts once on each switch, and a rule whose actions change counts as removed and
 * added. The base rules of a feature depend on other tenants too, and are left out.
 */
final class RuleImpact {
  private record Identity(Kind kind, int key) {}

  private final Set<Integer> switches = new HashSet<>();

  /** For the new key of each datapath that is registered again, its former one. */
  private final Map<Integer, Integer> formerKeys = new HashMap<>();

  private long added;
  private long removed;

  private RuleImpact() {}

  static RuleImpact of(DryRun run) {
    Map<Integer, List<ConfigRecord>> changes =
        run.records().stream().collect(Collectors.groupingBy(ConfigRecord::tenant));
    var impact = new RuleImpact();
    impact.countSwitches(changes.getOrDefault(Resource.SYSTEM_TENANT, List.of()), run);
    changes.forEach(
        (tenant, records) -> {
          if (tenant != Resource.SYSTEM_TENANT) {
            impact.countTenant(run.before().resourcesOf(tenant), records);
          }
        });
    return impact;
  }

  long added() {
    return added;
  }

  long removed() {
    return removed;
  }

  int switches() {
    return switches.size();
  }

  /** A datapath that is deleted and registered again keeps its table. */
  private void countSwitches(List<ConfigRecord> records, DryRun run) {
    Map<Long, Integer> made = new HashMap<>();
    List<Switch> deleted = new ArrayList<>();
    for (ConfigRecord record : records) {
      if (record instanceof ConfigRecord.Put(Switch node) && !node.deleted()) {
        if (node.createdGroup() == run.answer().group()) {
          made.put(node.datapathId(), node.key());
        }
      } else if (record.kind() == Kind.SWITCH
          && run.before().find(Kind.SWITCH, record.key()) instanceof Switch old) {
        deleted.add(old);
      }
    }
    for (Switch old : deleted) {
      Integer heir = made.remove(old.datapathId());
      if (heir == null) {
        count(old.key(), 0, BaseRules.forFeatures(0).size());
      } else {
        formerKeys.put(heir, old.key());
      }
    }
    made.values().forEach(key -> count(key, BaseRules.forFeatures(0).size(), 0));
  }

  private void countTenant(List<Resource> saved, List<ConfigRecord> records) {
    Map<Identity, Resource> resources = new HashMap<>();
    saved.forEach(each -> resources.put(new Identity(each.kind(), each.key()), each));
    Set<Identity> written = new HashSet<>();
    for (ConfigRecord record : records) {
      var identity = new Identity(record.kind(), record.key());
      written.add(identity);
      switch (record) {
        case ConfigRecord.Put(Resource resource) -> resources.put(identity, resource);
        case ConfigRecord.Delete _ -> resources.remove(identity);
      }
    }
    Facts were = Facts.among(saved);
    Facts are = Facts.among(resources.values());
    Predicate<Resource> changes =
        each -> {
          Recipe recipe = Pipeline.recipe(each);
          return each.kind() == Kind.SECURITY_GROUP // Its rules go where its members are.
              || each.kind() == Kind.NETWORK // And so do its floods.
              || written.contains(new Identity(each.kind(), each.key()))
              || !were.readBy(recipe).equals(are.readBy(recipe));
        };
    var tally = new RuleTally(this::formerKey);
    Set<Integer> before = PlainCompiler.compile(saved, changes, (rule, _) -> tally.add(rule, -1));
    Set<Integer> after =
        PlainCompiler.compile(resources.values(), changes, (rule, _) -> tally.add(rule, 1)).stream()
            .map(this::formerKey)
            .collect(Collectors.toSet());
    long unchanged = before.equals(after) ? 0 : shared(saved, changes.negate());
    for (int key : before) {
      if (after.contains(key)) {
        count(key, tally.only(key, 1), tally.only(key, -1));
      } else {
        count(key, 0, unchanged + tally.all(key, -1));
      }
    }
    for (int key : after) {
      if (!before.contains(key)) {
        count(key, unchanged + tally.all(key, 1), 0);
      }
    }
  }

  private int formerKey(int switchKey) {
    return formerKeys.getOrDefault(switchKey, switchKey);
  }

  /** How many rules some of the resources have on a switch that is none of theirs. */
  private static long shared(List<Resource> all, Predicate<Resource> some) {
    var rules = new LongAdder();
    PlainCompiler.compile(
        all, some, (rule, _) -> rules.add(rule.on(Resource.NO_KEY) == null ? 0 : 1));
    return rules.sum();
  }

  void count(int switchKey, long adds, long removals) {
    added += adds;
    removed += removals;
    if (adds + removals > 0) {
      switches.add(switchKey);
    }
  }
}
