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
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's records, applied to one tenant. The net change in its rules comes from building the
 * rules of the touched resources as they were and as they are, and comparing. Everything is visited
 * in key order, so the result does not depend on how the state came to be.
 */
final class TenantUpdate implements TenantState.Flips {
  record Difference(List<UniversalRule> removed, List<UniversalRule> added) {}

  private final TenantState state;
  private final SortedSet<Long> touched = new TreeSet<>();
  private final List<Supplier<List<UniversalRule>>> rulesBefore;

  /** The groups that were written, as they were. */
  private final Map<Integer, @Nullable Resource> groupsBefore = new HashMap<>();

  private final SortedSet<Integer> spanFlips = new TreeSet<>();
  private final SortedMap<Integer, SortedSet<Integer>> hostFlips = new TreeMap<>();

  /** Stores the records. No rule is built yet. */
  TenantUpdate(TenantState state, List<ConfigRecord> records) {
    this.state = state;
    records.forEach(this::note);
    this.rulesBefore = touched.stream().map(this::rulesOf).toList();
    records.forEach(record -> state.store(record, this));
  }

  /** The switches that came into the span. */
  List<Integer> joined() {
    return spanFlips.stream().filter(state::spans).toList();
  }

  /** The switches that went out of the span. */
  List<Integer> left() {
    return spanFlips.stream().filter(switchKey -> !state.spans(switchKey)).toList();
  }

  Difference difference() {
    Set<UniversalRule> gone = new LinkedHashSet<>();
    rulesBefore.forEach(rules -> gone.addAll(rules.get()));
    List<UniversalRule> added = new ArrayList<>();
    for (long id : touched) {
      for (UniversalRule rule : rulesOf(id).get()) {
        if (!gone.remove(rule)) {
          added.add(rule);
        }
      }
    }
    var difference = new Difference(new ArrayList<>(gone), added);
    hostFlips.forEach((group, flipped) -> compareGroup(group, flipped, difference));
    return difference;
  }

  /** Notes what a record will affect, before any is stored. */
  private void note(ConfigRecord record) {
    long id = TenantState.id(record.kind(), record.key());
    touched.add(id);
    if (record.kind() == Kind.SECURITY_GROUP) {
      groupsBefore.put(record.key(), state.get(id));
      hostFlips.put(record.key(), new TreeSet<>());
    } else if (record instanceof ConfigRecord.Put(Subnet now)
        && state.get(id) instanceof Subnet before
        && before.network() != now.network()) {
      state.portsOf(now.key()).forEach(port -> touched.add(TenantState.id(Kind.PORT, port)));
    }
  }

  /** The rules of a resource as it is stored now, to be built later if they are needed. */
  private Supplier<List<UniversalRule>> rulesOf(long id) {
    return switch (state.get(id)) {
      case Port port -> {
        int network = state.networkOf(port);
        yield () ->
            Stream.concat(
                    Pipeline.spanRules(port, network).stream(),
                    Pipeline.localRules(port, network).stream())
                .toList();
      }
      case Subnet subnet -> () -> Pipeline.spanRules(subnet);
      case Router router -> () -> Pipeline.spanRules(router);
      case null, default -> List::of;
    };
  }

  private void compareGroup(int group, SortedSet<Integer> flipped, Difference into) {
    boolean edited = groupsBefore.containsKey(group);
    if (!edited && flipped.isEmpty()) {
      return;
    }
    Set<EncodedRule> now = allowRules(state.get(TenantState.id(Kind.SECURITY_GROUP, group)));
    Set<EncodedRule> before = edited ? allowRules(groupsBefore.get(group)) : now;
    Tally hosts = state.hostsOf(group);
    for (int host : flipped) {
      if (hosts.has(host)) {
        place(now, host, into.added);
      } else {
        place(before, host, into.removed);
      }
    }
    if (edited) {
      List<EncodedRule> revoked = before.stream().filter(rule -> !now.contains(rule)).toList();
      List<EncodedRule> granted = now.stream().filter(rule -> !before.contains(rule)).toList();
      for (int host : hosts.switches()) {
        if (!flipped.contains(host)) {
          place(revoked, host, into.removed);
          place(granted, host, into.added);
        }
      }
    }
  }

  private static Set<EncodedRule> allowRules(@Nullable Resource stored) {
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
