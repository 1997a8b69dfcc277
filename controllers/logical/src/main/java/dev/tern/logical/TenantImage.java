package dev.tern.logical;

import dev.tern.model.Extent.Site;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import dev.tern.pipeline.Facts;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.Recipe;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.UniversalRule;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A tenant's resources at one moment, and the records that take a chassis node from knowing nothing
 * of the tenant to that moment. They serve snapshots, and a span that first reaches a feed.
 */
final class TenantImage {
  private static final Comparator<Resource> REFERRED_TO_FIRST =
      Comparator.comparing(Resource::kind).thenComparingInt(Resource::key);
  private static final int OWN_BYTES = 512;
  private static final int REFERENCE_BYTES = 8;

  final int tenant;
  private final Resource[] resources;

  TenantImage(int tenant, Resource[] resources) {
    this.tenant = tenant;
    this.resources = resources;
  }

  /** Without the resources. Those are counted as they are replaced. */
  long bytes() {
    return OWN_BYTES + (long) REFERENCE_BYTES * resources.length;
  }

  /** Writes the rules of the whole span, and what is particular to the switches of these shards. */
  void write(Shards chosen, CompiledGroups groups, RoutedRecords out) {
    pieces(chosen, groups).forEachRemaining(out::addAll);
  }

  /**
   * One feed's records, built a resource at a time as they are read, so a large tenant causes no
   * long pause.
   */
  Iterator<byte[]> snapshot(Shards feed, CompiledGroups groups) {
    return new FlatIterator<>(pieces(feed, groups), piece -> piece.recordsFor(feed).iterator());
  }

  private Iterator<RoutedRecords> pieces(Shards chosen, CompiledGroups groups) {
    Resource[] sorted = resources.clone();
    Arrays.sort(sorted, REFERRED_TO_FIRST);
    var reading = new Reading(chosen, groups, Facts.among(Arrays.asList(sorted)));
    return IntStream.rangeClosed(0, sorted.length)
        .mapToObj(i -> i < sorted.length ? reading.rulesOf(sorted[i]) : reading.memberships())
        .iterator();
  }

  /** What one pass over the resources has seen so far. */
  private final class Reading {
    private final Shards chosen;
    private final CompiledGroups groupRules;
    private final Facts facts;
    private final Map<Integer, SecurityGroup> groups = new HashMap<>();

    /** The shards that enforce each group. Its audience grows with them until the pass ends. */
    private final Map<Integer, BitSet> hosts = new HashMap<>();

    private final Set<ChassisRecord> memberships = new LinkedHashSet<>();

    Reading(Shards chosen, CompiledGroups groupRules, Facts facts) {
      this.chosen = chosen;
      this.groupRules = groupRules;
      this.facts = facts;
    }

    RoutedRecords rulesOf(Resource resource) {
      var records = new RoutedRecords();
      if (resource instanceof SecurityGroup group) {
        groups.put(group.key(), group);
      }
      Recipe recipe = Pipeline.recipe(resource);
      List<Recipe.Fact> read = facts.readBy(recipe);
      add(recipe.spanRules(read), records);
      for (Site site : recipe.sites()) {
        if (chosen.own(site.switchKey())) {
          add(recipe.localRules(site, read), records);
          addMemberships(site, records);
        }
      }
      return records;
    }

    /** A group's rules come with its first member. */
    private void addMemberships(Site site, RoutedRecords records) {
      int home = site.switchKey();
      memberships.add(new ChassisRecord.SpanJoin(tenant, home));
      for (int group : site.enforced()) {
        memberships.add(new ChassisRecord.Enforce(tenant, home, group));
        BitSet enforcing = hosts.computeIfAbsent(group, _ -> new BitSet());
        if (enforcing.isEmpty()) {
          records.add(
              feed -> enforcing.intersects(feed.indexes()),
              groupRules.of(Objects.requireNonNull(groups.get(group))));
        }
        enforcing.set(Shard.of(home, chosen.count()));
      }
    }

    RoutedRecords memberships() {
      var records = new RoutedRecords();
      memberships.forEach(records::add);
      return records;
    }

    private static void add(List<UniversalRule> rules, RoutedRecords records) {
      rules.forEach(rule -> records.add(new ChassisRecord.RuleAdd(rule)));
    }
  }
}
