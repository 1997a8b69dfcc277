package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.openflow.EncodedRule;
import dev.tern.pipeline.Pipeline;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Applies one group's records to one tenant, and works out the net change in its rules: the rules
 * of the touched resources are built before and after, and compared. Everything is visited in key
 * order, so the result does not depend on how the state came to be.
 */
final class TenantUpdate implements TenantState.Flips {
  private final TenantState state;
  private final SortedSet<Integer> spanFlips = new TreeSet<>();
  private final SortedMap<Integer, SortedSet<Integer>> hostFlips = new TreeMap<>();

  /** The groups that were written, with their earlier rules. */
  private final Map<Integer, Set<EncodedRule>> editedGroups = new TreeMap<>();

  private final List<UniversalRule> removed = new ArrayList<>();
  private final List<UniversalRule> added = new ArrayList<>();

  private TenantUpdate(TenantState state) {
    this.state = state;
  }

  static TenantDelta apply(TenantState state, List<ConfigRecord> records) {
    return new TenantUpdate(state).apply(records);
  }

  private TenantDelta apply(List<ConfigRecord> records) {
    SortedSet<Long> touched = new TreeSet<>();
    records.forEach(record -> note(record, touched));
    Set<UniversalRule> before = rulesOf(touched);
    records.forEach(record -> state.store(record, this));
    for (UniversalRule rule : rulesOf(touched)) {
      if (!before.remove(rule)) {
        added.add(rule);
      }
    }
    removed.addAll(before);
    hostFlips.forEach(this::updateGroup);

    List<Integer> joined = new ArrayList<>();
    List<Integer> left = new ArrayList<>();
    spanFlips.forEach(switchKey -> (state.spans(switchKey) ? joined : left).add(switchKey));
    return new TenantDelta(removed, added, joined, left);
  }

  /** Notes what a record will affect, before any is stored. */
  private void note(ConfigRecord record, Set<Long> touched) {
    long id = TenantState.id(record.kind(), record.key());
    touched.add(id);
    if (record.kind() == Kind.SECURITY_GROUP) {
      editedGroups.put(record.key(), allowRules(record.key()));
      hostFlips.put(record.key(), new TreeSet<>());
    } else if (record instanceof ConfigRecord.Put(Subnet now)
        && state.get(id) instanceof Subnet before
        && before.network() != now.network()) {
      state.portsOf(now.key()).forEach(port -> touched.add(TenantState.id(Kind.PORT, port)));
    }
  }

  private Set<UniversalRule> rulesOf(SortedSet<Long> ids) {
    Set<UniversalRule> rules = new LinkedHashSet<>();
    for (long id : ids) {
      switch (state.get(id)) {
        case Port port -> {
          int network = state.networkOf(port);
          rules.addAll(Pipeline.spanRules(port, network));
          rules.addAll(Pipeline.localRules(port, network));
        }
        case Subnet subnet -> rules.addAll(Pipeline.spanRules(subnet));
        case Router router -> rules.addAll(Pipeline.spanRules(router));
        case null, default -> {}
      }
    }
    return rules;
  }

  private void updateGroup(int group, SortedSet<Integer> flipped) {
    Set<EncodedRule> edited = editedGroups.get(group);
    if (edited == null && flipped.isEmpty()) {
      return;
    }
    Set<EncodedRule> now = allowRules(group);
    Set<EncodedRule> before = edited == null ? now : edited;
    Tally hosts = state.hostsOf(group);
    for (int host : flipped) {
      if (hosts.has(host)) {
        place(now, host, added);
      } else {
        place(before, host, removed);
      }
    }
    if (edited != null) {
      List<EncodedRule> revoked = before.stream().filter(rule -> !now.contains(rule)).toList();
      List<EncodedRule> granted = now.stream().filter(rule -> !before.contains(rule)).toList();
      for (int host : hosts.switches()) {
        if (!flipped.contains(host)) {
          place(revoked, host, removed);
          place(granted, host, added);
        }
      }
    }
  }

  private Set<EncodedRule> allowRules(int key) {
    @Nullable Resource stored = state.get(TenantState.id(Kind.SECURITY_GROUP, key));
    return stored instanceof SecurityGroup group ? Pipeline.allowRules(group).keySet() : Set.of();
  }

  private void place(Iterable<EncodedRule> rules, int host, List<UniversalRule> into) {
    rules.forEach(rule -> into.add(new UniversalRule.Local(state.key(), host, rule)));
  }

  @Override
  public void span(int switchKey) {
    toggle(spanFlips, switchKey);
  }

  @Override
  public void host(int group, int switchKey) {
    toggle(hostFlips.computeIfAbsent(group, _ -> new TreeSet<>()), switchKey);
  }

  /** A switch that flips twice within a group has not changed. */
  private static void toggle(Set<Integer> flipped, int switchKey) {
    if (!flipped.add(switchKey)) {
      flipped.remove(switchKey);
    }
  }
}
