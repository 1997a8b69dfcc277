package dev.tern.logical;

import dev.tern.model.Extent.Site;
import dev.tern.model.Network;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import dev.tern.pipeline.Audiences;
import dev.tern.pipeline.Facts;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.Recipe;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  int size() {
    return resources.length;
  }

  /** Without the resources. Those are counted as they are replaced. */
  long bytes() {
    return OWN_BYTES + (long) REFERENCE_BYTES * resources.length;
  }

  /**
   * @param earlier see {@link UndoLog#undo}
   */
  TenantImage undone(Long2ObjectMap<@Nullable Resource> earlier) {
    return new TenantImage(
        tenant, UndoLog.undo(Stream.of(resources), earlier).toArray(Resource[]::new));
  }

  /** Writes the rules of the whole span, and what is particular to the switches of these shards. */
  void write(Shards chosen, CompiledGroups groups, RoutedRecords out) {
    new Layout(chosen, groups).write(0, 1, out);
  }

  /** What a look at all resources shows. With that, any threads can write slices of the records. */
  final class Layout {
    /**
     * A group's rules come with its first member.
     *
     * @param first the index of that resource
     * @param shards those that enforce it
     */
    private record Enforced(int first, BitSet shards) {}

    private final Shards chosen;
    private final CompiledGroups groupRules;
    private final Resource[] sorted = resources.clone();
    private final Facts facts;
    private final Audiences audiences;
    private final Map<Integer, SecurityGroup> groups = new HashMap<>();
    private final Map<Integer, Enforced> enforced = new HashMap<>();
    private final Set<ChassisRecord> memberships = new LinkedHashSet<>();
    private final BitSet reached = new BitSet();

    Layout(Shards chosen, CompiledGroups groupRules) {
      this.chosen = chosen;
      this.groupRules = groupRules;
      Arrays.sort(sorted, REFERRED_TO_FIRST);
      facts = Facts.among(Arrays.asList(sorted));
      audiences = Audiences.among(Arrays.asList(sorted), facts);
      for (int index = 0; index < sorted.length; index++) {
        if (sorted[index] instanceof SecurityGroup group) {
          groups.put(group.key(), group);
        }
        for (Site site : Pipeline.recipe(sorted[index]).sites()) {
          if (chosen.own(site.switchKey())) {
            note(index, site);
          }
        }
      }
    }

    private void note(int index, Site site) {
      int home = site.switchKey();
      int shard = Shard.of(home, chosen.count());
      reached.set(shard);
      memberships.add(new ChassisRecord.SpanJoin(tenant, home));
      for (int group : site.enforced()) {
        memberships.add(new ChassisRecord.Enforce(tenant, home, group));
        enforced.computeIfAbsent(group, _ -> new Enforced(index, new BitSet())).shards.set(shard);
      }
    }

    /** Those of the chosen shards in which the span has a switch. */
    Shards reached() {
      return new Shards(chosen.count(), reached);
    }

    /** Writes one of so many slices. */
    void write(int slice, int slices, RoutedRecords out) {
      int end = (int) ((slice + 1L) * sorted.length / slices);
      for (int index = (int) ((long) slice * sorted.length / slices); index < end; index++) {
        writeRules(index, out);
      }
      if (slice == slices - 1) {
        memberships.forEach(out::add);
      }
    }

    private void writeRules(int index, RoutedRecords out) {
      writeRules(index, Pipeline.recipe(sorted[index]), out);
      if (sorted[index] instanceof Network network) {
        audiences.of(network.key(), chosen::own).forEach(part -> writeRules(index, part, out));
      }
    }

    private void writeRules(int index, Recipe recipe, RoutedRecords out) {
      List<Recipe.Fact> read = facts.readBy(recipe);
      add(recipe.spanRules(read), out);
      var written = new IntArraySet(0);
      for (Site site : recipe.sites()) {
        if (chosen.own(site.switchKey())) {
          add(recipe.localRules(site, read), out);
          for (int group : site.enforced()) {
            Enforced where = Objects.requireNonNull(enforced.get(group));
            if (where.first == index && written.add(group)) {
              out.add(
                  feed -> where.shards.intersects(feed.indexes()),
                  groupRules.of(Objects.requireNonNull(groups.get(group))));
            }
          }
        }
      }
    }

    private static void add(List<UniversalRule> rules, RoutedRecords records) {
      rules.forEach(rule -> records.add(new ChassisRecord.RuleAdd(rule)));
    }
  }
}
