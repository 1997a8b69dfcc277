package dev.tern.logical;

import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.openflow.EncodedRule;
import dev.tern.pipeline.Pipeline;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * A tenant's resources at one moment, and the records that take a chassis shard from knowing
 * nothing of the tenant to that moment. They serve snapshots, and a span that first reaches a
 * shard. Records are built one resource at a time as they are read, so a large tenant causes no
 * long pause.
 */
final class TenantImage {
  private static final Comparator<Resource> REFERRED_TO_FIRST =
      Comparator.comparing(Resource::kind).thenComparingInt(Resource::key);

  private final int tenant;
  private final Resource[] resources;

  TenantImage(int tenant, Resource[] resources) {
    this.tenant = tenant;
    this.resources = resources;
  }

  /** The rules of the whole span, and the joins and local rules of the chosen switches. */
  Iterator<ChassisRecord> records(IntPredicate chosen) {
    Arrays.sort(resources, REFERRED_TO_FIRST);
    var reading = new Reading(chosen);
    return new FlatIterator<>(
        Arrays.asList(resources).iterator(), resource -> reading.recordsOf(resource).iterator());
  }

  /** What one pass over the resources has seen so far. */
  private final class Reading {
    private record Hosted(int group, int switchKey) {}

    private final IntPredicate chosen;
    private final Map<Integer, Integer> networkOfSubnet = new HashMap<>();
    private final Map<Integer, Set<EncodedRule>> rulesOfGroup = new HashMap<>();
    private final Set<Integer> joined = new HashSet<>();
    private final Set<Hosted> hosted = new HashSet<>();

    Reading(IntPredicate chosen) {
      this.chosen = chosen;
    }

    List<ChassisRecord> recordsOf(Resource resource) {
      List<ChassisRecord> records = new ArrayList<>();
      switch (resource) {
        case Router router -> add(Pipeline.spanRules(router), records);
        case Subnet subnet -> {
          networkOfSubnet.put(subnet.key(), subnet.network());
          add(Pipeline.spanRules(subnet), records);
        }
        case SecurityGroup group ->
            rulesOfGroup.put(group.key(), Pipeline.allowRules(group).keySet());
        case Port port -> addPort(port, records);
        default -> {}
      }
      return records;
    }

    private void addPort(Port port, List<ChassisRecord> records) {
      int network = Objects.requireNonNull(networkOfSubnet.get(port.subnet()));
      add(Pipeline.spanRules(port, network), records);
      Port.Binding binding = port.binding();
      if (binding == null || !chosen.test(binding.switchKey())) {
        return;
      }
      int home = binding.switchKey();
      if (joined.add(home)) {
        records.add(new ChassisRecord.SpanJoin(tenant, home));
      }
      add(Pipeline.localRules(port, network), records);
      for (int group : Pipeline.enforcedGroups(port)) {
        if (hosted.add(new Hosted(group, home))) {
          for (EncodedRule rule : Objects.requireNonNull(rulesOfGroup.get(group))) {
            records.add(new ChassisRecord.RuleAdd(new UniversalRule.Local(tenant, home, rule)));
          }
        }
      }
    }

    private static void add(List<UniversalRule> rules, List<ChassisRecord> records) {
      rules.forEach(rule -> records.add(new ChassisRecord.RuleAdd(rule)));
    }
  }
}
