package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.node.Shard;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.Recipe;
import dev.tern.pipeline.Recipe.Source;
import dev.tern.universal.ChassisRecord;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one group's records to one tenant, and works out its {@link Part} without building a
 * rule. A chassis shard that the span stays in gets the difference, one that it first reaches gets
 * everything, and one that it leaves gets only the leaves. Which of these it is follows from the
 * log alone, never from what a receiver holds. Everything is visited in key order, so the result
 * does not depend on how the state came to be.
 */
final class TenantUpdate implements TenantState.Flips {
  /** Where a security group gained its first member or lost its last. */
  private record GroupFlips(IntSortedSet switches, IntSortedSet shards) {}

  private final TenantState state;
  private final boolean[] reachedBefore;
  private final LongSet touched = new LongOpenHashSet(2);

  /** The groups that were written, as they were. */
  private final Map<Integer, @Nullable Resource> groupsBefore = new HashMap<>();

  private final IntSortedSet spanFlips = new IntAVLTreeSet();
  private final SortedMap<Integer, GroupFlips> groupFlips = new TreeMap<>();

  private TenantUpdate(TenantState state, int chassisShards) {
    this.state = state;
    this.reachedBefore = new boolean[chassisShards];
    for (int shard = 0; shard < chassisShards; shard++) {
      reachedBefore[shard] = state.reaches(shard);
    }
  }

  static Part apply(TenantState state, List<ConfigRecord> records, int chassisShards) {
    return new TenantUpdate(state, chassisShards).apply(records);
  }

  private Part apply(List<ConfigRecord> records) {
    records.forEach(this::note);
    long[] ids = touched.toLongArray();
    Arrays.sort(ids);
    List<Placed> before = place(ids);
    records.forEach(record -> state.store(record, this));
    var part = new Part(state.key(), reachedBefore.length, shards(this::stays));
    part.rewrite(before, place(ids));
    int[] fresh = shards(shard -> !reachedBefore[shard] && state.reaches(shard));
    if (fresh.length > 0) {
      LogicalMetrics.CATCH_UPS.inc(fresh.length);
      part.catchUp(state.image(), fresh);
    }
    for (int switchKey : spanFlips) {
      if (state.spans(switchKey)) {
        part.add(new ChassisRecord.SpanJoin(state.key(), switchKey));
      }
    }
    groupFlips.forEach((group, flips) -> compareGroup(group, flips, part));
    for (int switchKey : spanFlips) {
      if (!state.spans(switchKey)) {
        part.add(new ChassisRecord.SpanLeave(state.key(), switchKey));
      }
    }
    return part;
  }

  /** Notes what a record will affect, before any is stored. */
  private void note(ConfigRecord record) {
    long id = Source.id(record.kind(), record.key());
    Resource before = state.get(id);
    if (record.kind() == Kind.SECURITY_GROUP) {
      groupsBefore.put(record.key(), before);
      flipsOf(record.key());
    }
    touched.add(id);
    if (before != null
        && record instanceof ConfigRecord.Put(Resource now)
        && !Objects.equals(Pipeline.recipe(before).offers(), Pipeline.recipe(now).offers())) {
      touched.addAll(state.readersOf(id));
    }
  }

  private List<Placed> place(long[] ids) {
    var placed = new ArrayList<Placed>(ids.length);
    for (long id : ids) {
      Resource resource = state.get(id);
      Recipe recipe = resource == null ? Pipeline.NO_RULES : Pipeline.recipe(resource);
      placed.add(new Placed(recipe, state.readBy(recipe)));
    }
    return placed;
  }

  private void compareGroup(int key, GroupFlips flips, Part part) {
    TenantState.Hosts hosts = state.hostsOf(key);
    if (state.get(Source.id(Kind.SECURITY_GROUP, key)) instanceof SecurityGroup now) {
      int[] first = flips.shards.intStream().filter(hosts.shards()::has).toArray();
      part.introduce(now, first);
      if (groupsBefore.get(key) instanceof SecurityGroup before
          && !before.rules().equals(now.rules())) {
        part.edit(
            before,
            now,
            IntStream.of(hosts.switches().keys())
                .filter(host -> !flips.shards.contains(shardOf(host)))
                .toArray());
      }
    }
    for (int host : flips.switches) {
      if (hosts.switches().has(host)) {
        part.add(new ChassisRecord.Enforce(state.key(), host, key));
      } else if (state.spans(host)) {
        part.add(new ChassisRecord.Lift(state.key(), host, key));
      }
    }
  }

  private boolean stays(int shard) {
    return reachedBefore[shard] && state.reaches(shard);
  }

  private int shardOf(int switchKey) {
    return Shard.of(switchKey, reachedBefore.length);
  }

  private int[] shards(IntPredicate which) {
    var chosen = new IntArrayList(reachedBefore.length);
    for (int shard = 0; shard < reachedBefore.length; shard++) {
      if (which.test(shard)) {
        chosen.add(shard);
      }
    }
    return chosen.toIntArray();
  }

  @Override
  public void span(int switchKey) {
    toggle(spanFlips, switchKey);
  }

  @Override
  public void host(int group, int switchKey) {
    toggle(flipsOf(group).switches, switchKey);
  }

  @Override
  public void hostShard(int group, int shard) {
    toggle(flipsOf(group).shards, shard);
  }

  private GroupFlips flipsOf(int group) {
    return groupFlips.computeIfAbsent(
        group, _ -> new GroupFlips(new IntAVLTreeSet(), new IntAVLTreeSet()));
  }

  /** What flips twice within a group has not changed. */
  private static void toggle(IntSortedSet flipped, int key) {
    if (!flipped.add(key)) {
      flipped.remove(key);
    }
  }
}
