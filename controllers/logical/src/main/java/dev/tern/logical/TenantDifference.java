package dev.tern.logical;

import static dev.tern.universal.ChassisRecord.WHOLE_SPAN;

import dev.tern.model.SecurityGroup;
import dev.tern.node.Digests;
import dev.tern.node.Shards;
import dev.tern.pipeline.Audience;
import dev.tern.pipeline.Recipe;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.UniversalRule;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * What changes of a tenant, for the feeds that had it. One that its span leaves gets only the
 * leaves.
 */
final class TenantDifference implements TenantPart {
  /** A security group's rules, for the feeds that did not enforce it and now do. */
  private record Introduction(SecurityGroup group, Predicate<Shards> audience) {}

  /**
   * A security group's new rules, for the switches that enforce it and the feeds that have the old
   * ones.
   */
  private record GroupEdit(
      SecurityGroup before, SecurityGroup now, int[] hosts, Predicate<Shards> audience) {}

  private static final int OWN_BYTES = 512;
  private static final int MEMBERSHIP_BYTES = 32;

  private static final int PLACE_BYTES = 16;

  /** A fact, or an introduction or an edit with its audience. */
  private static final int ITEM_BYTES = 96;

  private static final int REWRITES_PER_TASK = 256;

  private final int tenant;
  private final Shards reached;
  private final Shards reaches;
  private final List<PlacedRecipe> before;
  private final List<PlacedRecipe> after;
  private final boolean rewritesSpan;
  private final List<Introduction> introductions = new ArrayList<>();
  private final List<GroupEdit> edits = new ArrayList<>();
  private final List<ChassisRecord> memberships = new ArrayList<>();
  private final long replacedBytes;
  private long cost;

  /**
   * Takes the span's chassis shards, and the resources that change, as they were and as they are.
   *
   * @param replacedBytes the memory of those that the tenant has no more
   */
  TenantDifference(
      int tenant,
      Shards reached,
      Shards reaches,
      List<PlacedRecipe> before,
      long replacedBytes,
      List<PlacedRecipe> after) {
    this.tenant = tenant;
    this.reached = reached;
    this.reaches = reaches;
    this.before = before;
    this.replacedBytes = replacedBytes;
    this.after = after;
    for (int i = 0; i < before.size() && !reaches.isEmpty(); i++) {
      Recipe was = before.get(i).recipe();
      Recipe is = after.get(i).recipe();
      cost += PlacedRecipe.cost(was.apartFrom(is)) + PlacedRecipe.cost(is.apartFrom(was));
    }
    rewritesSpan = cost > 0;
  }

  void introduce(SecurityGroup group, Shards enforced, Shards enforce) {
    if (!enforced.include(enforce)) {
      introductions.add(
          new Introduction(group, feed -> enforce.meet(feed) && !enforced.meet(feed)));
      cost += CompiledGroups.cost(group);
    }
  }

  void edit(SecurityGroup was, SecurityGroup now, Shards enforced, SwitchTally hosts) {
    Shards enforce = hosts.shards();
    if (!enforced.isEmpty() && !enforce.isEmpty()) {
      edits.add(
          new GroupEdit(
              was, now, hosts.switches(), feed -> enforce.meet(feed) && enforced.meet(feed)));
      cost += CompiledGroups.cost(was) + CompiledGroups.cost(now);
    }
  }

  /** A switch joins or leaves the span, or begins or ceases to enforce a group. */
  void add(ChassisRecord membership) {
    memberships.add(membership);
  }

  @Override
  public int tenant() {
    return tenant;
  }

  @Override
  public Predicate<Shards> audience() {
    return reached::meet;
  }

  @Override
  public long cost() {
    return cost;
  }

  @Override
  public long bytes() {
    long bytes = OWN_BYTES + replacedBytes + bytesOf(before) + bytesOf(after);
    for (GroupEdit edit : edits) {
      bytes += (long) Integer.BYTES * edit.hosts.length;
    }
    return bytes
        + (long) MEMBERSHIP_BYTES * memberships.size()
        + (long) ITEM_BYTES * (introductions.size() + edits.size());
  }

