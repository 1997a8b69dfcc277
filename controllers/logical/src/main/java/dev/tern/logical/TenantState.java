package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Extent.Site;
import dev.tern.model.Resource;
import dev.tern.node.Shards;
import dev.tern.pipeline.Audience;
import dev.tern.pipeline.Audiences;
import dev.tern.pipeline.Facts;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.Recipe;
import dev.tern.pipeline.Recipe.Source;
import dev.tern.stream.Lane;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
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

    /** Comes with the chassis shards that enforced the group until now. */
    default void host(int group, int switchKey, Shards before) {}
  }

  private final int key;
  private final Shards nowhere;
  private final Long2ObjectMap<Resource> resources = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<LongSet> readers = new Long2ObjectOpenHashMap<>(2);
  private final Int2ObjectMap<SwitchTally> hostsOfGroup = new Int2ObjectOpenHashMap<>(2);

  /** How many ports an {@link Audience} has. */
  private int listeners;

  private @Nullable Audiences audiences;

  private SwitchTally span;
  private long rules;
  private long bytes;
  private long replacedBytes;

  /** By lane, what {@link #replacedBytes} will be once all that was lent is counted. */
  private final Map<Lane, Long> lentUntil = new EnumMap<>(Lane.class);

  /** Takes the empty set of chassis shards. */
  TenantState(int key, Shards nowhere) {
    this.key = key;
    this.nowhere = nowhere;
    this.span = new SwitchTally(nowhere);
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
      listeners -= Audience.has(before) ? 1 : 0;
      int replaced = HeapSize.of(before);
      bytes -= replaced;
      replacedBytes += replaced;
    }
    if (now != null) {
      index(id, Pipeline.recipe(now), 1, flips);
      bytes += HeapSize.of(now);
      listeners += Audience.has(now) ? 1 : 0;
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
    rules += (long) step * PlacedRecipe.cost(recipe);

    for (Site site : recipe.sites()) {
      count(site, step, flips);
    }
  }

  private void count(Site site, int step, Flips flips) {
    int home = site.switchKey();

    if (span.add(home, step)) {
      flips.span(home);
    }
    for (int group : site.enforced()) {
      SwitchTally hosts = hostsOfGroup.computeIfAbsent(group, _ -> new SwitchTally(nowhere));
      Shards before = hosts.shards();
      if (hosts.add(home, step)) {
        flips.host(group, home, before);
      }
      if (hosts.shards().isEmpty()) {
        hostsOfGroup.remove(group);
      }
    }
  }

  void clear() {
    resources.clear();
    readers.clear();
    audiences = null;
    listeners = 0;
    hostsOfGroup.clear();
    span = new SwitchTally(nowhere);
    replacedBytes += bytes;
    rules = bytes = 0;
  }

  /** About how much memory all the resources took that it has ever replaced or deleted. */
  long replacedBytes() {
    return replacedBytes;
  }

  /** A part in the lane's history refers to its present resources, and does not count them. */
  void lend(Lane lane) {
    lentUntil.put(lane, replacedBytes + bytes);
  }

  /** How much of what it has replaced since an earlier figure the lane may keep alive. */
  long keptAliveBy(Lane lane, long earlierReplacedBytes) {
    return Math.max(
        0, Math.min(replacedBytes, lentUntil.getOrDefault(lane, 0L)) - earlierReplacedBytes);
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

  /**
   * Its audiences, or null if it has had no listener and these records bring none. They are made
   * for the first group that needs them, and each group from then on must edit them.
   */
  @Nullable Audiences audiencesBefore(List<ConfigRecord> records) {
    if (audiences == null && (listeners > 0 || bringAListener(records))) {
      audiences = new Audiences(resources.values(), this);
    }
    return audiences;
  }

  private static boolean bringAListener(List<ConfigRecord> records) {
    for (int i = 0; i < records.size(); i++) {
      if (records.get(i) instanceof ConfigRecord.Put(Resource now) && Audience.has(now)) {
        return true;
      }
    }
    return false;
  }

  /** Where a security group is enforced. */
  SwitchTally hostsOf(int group) {
    SwitchTally hosts = hostsOfGroup.get(group);
    return hosts == null ? new SwitchTally(nowhere) : hosts;
  }

  SwitchTally span() {
    return span;
  }

  /**
   * About how many rules it has, without those of security groups. Each resource counts as one
   * more, since it takes time too.
   */
  long rules() {
    return rules + resources.size();
  }

  void forEach(Consumer<Resource> action) {
    resources.values().forEach(action);
  }

  /** Copies references and nothing more, so it is quick. */
  TenantImage image() {
    return new TenantImage(key, resources.values().toArray(new Resource[0]));
  }
}
