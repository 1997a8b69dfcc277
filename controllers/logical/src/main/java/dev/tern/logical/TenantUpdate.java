package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.node.Placement;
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
 * rule. A chassis node that the span stays in gets the difference, one that it first reaches gets
 * everything, and one that it leaves gets only the leaves. Which of these it is follows from the
 * log alone, never from what a receiver holds. Everything is visited in key order, so the result
 * does not depend on how the state came to be.
 */
final class TenantUpdate implements TenantState.Flips {
  /** Where a security group gained its first member or lost its last. */
  private record GroupFlips(IntSortedSet switches, IntSortedSet nodes) {}

  private final TenantState state;
  private final Placement chassis;
  private final boolean[] reachedBefore;
  private final LongSet touched = new LongOpenHashSet(2);

  /** The groups that were written, as they were. */
  private final Map<Integer, @Nullable Resource> groupsBefore = new HashMap<>();

  private final IntSortedSet spanFlips = new IntAVLTreeSet();
  private final SortedMap<Integer, GroupFlips> groupFlips = new TreeMap<>();

  private TenantUpdate(TenantState state, Placement chassis) {
    this.state = state;
    this.chassis = chassis;
    this.reachedBefore = new boolean[chassis.nodes()];
    for (int node = 0; node < chassis.nodes(); node++) {
      reachedBefore[node] = state.reaches(node);
    }
  }

  static Part apply(TenantState state, List<ConfigRecord> records, Placement chassis) {
    return new TenantUpdate(state, chassis).apply(records);
  }

  private Part apply(List<ConfigRecord> records) {
    records.forEach(this::note);
    long[] ids = touched.toLongArray();
    Arrays.sort(ids);
    List<Placed> before = place(ids);
    records.forEach(record -> state.store(record, this));
    var part = new Part(state.key(), chassis, nodes(this::stays));
    part.rewrite(before, place(ids));
    int[] fresh = nodes(node -> !reachedBefore[node] && state.reaches(node));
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
      for (long reader : state.readersOf(id)) {
        touched.add(reader);
        touched.addAll(state.readersOf(reader)); // Its own fact may lead here.
      }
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
      int[] first = flips.nodes.intStream().filter(hosts.nodes()::has).toArray();
      part.introduce(now, first);
      if (groupsBefore.get(key) instanceof SecurityGroup before
          && !before.rules().equals(now.rules())) {
        int[] kept =
            IntStream.of(hosts.nodes().keys())
                .filter(node -> !flips.nodes.contains(node))
                .toArray();
        part.edit(before, now, hosts.switches().keys(), kept);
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

  private boolean stays(int node) {
    return reachedBefore[node] && state.reaches(node);
  }

  private int[] nodes(IntPredicate which) {
    var chosen = new IntArrayList(reachedBefore.length);
    for (int node = 0; node < reachedBefore.length; node++) {
      if (which.test(node)) {
        chosen.add(node);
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
  public void hostNode(int group, int node) {
    toggle(flipsOf(group).nodes, node);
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
