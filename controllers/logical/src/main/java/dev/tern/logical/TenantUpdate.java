package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.node.Shards;
import dev.tern.node.Wire;
import dev.tern.pipeline.Audiences;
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
import org.jspecify.annotations.Nullable;

/**
 * Applies one group's records to one tenant, and works out its {@link TenantPart}s without building
 * a rule. A feed that had the tenant gets the {@link TenantDifference}, and one that the span first
 * reaches gets the {@link WholeTenant}. Which it is follows from the log and the feed's shards,
 * never from what a receiver holds. Everything is visited in key order, so the result does not
 * depend on how the state came to be.
 */
final class TenantUpdate implements TenantState.Flips {
  /** Either is null if no feed could need it. */
  record Parts(@Nullable TenantDifference difference, @Nullable WholeTenant catchUp) {}

  /** Where a security group was enforced, and where it gained its first member or lost its last. */
  private record GroupFlips(Shards before, IntSortedSet switches) {}

  private final TenantState state;
  private final LongSet touched = new LongOpenHashSet(2);

  /** The groups that were written, as they were. */
  private final Map<Integer, @Nullable Resource> groupsBefore = new HashMap<>();

  private final IntSortedSet spanFlips = new IntAVLTreeSet();
  private final SortedMap<Integer, GroupFlips> groupFlips = new TreeMap<>();

  private TenantUpdate(TenantState state) {
    this.state = state;
  }

  static Parts apply(TenantState state, List<ConfigRecord> records) {
    for (ConfigRecord record : records) {
      if (record.kind() == Kind.TENANT && record instanceof ConfigRecord.Delete) {
        return remove(state);
      }
    }
    return new TenantUpdate(state).apply(records);
  }

  /** All that it owns goes with it, and each of its switches only leaves. */
  private static Parts remove(TenantState state) {
    SwitchTally span = state.span();

    state.clear();
    var part =
        new TenantDifference(
            state.key(), span.shards(), state.span().shards(), List.of(), 0, List.of());
    for (int switchKey : span.switches()) {
      part.add(new ChassisRecord.SpanLeave(state.key(), switchKey));
    }
    return new Parts(span.shards().isEmpty() ? null : part, null);
  }

  private Parts apply(List<ConfigRecord> records) {
    Shards reached = state.span().shards();
    records.forEach(this::note);
    long[] ids = touched.toLongArray();
    Arrays.sort(ids);
    List<PlacedRecipe> before = place(ids);
    Audiences audiences = state.audiencesBefore(records);
    if (audiences != null) {
      audiences.beginEdit();
      count(ids, audiences, -1);
    }
    long replaced = state.replacedBytes();
    records.forEach(record -> state.store(record, this));
    Shards reaches = state.span().shards();
    List<PlacedRecipe> after = reached.isEmpty() ? List.of() : place(ids);
    if (audiences != null) {
      var were = new ArrayList<Recipe>();
      var are = new ArrayList<Recipe>();
      count(ids, audiences, 1);
      audiences.endEdit(
          (was, is) -> {
            were.add(was);
            are.add(is);
          });
      before = PlacedRecipe.followedBy(before, were);
      after = PlacedRecipe.followedBy(after, are);
    }
    return new Parts(
        reached.isEmpty()
            ? null
            : withMemberships(
                new TenantDifference(
                    state.key(),
                    reached,
                    reaches,
                    before,
                    state.replacedBytes() - replaced,
                    after)),
        catchUp(reached));
  }

  private void count(long[] ids, Audiences audiences, int step) {
    for (long id : ids) {
      Resource resource = state.get(id);
      if (resource != null) {
        audiences.count(resource, state, step);
      }
    }
  }

  private @Nullable WholeTenant catchUp(Shards reached) {
    var pioneers = new IntArrayList(0);
    for (int switchKey : spanFlips) {
      if (!reached.own(switchKey)) {
        pioneers.add(switchKey);
      }
    }
    return pioneers.isEmpty()
        ? null
        : new WholeTenant(state.image(), state.rules(), reached, pioneers.toIntArray());
  }

  private TenantDifference withMemberships(TenantDifference part) {
    for (int switchKey : spanFlips) {
      if (state.span().has(switchKey)) {
        part.add(new ChassisRecord.SpanJoin(state.key(), switchKey));
      }
    }
    groupFlips.forEach((group, flips) -> compareGroup(group, flips, part));
    for (int switchKey : spanFlips) {
      if (!state.span().has(switchKey)) {
        part.add(new ChassisRecord.SpanLeave(state.key(), switchKey));
      }
    }
    return part;
  }

  /** Notes what a record will affect, before any is stored. */
  private void note(ConfigRecord record) {
    long id = Source.id(record.kind(), record.key());
    Resource before = state.get(id);
    if (before != null
        && record instanceof ConfigRecord.Put(Resource now)
        && differOnlyInRevision(before, now)) {
      return;
    }
    if (record.kind() == Kind.SECURITY_GROUP) {
      groupsBefore.put(record.key(), before);
      flipsOf(record.key(), state.hostsOf(record.key()).shards());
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

  /** Labels and descriptions do not come to this layer, but they raise the revision. */
  private static boolean differOnlyInRevision(Resource before, Resource now) {
    return Arrays.equals(Wire.toBytes(before::writeFields), Wire.toBytes(now::writeFields));
  }

  /** Neighbours mostly read the same facts, and then share one copy. */
  private List<PlacedRecipe> place(long[] ids) {
    List<Recipe.Fact> last = List.of();
    var resources = new ArrayList<@Nullable Resource>(ids.length);
    var facts = new ArrayList<List<Recipe.Fact>>(ids.length);
    for (long id : ids) {
      Resource resource = state.get(id);
      List<Recipe.Fact> read =
          resource == null ? List.of() : state.readBy(Pipeline.recipe(resource));
      last = read.equals(last) ? last : read;
      resources.add(resource);
      facts.add(last);
    }
    return PlacedRecipe.listOf(resources, facts);
  }

  private void compareGroup(int key, GroupFlips flips, TenantDifference part) {
    SwitchTally hosts = state.hostsOf(key);
    if (state.get(Source.id(Kind.SECURITY_GROUP, key)) instanceof SecurityGroup now) {
      part.introduce(now, flips.before, hosts.shards());
      if (groupsBefore.get(key) instanceof SecurityGroup before
          && !before.rules().equals(now.rules())) {
        part.edit(before, now, flips.before, hosts);
      }
    }
    for (int host : flips.switches) {
      if (hosts.has(host)) {
        part.add(new ChassisRecord.Enforce(state.key(), host, key));
      } else if (state.span().has(host)) {
        part.add(new ChassisRecord.Lift(state.key(), host, key));
      }
    }
  }

  @Override
  public void span(int switchKey) {
    toggle(spanFlips, switchKey);
  }

  @Override
  public void host(int group, int switchKey, Shards before) {
    toggle(flipsOf(group, before).switches, switchKey);
  }

  private GroupFlips flipsOf(int group, Shards before) {
    return groupFlips.computeIfAbsent(group, _ -> new GroupFlips(before, new IntAVLTreeSet()));
  }

  /** What flips twice within a group has not changed. */
  private static void toggle(IntSortedSet flipped, int key) {
    if (!flipped.add(key)) {
      flipped.remove(key);
    }
  }
}
