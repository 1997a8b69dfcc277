package dev.tern.logical;

import dev.tern.model.Extent.Site;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.node.Placement;
import dev.tern.pipeline.Facts;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.Recipe;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A tenant's resources at one moment, and the records that take a chassis node from knowing nothing
 * of the tenant to that moment. They serve snapshots, and a span that first reaches a node. Records
 * are built one resource at a time as they are read, so a large tenant causes no long pause.
 */
final class TenantImage {
  /** An encoded record, and the nodes that it goes to. */
  record Routed(int[] nodes, byte[] record) {}

  private static final Comparator<Resource> REFERRED_TO_FIRST =
      Comparator.comparing(Resource::kind).thenComparingInt(Resource::key);

  private final int tenant;
  private final Placement chassis;
  private final Resource[] resources;

  TenantImage(int tenant, Placement chassis, Resource[] resources) {
    this.tenant = tenant;
    this.chassis = chassis;
    this.resources = resources;
  }

  /** About how many rules it has, without those of security groups. */
  long cost() {
    return Arrays.stream(resources).map(Pipeline::recipe).mapToLong(Placed::cost).sum();
  }

  long bytes() {
    return Arrays.stream(resources).map(Pipeline::recipe).mapToLong(Placed::bytes).sum();
  }

  /** The rules of the whole span, and what is particular to the switches of these nodes. */
  Iterator<Routed> records(int[] chosen, CompiledGroups groups) {
    Resource[] sorted = resources.clone();
    Arrays.sort(sorted, REFERRED_TO_FIRST);
    var reading = new Reading(chosen, groups, Facts.among(Arrays.asList(sorted)));
    List<Supplier<Iterator<Routed>>> rulesFirst =
        List.of(
            () ->
                new FlatIterator<>(
                    Arrays.asList(sorted).iterator(), each -> reading.rulesOf(each).iterator()),
            () -> reading.memberships.stream().map(reading::route).iterator());
    return new FlatIterator<>(rulesFirst.iterator(), Supplier::get);
  }

  /** What one pass over the resources has seen so far. */
  private final class Reading {
    private record Hosted(int group, int node) {}

    private final int[] chosen;
    private final CompiledGroups groupRules;
    private final Facts facts;
    private final Map<Integer, SecurityGroup> groups = new HashMap<>();
    private final Set<Hosted> hosted = new HashSet<>();
    private final Set<ChassisRecord> memberships = new LinkedHashSet<>();

    Reading(int[] chosen, CompiledGroups groupRules, Facts facts) {
      this.chosen = chosen;
      this.groupRules = groupRules;
      this.facts = facts;
    }

    List<Routed> rulesOf(Resource resource) {
      List<Routed> records = new ArrayList<>();
      if (resource instanceof SecurityGroup group) {
        groups.put(group.key(), group);
      }
      Recipe recipe = Pipeline.recipe(resource);
      List<Recipe.Fact> read = facts.readBy(recipe);
      add(recipe.spanRules(read), records);
      for (Site site : recipe.sites()) {
        if (chassis.among(chosen, site.switchKey()).length > 0) {
          add(recipe.localRules(site, read), records);
          addMemberships(site, records);
        }
      }
      return records;
    }

    /** A group's rules come with its first member on each node. */
    private void addMemberships(Site site, List<Routed> records) {
      int home = site.switchKey();
      memberships.add(new ChassisRecord.SpanJoin(tenant, home));
      for (int group : site.enforced()) {
        memberships.add(new ChassisRecord.Enforce(tenant, home, group));
        for (int node : chassis.among(chosen, home)) {
          if (hosted.add(new Hosted(group, node))) {
            int[] to = {node};
            for (byte[] record : groupRules.of(Objects.requireNonNull(groups.get(group)))) {
              records.add(new Routed(to, record));
            }
          }
        }
      }
    }

    Routed route(ChassisRecord record) {
      int key = record.switchKey();
      return new Routed(
          key == ChassisRecord.WHOLE_SPAN ? chosen : chassis.among(chosen, key), record.encode());
    }

    private void add(List<UniversalRule> rules, List<Routed> records) {
      rules.forEach(rule -> records.add(route(new ChassisRecord.RuleAdd(rule))));
    }
  }
}