  private static long bytesOf(List<PlacedRecipe> all) {
    long bytes = 0;
    List<Recipe.Fact> last = List.of();
    for (PlacedRecipe each : all) {
      bytes +=
          PLACE_BYTES + (each.facts().equals(last) ? 0L : (long) ITEM_BYTES * each.facts().size());
      bytes += each.recipe() instanceof Audience.Part part ? part.bytes() : 0;
      last = each.facts();
    }
    return bytes;
  }

  @Override
  public RoutedRecords holds() {
    IntSortedSet switches = new IntAVLTreeSet();
    memberships.forEach(record -> switches.add(record.switchKey()));
    edits.forEach(edit -> IntStream.of(edit.hosts).forEach(switches::add));
    var holds = new RoutedRecords();
    for (int switchKey : switches) {
      holds.add(new ChassisRecord.Hold(tenant, switchKey));
    }
    if (rewritesSpan) {
      var whole = new RoutedRecords();
      whole.add(new ChassisRecord.Hold(tenant, WHOLE_SPAN));
      holds.add(reaches::meet, whole);
    }
    return holds;
  }

  /** All removals come before any addition, since one resource may take over another's rule. */
  @Override
  public Supplier<RoutedRecords> divide(CompiledGroups groups, Consumer<Runnable> tasks) {
    var removals = new ArrayList<RoutedRecords>();
    var additions = new ArrayList<RoutedRecords>();
    var rest = new RoutedRecords();
    tasks.accept(() -> writeRest(rest, groups));
    for (int first = 0; rewritesSpan && first < before.size(); first += REWRITES_PER_TASK) {
      int from = first;
      int to = Math.min(before.size(), first + REWRITES_PER_TASK);
      var removed = new RoutedRecords();
      var added = new RoutedRecords();
      removals.add(removed);
      additions.add(added);
      tasks.accept(() -> writeRewrites(from, to, removed, added));
    }
    return () -> {
      var rewrites = new RoutedRecords();
      removals.forEach(rewrites::addAll);
      additions.forEach(rewrites::addAll);
      var all = new RoutedRecords();
      all.add(reaches::meet, rewrites);
      all.addAll(rest);

      return all;
    };
  }

  /** What follows the rewrites. Memberships come last, since a node applies them all at once. */
  private void writeRest(RoutedRecords out, CompiledGroups groups) {
    for (Introduction each : introductions) {
      RoutedRecords cached = groups.of(each.group); // Packing must not copy it.
      out.addUnbuilt(each.audience, () -> cached, cached.bytes());
    }
    edits.forEach(edit -> out.add(edit.audience, recordsOf(edit, groups)));
    memberships.forEach(out::add);
  }

  private void writeRewrites(int from, int to, RoutedRecords removals, RoutedRecords additions) {
    IntSet left = new IntOpenHashSet(0);
    for (ChassisRecord record : memberships) {
      if (record instanceof ChassisRecord.SpanLeave) {
        left.add(record.switchKey());
      }
    }
    for (int i = from; i < to; i++) {
      PlacedRecipe was = before.get(i);
      PlacedRecipe is = after.get(i);
      Set<UniversalRule> gone = new LinkedHashSet<>(was.apartFrom(is).rules());
      for (UniversalRule rule : is.apartFrom(was).rules()) {
        if (!gone.remove(rule)) {
          additions.add(new ChassisRecord.RuleAdd(rule));
        }
      }
      for (UniversalRule rule : gone) {
        var add = new ChassisRecord.RuleAdd(rule);
        // A switch that leaves the span loses its local rules with the leave.
        if (!left.contains(add.switchKey())) {
          removals.add(add.switchKey(), ChassisRecord.removalOf(add.encode()));
        }
      }
    }
  }

  private RoutedRecords recordsOf(GroupEdit edit, CompiledGroups groups) {
    List<byte[]> were = groups.of(edit.before).recordsFor(reaches);
    List<byte[]> are = groups.of(edit.now).recordsFor(reaches);
    var records = new RoutedRecords();
    without(were, are).forEach(record -> records.add(WHOLE_SPAN, ChassisRecord.removalOf(record)));
    without(are, were).forEach(record -> records.add(WHOLE_SPAN, record));
    return records;
  }

  private static List<byte[]> without(List<byte[]> records, List<byte[]> others) {
    Set<Long> ids = new HashSet<>();
    others.forEach(record -> ids.add(Digests.of(record)));
    return records.stream().filter(record -> !ids.contains(Digests.of(record))).toList();
  }
}
