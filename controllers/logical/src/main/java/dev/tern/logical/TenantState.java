package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Extent.Site;
import dev.tern.model.Resource;
import dev.tern.node.Placement;
import dev.tern.pipeline.Facts;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.Recipe;
import dev.tern.pipeline.Recipe.Source;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's resources, with the indexes that say what a change affects. It holds no rules: they
 * are cheaper to build again than to keep. Records may be stored in any order, and references
 * resolve once a whole group is in.
 */
final class TenantState implements Facts {
  /** Told when a switch gains its first, or loses its last, reason to hold something. */
  interface Flips {
    Flips IGNORED = new Flips() {};

    default void span(int switchKey) {}

    default void host(int group, int switchKey) {}

    default void hostNode(int group, int node) {}
  }

  /** Where a security group is enforced: members by switch, and such switches by chassis node. */
  record Hosts(Tally switches, Tally nodes) {
    Hosts() {
      this(new Tally(), new Tally());
    }
  }

  private final int key;
  private final Placement chassis;
  private final Long2ObjectMap<Resource> resources = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<LongSet> readers = new Long2ObjectOpenHashMap<>(2);
  private final Int2ObjectMap<Hosts> hostsOfGroup = new Int2ObjectOpenHashMap<>(2);
  private final Tally span = new Tally();
  private final int[] sitesOnNode;

  TenantState(int key, Placement chassis) {
    this.key = key;
    this.chassis = chassis;
    this.sitesOnNode = new int[chassis.nodes()];
  }

  int key() {
    return key;
  }

  void store(ConfigRecord record, Flips flips) {
    long id = Source.id(record.kind(), record.key());
    Resource now = record instanceof ConfigRecord.Put(Resource resource) ? resource : null;
    Resource before = now == null ? resources.remove(id) : resources.put(id, now);
    if (before != null) {
      index(id, Pipeline.recipe(before), -1, flips);
    }
    if (now != null) {
      index(id, Pipeline.recipe(now), 1, flips);
    }
  }

  private void index(long id, Recipe recipe, int step, Flips flips) {
    for (Source source : recipe.reads()) {
      long read = source.id();
      LongSet others = readers.computeIfAbsent(read, _ -> new LongOpenHashSet(2));
      if (step > 0) {
        others.add(id);
      } else {
        others.remove(id);
      }
      if (others.isEmpty()) {
        readers.remove(read);
      }
    }
    for (Site site : recipe.sites()) {
      count(site, step, flips);
    }
  }

  private void count(Site site, int step, Flips flips) {
    int home = site.switchKey();
    int[] nodes = chassis.nodesOf(home);
    for (int node : nodes) {
      sitesOnNode[node] += step;
    }
    if (span.add(home, step)) {
      flips.span(home);
    }
    for (int group : site.enforced()) {
      Hosts hosts = hostsOfGroup.computeIfAbsent(group, _ -> new Hosts());
      if (hosts.switches.add(home, step)) {
        flips.host(group, home);
        for (int node : nodes) {
          if (hosts.nodes.add(node, step)) {
            flips.hostNode(group, node);
          }
        }
      }
      if (hosts.switches.isEmpty()) {
        hostsOfGroup.remove(group);
      }
    }
  }

  boolean isEmpty() {
    return resources.isEmpty();
  }

  @Nullable Resource get(long id) {
    return resources.get(id);
  }

  @Override
  public Recipe.@Nullable Fact offeredBy(Source source) {
    Resource resource = get(source.id());
    return resource == null ? null : Pipeline.recipe(resource).offers();
  }

  /** The ids of those whose rules read a resource's fact, in no particular order. */
  LongSet readersOf(long id) {
    return readers.getOrDefault(id, LongSet.of());
  }

  Hosts hostsOf(int group) {
    Hosts hosts = hostsOfGroup.get(group);
    return hosts == null ? new Hosts() : hosts;
  }

  boolean spans(int switchKey) {
    return span.has(switchKey);
  }

  boolean reaches(int chassisNode) {
    return sitesOnNode[chassisNode] > 0;
  }

  /** Copies references and nothing more, so it is quick. */
  TenantImage image() {
    return new TenantImage(key, chassis, resources.values().toArray(new Resource[0]));
  }
}
